# Continuous resumes kept a snapshot from opening

**Found by** the simulator.

**Cause.** An attempt failed if an exclusive holder was being resumed, or changed its owner during the hold. An opening gives up after `timers.unavailable`.

**Fix.** A hold defers changes of owners. An owner that resumes anything but a commit call reports its transaction as not ordered, if the shard has accepted that owner.
The earlier owner may have released a read for a commit that this resume omits and a later one completes. So the shard logs the generation before the cut, with the existing
command `RefuseEarlierOwners`. A resumed commit fails if it writes there and needs a vote of a lower generation.

**Rejected on paper.** Delaying all new resumes during an opening would delay failovers, and one slow resume would still block it. Asking the earlier owners fails when they are dead.

**Cost.** One command and 30 bytes of disk for each resume that a snapshot meets. A shard keeps the generation of a vote only in memory. So such a transaction ends with
`LOCK_LOST` if its commit later loses both its coordinator and the leader of a read-only shard that has voted.

**What remains.** A resumed commit call may be ordered, so it still fails the attempt. Counting it as ordered is wrong, because a shard that it has yet to claim can exclude it.
The Go client resumes commits only after failures. `TestSnapshotOpensBesideContinuousResumesOfACommit` is the expected failure.

**Tests.** `TestSnapshotOpensBesideContinuousResumes`, `TestSnapshotsOpenBesideManyMovingHolders`, `TestCommitThatAResumeHasOmittedDoesNotFollowASnapshot`,
`TestCommitThatFollowsASnapshotDuringAResumeCanBeResumed`, and `spec/snapshot_resumes.pml`. `TestSnapshotHoldEndsAtOnceDuringAResume` required the failed attempt, and now resumes a commit.
