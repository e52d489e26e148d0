# Ordered keys throttled writers for good

**Found by** an independent model tester of the storage. Nearly ascending keys cut one shard from 800 to 63 commits a second, also after a restart.

**Cause.** The debt used Pebble's number of level 0 sublevels. Pebble compacts by the most tables that cover one key (`calculateL0FillFactor`).
A checkpoint that overlaps only its predecessor adds a sublevel but no depth, so the debt reached 1 while no compaction was due.

**Fix.** The debt uses Pebble's measure. The store also compacts each group of 12 or more overlapping tables that is too shallow for Pebble,
because every read visits all sublevels. Both come from the current tables, so an affected directory needs no migration.

**Cost.** Those tables are compacted once, and the list of tables is read each second.

**Test.** `TestOrderedKeysLeaveNoDebt`.

## Strictly ascending keys left one table for each checkpoint

**Found by** an independent model tester of the storage. A node's tables grew linearly from 20 to 218 in 5.5 minutes.

**Cause.** A checkpoint's rows that overlap no table are ingested into the last level. Pebble never merges neighbors there, not even in a manual compaction.
By the same rule, strictly descending keys do this too. One row that each checkpoint of the shard overwrites prevents it: 300 checkpoints then left 2 tables in that level instead of 301.

**Effect.** At one checkpoint in 25 s, such a replica gained about 3,500 tables a day, without a bound.

| Resource | With many tables |
|---|---|
| Descriptors | Bounded by the file cache: 8,192, or an eighth of the process's limit |
| Writers | Not throttled, because the debt and Pebble's write stall count only level 0 |
| Memory | About 0.8 KiB a table, outside the cache's limit: 48 MiB for 60,000 |
| CPU | The list of all tables is copied each second, which took 35 ms for 60,000 |
| Restart | 1.2 s for 60,000, on a memory file system |
| Inodes | One a table. A file system without free inodes fails the next checkpoint, as a full one does. |

So one such replica costs about 1 GiB of memory after a year, and 50 on one node cost that after a week. These two figures are extrapolated.

**Fix.** For each 32 adjacent tables of under 512 KiB, the store ingests a table that deletes two keys near both ends, and compacts that range. Those keys exceed the limit for keys, so no row changes.
Rewriting a real row would have added a read to the path that makes rows durable. Extending each checkpoint to the start of its shard would have rewritten all of its rows at each compaction.

**Cost.** Up to 16 MiB is rewritten for each merge, and the list of tables is read once more each second. Existing tables are merged after the upgrade.

**Slow merges.** A tester noted that a merge can outlast the 10 s timeout of a manual compaction. Each pass then ingested another table of deletions for each waiting range,
which deepened level 0 and had the merged rows rewritten again. A merge now repeats only the wait, and the next one starts after it. In `TestMergeThatOutlastsItsTimeoutAddsNoTables`,
two ranges got 6 such tables in 3 s before that change, and 1 after it. This was not run on a slow disk.

**Test.** `TestTablesOfStrictlyOrderedKeysAreMerged`. With the tester's load for 3 minutes, a node had 11 to 31 tables, with no trend.
