# The victim of a failed resolver gets LOCK_LOST

**Found by** the simulator. It is still open: `TestVictimGetsDeadlockAlthoughItsResolverFails` is an expected failure.

**Cause.** `DEADLOCK` requires the abort record to be durable in the resolver's event log (P2). That sync runs in parallel with the certificate's Raft round, so the next leader has
the certificate without knowing of the sync. It refuses the victim's request as revoked.

| Considered | Why not |
|---|---|
| Replicate a confirmation after the sync, and reply only then | It passes the test, in which only the reply is lost. But a crash before that entry still gives `LOCK_LOST`, and that interval is about as long as today's. Every victim would wait for one more sync. |
| Report from the replicated certificate, whose evidence has the abort record | `verify` checks a victim against the resolver's own log, which may lack the record after a power loss. It would have to trust the replicated copy. |
| Replicate the decision before the release | Only this leaves no interval. It adds a Raft round to every deadlock, within its pins. |

**Failed attempt.** The second option was then built: a lost wait asked its shard for a failure, and the next leader answered with the replicated certificate.
That passes the test, but the simulator's random runs then violate P2, for example seeds 122, 141 and 149: a client had a certificate whose abort record was not durable.

The victim is aborted either way, and both errors are retryable.
