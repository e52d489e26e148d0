# The Go client sent its whole backlog when its quotas ended

- **Found by** the measurements in moved-transactions.md.
- **Symptom.** After a client's stall of about a second, nodes ended their quotas, and got over 100,000 calls at once. One run had not recovered 17 s later.
- **Cause.** A node cannot tell a stalled client from one without work, and the last quota released every queued call.
- **Fix.** The client releases 256 calls, and a quarter more every 25 ms, until its backlog is gone or the node sends quotas again.
- **Not measured** on real processes. The quotas that arrive during the stall are still applied one after another, which allows up to twice the stall's length in work.
- **Cost.** A full backlog takes about half a second longer to leave the client after a real recovery.
- **Test.** `TestBacklogIsReleasedGraduallyAfterTheLastQuota`.
