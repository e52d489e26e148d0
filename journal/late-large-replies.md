# Readers of a large row with a deadline made no progress on a full link

- **Found by** an independent check of overload.
- **Symptom.** Reads of one 1 MiB row with a deadline of 2 s arrived at five times the link's capacity. After 3 s none finished in time.
- **Cause.** A node cannot see the queue toward its client, and a first call is too small for the client's upload window. So every call was answered, behind seconds of replies to calls that had expired.
- **Fix.** The Go client remembers each class's recent reply size. A first call with a deadline counts it against the upload window, if it is at least 16 KiB, and waits there while it holds nothing.
- **Result.** Through a link of 20 MiB/s, `Get` and `RunSteps` each finished 20 reads a second instead of none, in one run of 15 s each.
- **Cost.** Such calls that wait for a lock delay the other calls with a deadline of their class, each for up to 2 s. Large replies to later calls of a transaction, and other gRPC clients, are not paced.
- **Test.** `TestReadsWithADeadlineWaitWhileLargeRepliesAreOutstanding`.
