# A restart or a failover ended old transactions

**Found by** an independent tester of deadlocks: after 300 unrelated deadlocks on each shard, a rolling restart ended pipelined calls of transactions that were two minutes old.
A killed node also ended holders and waiters.

**Cause.** A shard dropped revocations after two minutes or at 65,536, and from then on treated every older transaction as revoked.

**Fix.** It moves them to system records instead. A message about a transaction that may have such a record waits for one read. Unlogged intents stay in memory, so they need no floor.

**Failed attempt.** At first only requests waited for the read. With a set of four entries, the simulator showed probes that overtook their lock request, and so cycles that lasted over 2 s. All messages of the transaction now wait.

**Rejected.** Replicating the live transactions as exceptions. That cannot cover a shard which the transaction has yet to reach.

**Cost.** About 30 bytes of disk for each revocation, for 24 to 48 hours. One read on each shard for a transaction that is over two minutes old. New commands in checkpoints.

**What remains.** A transaction that is older than a deleted revocation ends at a failover: the expected failure `TestTransactionBeyondTheOutcomeRetentionSurvivesAFailover`.
Keeping every record would take 2.6 GB a day at 1,000 deadlocks a second. A leader could instead log its old, unrevoked holders once per segment. That needs a new record
which is never deleted later than a revocation of the same transaction, and is not built.

**Tests.** `TestOldHolderReclaimsAfterUnrelatedRevocationsWereDropped`, `TestArchivedRestrictionsStillBindClaims`, `TestReleaseDoesNotOvertakeALockRequestThatReadsTheArchive`, `TestOpeningAndRequestsWaitForAClaimThatReadsTheArchive`.
