# Canceled work ran again

**Found by** two independent testers, one of them with a history checker: after `txn cancel` or an idle timeout, a stop of the coordinator's node made `RunTransaction` run its body again and commit.

**Cause.** The idle client did not know of the end, and resumed. A revocation had no reason, so the resume failed as `LOCK_LOST`, which is retryable. The simulator's checker excused that.

**Fix.** The shard of the first grant replicates a `Cancel` command, now also for an idle timeout, and answers every later claim with it. A resume that fails elsewhere asks that shard first.
The checker now accepts `LOCK_LOST` only if the resume has overtaken the cancel, which then reports its failure.

**Cost.** One Raft entry for each idle timeout. A failing resume can wait for one more shard.

**Tests.** `TestRefusedClaimOfCanceledTransactionIsNotRetryable`, `TestRefusedResumeReportsTheCancelThatTheFirstShardHasRecorded`, `TestIdleTimeoutIsRecordedAsACancel`, and the simulator's random runs.
