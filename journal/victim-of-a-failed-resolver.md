# The victim of a failed resolver gets LOCK_LOST

**Found by** the simulator. It is still open: `TestVictimGetsDeadlockAlthoughItsResolverFails` is an expected failure.

**Cause.** `DEADLOCK` requires the abort record to be durable in the resolver's event log (P2). That sync runs in parallel with the certificate's Raft round, so the next leader has
the certificate without knowing of the sync. It refuses the victim's request as revoked.

| Considered, and not built | Why not |
|---|---|
| Replicate a confirmation after the sync, and reply only then | It passes the test, in which only the reply is lost. But a crash before that entry still gives `LOCK_LOST`, and that interval is about as long as today's. Every victim would wait for one more sync. |
| Report from the replicated certificate, whose evidence has the abort record | `verify` checks a victim against the resolver's own log, which may lack the record after a power loss. It would have to trust the replicated copy. |
| Replicate the decision before the release | Only this leaves no interval. It adds a Raft round to every deadlock, within its pins. |

The victim is aborted either way, and both errors are retryable.
