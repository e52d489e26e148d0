# Ordered keys throttled writers for good

**Found by** an independent model tester of the storage. Nearly ascending keys cut one shard from 800 to 63 commits a second, also after a restart.

**Cause.** The debt used Pebble's number of level 0 sublevels. Pebble compacts by the most tables that cover one key (`calculateL0FillFactor`).
A checkpoint that overlaps only its predecessor adds a sublevel but no depth, so the debt reached 1 while no compaction was due.

**Fix.** The debt uses Pebble's measure. The store also compacts each group of 12 or more overlapping tables that is too shallow for Pebble,
because every read visits all sublevels. Both come from the current tables, so an affected directory needs no migration.

**Cost.** Those tables are compacted once, and the list of tables is read each second.

**Test.** `TestOrderedKeysLeaveNoDebt`.
