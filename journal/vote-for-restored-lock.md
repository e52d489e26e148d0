# A new leader forgot its vote for a restored lock

**Found by** an independent model tester of recorded histories. A commit that moved to another node during a failover of its read-only shard got `LOCK_LOST`, in 80 of 80 transactions.

**Cause.** The old coordinator had reclaimed the lock and got the vote. The shard noted the reclaim only when its lazy command was applied, so the resume found locks of an earlier epoch. A repeated commit request was refused for every restored token too.

**Fix.** The leader notes a reclaim at once, and both checks use it.

**Tests.** `restored_votes_test.go`.
