# The feed refers to the Raft log instead of copying it

**Problem.** While a feed was enabled, every replica wrote each entry again, to its [retained log](retained-log.md). A stopped consumer thus cost a saturated disk a quarter to a third of its commits,
and nodes with 100 KB rows 13-29% more CPU time.

## Design

A block of a retained log now has either a copy of an entry or a *reference*: a range of a Raft log segment, and the checksum of the entry as the replica applied it.
The segment stays as a hard link in `retained/`, and the Raft log does not recycle a linked file. Neither the Raft log's format nor its recovery has changed.

| Question | Choice | Rejected, by argument unless it has a figure |
|---|---|---|
| How is one shard's entry found in a shared segment? | The writer records its range, and ends a frame at 32 KiB while a feed is enabled. | Scanning segments: a consumer of one shard would read the logs of all 240. Splitting a segment by shard at its first read: the same read, and a write. |
| Which entries get a reference? | Those from 8 KiB, and from 512 bytes while the disk is the bottleneck | All: a read of 120 bytes would decompress 32 KiB. Only large ones: 1 KB rows would still slow a saturated disk. |
| What if one small shard has the feed? | References need half of the recent log's bytes. A copy of less adds little. | Always referring: 8 GiB would last that shard 80 s at peak instead of hours. Punching holes: a system call for each entry, and a leak at each crash. |
| What bounds the disk? | The segments count as one more log for each shard that uses them, and the oldest go first, whoever refers to them. A file's name has its first segment, and it expires with that. | Reference counts: a quiet shard would keep 16 MiB for each entry. |
| What does a lagging member get? | Copies. For its first 3 s, the entries wait in memory. | References, which can expire long before its hold. Copies at once: brief lags on a saturated disk copied 3-9% of the entries. |
| What if a reference is wrong, or its segment damaged or gone? | The checksum fails, and the cursor gets the same error as for any damaged retained file. | |

## Results

Three nodes, 48 shards and `uniform` transfers. The compared clusters ran at the same time on the same cores of a busy machine. "Before" is 76dc8d57.

| Load | No feed | Before, stopped consumer | Now, stopped | Now, live |
|---|---|---|---|---|
| 50 KB rows on disks of 20 MiB/s, commits a second in three runs | 85, 108, 116 | 84, 92, 92 | 83, 109, 110 | 84, 106, 115 |
| The same, KB written for each commit | 455-475 | 602-611 | 464-503 | 444-450 |
| 1 KB rows on disks of 6 MiB/s, commits a second in one run | 1,967 | 1,793 | 1,911 | |
| 100 KB rows at 60 a second on ext4, CPU time for each commit in three runs | 12.4-13.8 ms | +29%, +28%, +25% | +10%, +12%, +9% | **+23%, +21%, +16%** |

The first run of the first row lacked CPU time. Three runs in which a brief lag still caused copies gave 132-134 without a feed, 101-104 before, and 123-132 with references.

At 400 shards, with 200-byte rows at 7,000 a second, each cluster had six cores to itself in turn. Those entries are copied. The commit's p50 was 1.9-4.7 ms without a feed, 2.5-7.9 with a stopped consumer, and 2.1-10.2 with a live one,
in five runs each; the medians are 2.9, 5.3 and 5.0 ms. The CPU time was 403-446 µs for all three, and lowest in the slow runs. So those nodes were probably running at common ticks, which add 4 ms to a commit once the loops are busy,
and a feed's few percent can start that earlier. This was not isolated.

| Catch-up of all shards, one run each | Copies | References |
|---|---|---|
| 100 KB rows | 242 MB/s | 211 MB/s |
| 1 KB rows on disks of 6 MiB/s | 8,300 changes a second | **6,400** |

## What went wrong

- **Small entries were read with their whole frame, once for each shard.** That catch-up had not ended after 90 s, against 23 s with copies. The shards of a consumer advance together, so a cache of
  recent ranges (`rangeCache`) removed most of it. A consumer of one shard still reads a frame for each such entry.
- **A lagging member stopped the recording of ranges,** and 12% of the entries were copied. It now continues.
- **A file for each segment** took 5% of the CPU time with 100 KB rows, in syncs. Sizing files by the configured limit instead cost a stopped consumer only 7-9%, but lost the newest entries when the limit fell. A file now spans an eighth of the kept segments, and at least three.
- **A quiet shard's newest entries expired at once.** Its append also had entries that had waited in memory, and the file expired with their segment. An entry is now copied if its segment is older than an eighth of the limit.
- **Catch-ups starved each other,** with copies too. A scan whose first change exceeded its page gave up its disk slot, and its next page, which only waited for the disk, forgot that size. Under the race detector, 20 consumers then read 0 to 11 of 13 rows in 30 s.
  The scan now keeps both, and that test takes 23 s with its setup.

## What remains

- A live consumer of 100 KB rows misses the 10%. Its cost is the transfer of each value to another node and to the client, spread over copies and sockets.
- Entries below 512 bytes are always copied, as are all entries while a member is down, with less than 128 MiB of space, or if `raft/` is on another volume.
- A kept segment is not recycled, so each new one is filled with zeros if the disk has time. The runs above are too short to show that cost, because a new log also grows.
- The simulator's disk copies every entry, so only the storage tests, the end-to-end tests and `chaos` exercise references.
