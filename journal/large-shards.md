# Shards far larger than memory

## Problem

At 120,000 transactions a second, a shard reaches 25 million rows of 1 KB. At 0fdc673b, one such shard with 1 ms reads served 86-92 of its 300 transactions a second.

| Cause | Evidence |
|---|---|
| A loop had one read in flight, and started a second batch only at 16 queued reads | `strace` with a delay on `pread64` |
| A miss read a table block for the pointer, and then the value | 2 reads per miss |
| A shard could cache 64 MiB, and had no key filter above 8.4 million keys | Constants |
| Each compaction of 12,000 new rows rewrote a base level of up to 512 MiB | 10.9 KB per written row |
| A scan read one block for each row, serially | 14,000 rows/s |

The emulated disk did not charge reads, so no earlier figure showed any of this. It now charges every read of the row store, as if there were no page cache.
Charging only the real misses of the page cache was rejected: results would depend on the machine's free memory.
[performance.md](../docs/performance.md#data-beyond-memory) has the current figures.

## One read per miss

Filters and block indexes in memory are not enough, because the pointer and the value are two reads.

| Option | Memory per row | Verdict |
|---|---|---|
| Keep the tables of led shards in the block cache | 26 bytes | Each compaction empties it again, and a lookup in 12 levels takes 20-40 µs. |
| Keep values in the tables | 0 | 15 rewrites of each value, against a limit of 1 KB per row |
| **A hash index from a key's fingerprint to its block** | 10 bytes | Chosen. It is also the key filter, and compactions do not touch it. |

The first two were rejected by arithmetic.

**The index holds no keys, so it needs a proof.** Keys with the same bucket and 16-bit fingerprint share one entry, and each write of any of them replaces it.
The first idea, to accept a block that has the sought key, is wrong: a deleted key can have an old value in the block of a live key with the same fingerprint.
But the entry's owner is always in that block. So a value is used only if no other key of the block has the fingerprint; anything else goes to the tables.
`TestKeysThatShareALocationNeverReadAnOldValue` builds such keys. With 26 of 32 slots used, 1% of the keys overflow into a Bloom filter, which gives 1.01 reads per miss.

**It is split by key, into segments of a million rows.** One index would need its size before the scan, or 16 bytes of temporary memory per row, and a growing shard would scan all rows again.
Checkpoints update it off the event loop, which the old filter did on the loop.

Small rows have no pointers, and need one data block. With 100-byte rows and a cache of 1/32 of the data they took 1.38 reads, because the block indexes exceeded Pebble's eighth of the cache.
The block cache now grows to 1/64 of the tables, and up to half of the cache. At 25 million rows, that took a miss from 1.72 to 1.04 reads.

## Reads in flight

Each miss goes at once to one of up to 128 goroutines of its loop. Value files stay open, because opening one took a quarter of a miss.

Read-ahead and reads of large rows had one piece in flight. They now have a window that grows while the disk answers within 2 ms.
**Wrong guess:** that rule alone. With 128 misses queued on 3,000 operations a second, the window fell to 32 KiB per 43 ms, and the scan that would have halved the misses' cost needed 1,000 s, by arithmetic.
Bulk reads now get at least half as many operations as the small ones.

Pebble's own read-ahead is a hint to the kernel, which bypasses the scheduler and the emulated disk. Its `Prefetch` calls now fill buffers of 256 KiB, so a sweep and compactions together take 0.02 reads per written row.

## One row cache

Each cache belongs to its event loop and has no lock, so a shared table was out. Instead, while the node exceeds its limit, every cache moves its second-chance hand by 1/256 of its size.
That is one clock over all of them: a busy shard takes the memory of idle ones, and rows that are read stay. Rounds wait for all loops, because the loop with the smallest caches would otherwise empty them first.
The old limit of 64 MiB bounded the pause of a rehash. A table now splits its slots into 256 parts at half a million.

## Compaction

Pebble sizes its levels for the whole store. A base level in proportion to the number of shards fails when one shard is busy, because that shard then fills it alone.
So the base level has the size of one shard's six checkpoints, and the levels below it grow geometrically. Bytes compacted per row, with 25 million rows of a pointer's size, in memory; one run each:

| Base level, multiplier | Random load | 5 million overwrites |
|---|---|---|
| 512 MiB, 10 (on a node, with values of 1 KB) | | 10,900 |
| 1 MiB, 10 | 451 | 578 |
| 1 MiB, 5 | 367 | 426 |
| 4 MiB, 5 | 468 | 426 |

The multiplier is 8, because each further level costs a small store a rewrite or a move. With real values, the random load takes 246 bytes at 2.5 million rows and 419 at 25 million.

**The cost** is on small stores, which used to compact straight into the last level. CPU time in `BenchmarkNodeTraffic`, one pair of simultaneous runs each:

| Scenario | Compactions, before and after | Total per write |
|---|---|---|
| `empty-10M`, 65 million writes | 7.5 and 11.6 s | 1,197 and 1,162 ns |
| `documents-1M`, 7 million writes | 4.6 and 10.6 s | 8,414 and 8,053 ns |

The total did not rise because the [metadata mirror](metadata-mirror.md) is gone, which listed all tables after each checkpoint.

**Wrong guess:** that this settled the cost of a commit. Five nodes on 32 cores, with a million documents in 400 shards, took 269-289 µs before and 312-320 after, in three alternating runs; small rows took 91-94 and 92-93.
They also wrote 6% more. Relocations were blamed first, but tolerating 3 MiB of garbage per shard left the bytes unchanged and took `documents-1M` to 1,272 MiB; 1 MiB is kept.
A profile then showed compactions at 5% of the CPU time, where the old store had not yet run any. With many shards, the base level was always empty, so checkpoints were ingested into it, and compacted one at a time.
It now has 128 KiB for each replica, up to 16 MiB. That took `documents-1M` from 24 to 6.1 bytes of compaction per write, against 4.7 with the old store. The five nodes were not measured again.
By arithmetic, one busy shard of 25 million rows among 128 or more replicas now takes about 0.95 KB per row.

**A bug of the small base level.** Pebble divides the score of level 0 by the fill of the next level. The writes of a damaged shard cannot pass its damaged table, and filled the base level ten times over, so no shard was compacted.
Deep groups are now compacted manually while a compaction is suspended (`TestWritesToADamagedShardStarveNoCompaction`).

Rejected by reading: a policy per shard, because Pebble's manual compaction always continues to the last level; and a database per shard, which multiplies the manifests' syncs.

## Scans

A checkpoint writes its values in key order, so a shard of 25 million rows is 12,500 sorted runs, and consecutive rows are in different blocks. A cache of blocks could reach 8 rows per read, and no more.
A cursor instead takes a window of pointers, sorts them by offset, and reads one extent per run, in the order of first use. The first rows thus arrive as early as without a window. 190 MB give 14 rows per read.

- The window grew by twice what the scan had used. The first 12 s then had one row per read. A window of any size costs about one read per run, so the factor is now 8.
- A scan that merges shards requests a shard's first page again and again. Each repetition counted as progress, and filled a larger window. A return before the window now shrinks it.

## Reclaiming space

| Former known issue | Fix |
|---|---|
| Frequent restarts began each sweep again | The checkpoint's metadata stores the sweep. |
| Many small rows made a sweep long; a damaged table ended it | Such a sweep lists the keys of the value files, and looks each up. That replaces the set of keys written since the damage. |
| Fast overwrites left 3.1 times the live size | The target allows for the garbage of two sweeps, and relocated values have their own files. |

- Lookups for every shard were rejected: 1.25 lookups of 20 µs per written row, each a disk read in a large shard. Block properties cannot skip small rows, because Pebble hides values from their collectors.
- Allowing for the garbage alone gave 3.5 times in the test: survivors were moved into a file of short-lived values, and so again at each sweep.
- The second open file is not measured. At 1 MiB, it raised `documents-1M` from 609 to 754 MiB; at 256 KiB that takes 498.
- Relocation read serially inside the checkpoint, one read per value. It now uses the scans' cursor. In a large shard, one step does the work of up to 16 checkpoints, which took 2.5 million rows from 0.085 to 0.05 reads per written row.
- Pausing sweeps while the files have little garbage would save insert-only shards about half of their sweeps. It delayed the reclaiming after deletions, and was not kept.

## What stands in the way

- **A scan is limited by operations.** At 3,000 a second, 14 rows per read are about 45,000 rows/s, and each doubling needs twice the window. Copies and backups therefore [read files](file-copies.md).
  Tables and value files each belong to one shard, and a view pins both. But a value file's checksums start from its number, which the registry takes to be unique in the store; and Pebble ingests only tables without sequence numbers.
- **A new leader has no index for 0.6 s per million rows,** one shard at a time, and its first misses also load block indexes. On 3,000 operations a second, the first 4 s of a cold shard saturate the disk.
  Under a saturating load it takes three to eight times as long, mostly waiting for the locks of the block cache. Followers could keep the index for 10 bytes per row.
- **Rows below 128 bytes are rewritten about 10 times,** which is over 1 KB for rows of 100 bytes.
- Loading rows during that scan is limited to 64 MiB. With the whole cache as the limit, 2.5 million rows took 300,000 reads for a third of the shard.
- A snapshot read of many single keys still reads them one after the other.
