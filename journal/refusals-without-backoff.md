# A client that repeated refused requests at once starved its own calls

- **Found by** the measurements in snapshot-read-memory.md.
- **Symptom.** 600 callers repeated `GetRows` with 2.8 MB of keys after each `RESOURCE_EXHAUSTED`. On three cores none finished in 10 s.
- **Cause.** The client spent its cores and its connection on requests that were refused.
- **Fix.** A connection gets 1,024 refusals at once, and then 100 a second. Further ones take 5 s, in which the node discards the request instead of letting gRPC buffer it.
- **Cost.** A client far above its budget learns of a refusal 5 s later.
- **Test.** `TestRefusalsAreDelayedForAClientWithoutBackoff`.

Calls served in 10 s, one run each, with three nodes and the client on four cores of a busy machine:

| Delay of a refusal | Without a backoff | With one |
|---|---|---|
| None | 92 | 1,073 |
| 1 s | 318 | 837 |
| **5 s** | 957 | 936 |
