# A new snapshot was reported as expired or damaged

**Found by** an independent model tester of storage and backups.

**Symptom.** Just after a snapshot began, its leader found damage, or crashed and restarted. Reads and `backup` then failed as damaged or expired, although both followers were intact.

**Cause.** Followers apply the seal a little after the leader. Until then they answered as for an expired snapshot, and three refusals were final.

**Fix.** A refusal has the replica's applied index. That of a leader with an open table includes the seal. The reader keeps the first such index, and asks again every 100 ms until each replica without the view has applied as much. A fixed delay was rejected, because it would not cover a slow follower.

**Cost.** Two more fields in `CallReply`. The error for an expired snapshot can take 0.1 s longer. While a replica of the shard stays behind, that error is `UNAVAILABLE` instead.

**Tests.** `TestRefusalIsFinalOnlyFromAReplicaThatHasCaughtUp`, `TestLeaderWhoseViewIsAheadOfItsLogIsNotCurrent`.
