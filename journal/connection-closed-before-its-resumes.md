# An evacuated connection closed before its resumes had arrived

**Found by** the analysis of [loop pacing](loop-pacing.md). The client closed a connection 2 s after its transactions had left. A node that was only slow then released the locks that a slower resume had yet to claim.

**Fix.** The connection stays open until each moved transaction has had a grant or has ended. Its node is dialed again meanwhile.

**Cost.** An idle transaction keeps that connection, and its copy on the old node.

**During a drain** the connection still closed after 2 s, because `RESUME` has no reply, and the drain would have waited for every idle transaction.
Now it stays open. The draining node asks the shards of each transaction for a later owner, and ends its copy once all have one.
That costs one message for each open transaction every 250 ms of a drain. A node of an earlier release waits for the next call of such a transaction, or for `--drain-timeout`.

**Tests.** `TestEvacuatedConnectionStaysOpenUntilItsResumesAreConfirmed`, `TestDrainedConnectionStaysOpenUntilItsResumesAreConfirmed`, `TestDrainingCoordinatorKeepsATransactionUntilAllShardsHaveItsSuccessor`.
