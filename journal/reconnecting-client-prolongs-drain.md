# A reconnecting client kept a node from draining

**Found by** an independent model tester of the clients. A TypeScript program with one address opened a new session whenever its node announced a drain, as the example's README says.
SIGTERM then took almost 2 minutes instead of 3 s, and the exit left 19 commits `UNKNOWN`.

**Cause.** A new stream's first calls precede the announcement, and the node began their transactions, so it seldom saw none open.

**Fix.** A stream that opens during a drain gets `UNAVAILABLE` for new transactions. Resumes, and first calls of earlier streams that cross the announcement, are served as before.
The Go client never begins a transaction on such a stream.

**Test.** `TestStreamThatOpensDuringADrainCannotProlongIt`.
