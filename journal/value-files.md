# Fewer disk bytes per value byte

## Problem

At peak with 1 KB rows, each of seven nodes receives 98 MiB/s of values, and a default cloud volume takes 125. Each value was written uncompressed to the log,
to a checkpoint and by several compactions. The target is 1.2 disk bytes per value byte.

The rows compress to about half, so the log and one checkpoint already take 1.0. That leaves 0.2 for reclaiming space, which a leveled compaction cannot meet.

## Codecs

Documents of 1,000 bytes, from `klauspost/compress` on a busy machine. Each cell has the size, and µs per KB to compress.

| Input | S2 | S2, then Huffman | Zstandard, fastest | With a dictionary of two rows |
|---|---|---|---|---|
| One row | 90%, 0.7 | 76%, 8.6 | 72%, 7.2 | 55%, 11.5 |
| 4 KB | 75%, 0.8 | 61%, 3.6 | 54%, 4.9 | 49%, 7.7 |
| 32 KB | 70%, 0.9 | 55%, 2.8 | 48%, 6.0 | 47%, 6.4 |

Compressing each value once, where it enters, would save five of the six passes. But without a dictionary it gives 72%, and a dictionary must be
replicated, versioned and present in every backup. It was not built.

By arithmetic, Zstandard costs about 75 µs per commit on three replicas, and S2 10. One would miss the CPU target, and the other the disk target.
So a node uses Zstandard only while its disk is the bottleneck.

The first test for that was eight slow pieces in a row for a quarter of the time. On seven machines with kernel-capped disks, the profile showed only S2, at 65,000 commits/s.
Two causes are likely: credits keep a disk below constant saturation, and the kernel throttles in time slices, with fast pieces and then one stall.
A stall of 8 ms now counts too, from a tenth of the time. A cluster that was overloaded on four cores, with tmpfs, stayed with S2.

## Designs

`cappedLoad` ([disk-scheduler.md](disk-scheduler.md)) with uniform overwrites, 125 MiB/s and 3,000 IOPS, shards of 25 MB, and more offered than the disk takes. It counts the second half of a run,
and excludes the event log. One run each.

| Design | Store, MiB | Values, MiB/s | Disk bytes per value byte |
|---|---|---|---|
| No compression; the store was still filling | 4,000 | 42 to 49 | 2.6 to 3.0 |
| Compressed log; Zstandard on Pebble's 8 KiB blocks, and one level below level 0 | 1,500 | 92 | 1.34 |
| **Compressed log; value files** | 1,500 | 110 | 1.11 |
| The same, with only the peak of 98 MiB/s offered: no debt, sync p99 5.3 ms | 4,100 | 98 | **1.18** |
| The same with S2, on an unsaturated disk | 600 | 100 | 1.65 |

| A shard of 25 MB, `BenchmarkStoredDocuments`, without cgo | CPU per cache miss, µs | CPU per replica copy, ms |
|---|---|---|
| No compression | 40 | 370 |
| Zstandard on Pebble's blocks | 156 | 1,180 |
| Value files with S2 | 44 | 360 |

Without cgo, Pebble creates a decoder for each block, and each compaction compresses again. A value file with Zstandard should add about 8 µs to a miss; that was not measured.
Opening the file takes 10 of the 44 µs, and saves a cache of descriptors and their lifetimes.

Rejected by arithmetic or by reading:

- **Pebble's value separation** refuses ingested tables with blob references, so the first compaction would write each value a third time.
- **Size-tiered compaction** needs 24 tables in level 0 to reach half a byte per byte, and each costs every cache miss.
- **Log segments as value files** would halve the bytes again. But one segment holds all shards, so its damage would cost all replicas, and a shard's scan would read the whole disk.

## Reclaiming space

Writes are blind, so nothing knows which stored values are dead. Each checkpoint scans a part of its shard's pointers. A pass measures the files, and moves the values
of those that the previous pass chose. Moved rows are part of the checkpoint, so there is no race with newer writes and no further durable state.
With files of twice the live size, uniform overwrites move about a quarter of a byte per byte. The store of 4,100 MiB took 4,770 MiB on disk.

## Wrong guesses and costs

- A store of 300 MiB gave 1.01, and 1.08 with Pebble's blocks. Under overload its checkpoints grew to the size of their shards, and overwrites met in memory. Measure with a store many times the backlog.
- The threshold was 256 bytes at first. Rows of 200 bytes at 12 MiB/s then saturated a 32 MiB/s disk, at 2.54; with 128 they take 2.03, partly with S2. Below that, tables still cost about three times their rows.
- With small rows, `BenchmarkNodeTraffic` takes 1-4% more CPU in the row store and 6-7% more in the log, in three pairs of runs. That is about 1 µs per commit.
- The log dropped buffers above 1 MiB after each write. At peak with 1 KB rows, growing them again took 4% of a node's CPU. The limit is now 8 MiB.
- A scan of a shard above about 2 GB outgrows its cache of 16 MiB, and decompresses a block for each row. A cold scan reads in blocks, not sequentially. Neither was measured.
- Tests that fill the log, or search a file for a value, need incompressible data.
