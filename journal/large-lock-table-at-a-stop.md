# A stop with a lock table above 8 MiB

**Found by** an independent tester who followed leads from the code: with 100,000 locks on one shard, SIGTERM waited two minutes and exited with status 1. The holders then ended.

**Cause.** A larger table was never handed over, because its image was one Raft entry.

**Fix.** A leader that must leave its node hands over a table of any size, in entries of 4 MiB. Moves for balance, or away from a slow node, still wait for the table to shrink.

**Failed attempt.** Moving every table at once. A million locks stalled the leader for 0.9 s, and 300 MB of keys for 5 s. Clients left it, which ended the holders of over 1 MiB of keys.
A table above 16 MiB therefore first gets 100 s to shrink. After that, its move still has this effect.

**Rejected.** Stepping down and letting the holders reclaim. Those with over 1 MiB of keys cannot.

**Cost.** Both nodes encode or restore the table in one iteration of their event loop.

**Test.** `TestLargeTableLeavesADrainingNodeInBoundedEntries`.
