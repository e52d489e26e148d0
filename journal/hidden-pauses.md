# What a hidden pause, clock drift or a false sync can break

**Found by** argument: the Clock rate and Syncs assumptions of the guarantees. Neither fault was produced on real processes.

## Closed: stale reads that commit

**Symptom.** A leader whose clock hides a pause still trusts its lease after a successor has committed. It could vote for a transaction that had only read there,
validate a failed condition, or open a snapshot, all from stale rows. None of these needs a Raft entry, so Raft did not stop it.

**Fix.** Each now waits until a quorum has answered a heartbeat that was sent after the request. Commits, prepares and lookups already needed an entry.

**Failed attempt.** Heartbeats to both followers cost simulated leaders that were limited by packets 8% of their rate. They now go to the fastest.

**Cost.** One or two round trips to a follower, without a sync, for each read-only vote and each snapshot that needs no entry. A shard has one such round in flight.

**Tests.** `TestReadsAreConfirmedOnlyAfterTheLeadership`, `TestLeadershipIsConfirmedByAQuorumAndNotByTheLease`.

## Closed: half of a commit lost, and a commit denied

**Found by** a model developer who checked the claim that no commit depends on a clock's rate any more, with hidden pauses in the simulator. About 1 run in 400 refuted it.

| Symptom | Cause |
|---|---|
| One shard aborted its part of an acknowledged commit. | Its stale leader had never seen the prepare, took the decision for a repeated one, and acknowledged it. The primary then forgot the decision, and answered the real leader's query with an abort. |
| A commit that had taken effect was reported as `LOCK_LOST`, which clients retry. | The coordinator repeated its request to the primary's stale leader, which had neither the locks nor the commit. |

**Fix.** Both replies now wait for the same round of heartbeats. Afterwards, 6,000 runs had no wrong commit or snapshot. That is a search and no proof, so P5 still lists the assumption.

**Cost.** One round trip for a repeated decision, and for the commit of a transaction that has lost its locks on the primary.

**Tests.** Two cases of `TestReadsAreConfirmedOnlyAfterTheLeadership`, `TestCommitsAndSnapshotsAreSerializableUnderHiddenPauses`, and two variants of `commit.pml`.

## No fix exists

The expected failures are `TestHiddenPauseGivesALockNoSecondHolder` and `TestCommitSurvivesAPowerLossAfterFalseSyncs`.

| Effect | Why |
|---|---|
| Two holders of one lock | A pause can fall between any confirmation and the grant's use. A new leader must either wait for the silent holder forever, or grant again. The stale holder cannot commit. |
| A false victim | The members' timeouts and cancels must take effect while a resolver is silent, so its pins must expire. A resolver that is paused unnoticed after its last check then decides on a cycle that has ended. Only pins without expiry avoid that, and one dead resolver would then block its members forever. |
| Commits lost by a false `fdatasync` | If a majority loses power, no disk has the entry, and no call could have told. [Watermarks](rolled-back-majority.md) stop the shard if another node knows of the commit. |
