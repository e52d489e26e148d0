# A stop with a lock table above 8 MiB

**Found by** an independent tester who followed leads from the code: with 100,000 locks on one shard, SIGTERM waited two minutes and exited with status 1. The holders then ended.

**Cause.** A larger table was never handed over, because its image was one Raft entry.

**Fix.** A leader that must leave its node hands over a table of any size, in entries of 4 MiB. Moves for balance, or away from a slow node, still wait for the table to shrink.

**Failed attempt.** Moving every table at once. A million locks stalled the leader for 0.9 s, and 300 MB of keys for 5 s. Clients left it, which ended the holders of over 1 MiB of keys.
A table above 16 MiB therefore first gets 100 s to shrink.

**Rejected.** Stepping down and letting the holders reclaim. Those with over 1 MiB of keys cannot.

**Test.** `TestLargeTableLeavesADrainingNodeInBoundedEntries`.

## The move and the event log's rotation stalled the loop

After those 100 s, a million locks with keys of 200 bytes stalled the old leader for 0.8 s and the new one for 1.9 s. All 100 holders got `LOCK_LOST`, because their client left the new leader's node.

**Cause.** One loop iteration encoded the image, and one decoded it, built the lock table and restated it in the event log. Each rotation of that log restated it in one iteration too.

**Fix.** A large image is encoded, and its lock table built, on another goroutine. Meanwhile the shard redirects messages, as it does while the image is replicated.
A restatement copies the grants' fields and reserves their timestamps, and then appends 2 MiB per iteration. Later records and syncs queue behind it, so a crash cannot leave part of a table.

**Result.** In three runs of the same load no holder ended, and the longest stall was 0.23 s. `verify` passed on the one whose logs were checked. 400 random simulations passed in a build that moves every table this way.

**Remaining.** The shard serves nothing while its image crosses the link, so a large table on a slow link still ends the calls that wait for it. That needs a copy that precedes the move, which was not built. `TestHoldersOutlastTheMoveOfALargeTableOnASlowLink` is expected to fail; its idle holders keep their locks.
A node that exits during a restatement loses the records that are queued behind it.

**Tests.** `TestEventLogRotationRestatesALargeTableInSeveralIterations`, `TestImageThatIsEncodedAfterItsTermIsNotProposed`.
