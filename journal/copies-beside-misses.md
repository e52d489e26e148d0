# A rebuild beside cache misses

## Problem

On [separate machines](data-beyond-memory-on-machines.md), transfers at half of the disks' rate were late for 50 s during a rebuild.
Those disks have a quota for each 100 ms, one for reads and one for writes. The emulated disk now has that too (`--disk-time-slice`), and shows the same:
four nodes, 40 shards, 5 million rows, 96 MiB of cache each, 9,000 Zipf transfers a second, and 3,000 operations. One node is killed, and returns empty a second later. The other three then need 80% of their reads.

Each row is one run, on a host with a load average of 40 to 90. The load has 20 parts, or 10 where marked *; the hottest rows then queue behind any stall.

| Build | Last 4 s window with over 1% late ends after | p99 from 8 s on, ms | Rebuild |
|---|---|---|---|
| Read load in the balancer | 20 s; 28 s* | 160-2,600; 7,400* | 21 s |
| And the pacer | 20 s* | 5,200* | 40 s |
| And the warm-up | 20 s; 36 s* | 3,700 | Over 40 s |
| Read load, pacer, and no moves to a saturated disk | 12 s | 750 | 38 s |
| All | **8 s** | 60-70 | 36 s |
| All, with the pacer's final thresholds | **12 s** | 2,900, then 80-240 | 34 s |
| The same on an even disk, whose writes share the 3,000 operations | **20 s** | 5,700 | Over 35 s |

The 10 s after a fault are exempt. **The first guess, that the copy was the main cause, was wrong.** With the copy at its least rate, the three disks stayed saturated.
A count of reads by caller showed one node opening 15 shards in 17 s, where 5 were due: the balancer moved leaders among saturated disks.
A move costs 700-1,000 reads here, for misses before the key index exists, for its scan, and for the cold cache.

## The read load

| Signal | Verdict |
|---|---|
| **The logarithm of the misses in flight** | Chosen. It needs no capacity, and falls to 0 as leaders leave. Reads from the page cache add nearly nothing. |
| The delay of a miss | A slower disk would lose all leaders, then look idle, and get them back. Reasoned only. |
| Misses as a share of a learned capacity | The best predictor, but it needs a saturation first, and a burst allowance falsifies it. Not built. |

The signal is nearly a step at the disk's limit. So a node takes 15% of a peer's misses per second, and none for 5 s after its own saturation.

## The pacer

A window cannot find the spare capacity of such a disk: one request in flight takes the whole quota. It also shrank reads to 32 KiB, which spends eight times the operations.
Copies and backups therefore have a rate. It falls when both their own transfers and log syncs or misses wait for 8 ms. Their own tell whether the two share a queue.

The first version failed on disks of 25 MiB/s, where 300 MB in 30 s are required beside 4,000 transactions a second. One run each:

| Version | Stored |
|---|---|
| No pacer | 328 MB |
| Reads of 256 KiB; any late request cuts the rate | 251 MB |
| Reads follow the highest rate seen; the scrub also yields to a paced copy | 260 MB |
| Late requests must wait for 80 ms of a 200 ms period, in all | 311 MB |

Each checkpoint fills such a disk for a moment, so single late requests said nothing about the copy.

## The warm-up

Followers cache nothing. A cache on followers would cost each write an insertion, and leave leaders a third of the memory.
But the ends of a shard's value files are its recently written rows, at 400 per read. A new leader loads them after its first index scan, and checks each against the tables.
That took about 0.1 s per shard above. It does not start if misses take under 0.2 ms, and ends if under 1/16 of the values have been overwritten, as under uniform access.
It does nothing for rows that are only read, or that have under 128 bytes.

## What stands in the way

- **The first seconds after a failover decide the backlog.** Elections spread the leaders unevenly, and in the run of 12 s the relief overshot: 16, 13 and 11 leaders, with the last node waiting out its 5 s.
  A move could also require that the target then has fewer misses than the source had. Not built.
- A copy reads through the page cache, which the emulated disk lacks. It may evict useful pages, and cached pages split its reads. Direct reads would avoid both, and slow the backup of a small store.
- Checkpoints, sweeps and compactions take 300-400 of each disk's reads, most of them small.

## Pages of a backup

A backup had one page of 1 MiB in flight. At a load average of 90, its round trip took 6.5 ms, which limited one shard to 85 MiB/s of files.

| Option | Verdict |
|---|---|
| Larger pages | The client's window cuts them to 2 ms of the link. |
| Numbered pages, requested ahead | A page could hold the credit that its predecessor waits for, and a row that exceeds its credit needs a page of its own. |
| **Three branches of one scan, which each take the next rows** | Chosen. The scan has no order, so no branch waits for another, and each repeats its own last page. |

One node and a million rows, as a share of 125 MiB/s, alternately at a load average of 115-160: one page 40, 55 and 47%; three pages 63, 68 and 71%.
In a second series, three pages had 57, 68 and 71%, and with 3 MiB of read-ahead instead of 1 MiB **67, 72 and 77%.**

## Marks without a queue

One failover of the shard of 25 million rows had grown a backlog of 13 s. The first guesses were the store's overwritten values, and pauses of the collector during the index scan.
At the lowest CPU priority on a busy host, the backlog returned. The metrics then showed one or two admitted transactions, 10 commits a second, and a disk mark for most of them.

Each miss of over 10 ms was a mark. Before the index exists, a miss takes up to three reads in a row, so a slow disk or starved cores exceed that with no queue at all, and no smaller window ends the marks.
A miss now counts only if its event loop has more in flight than its share of 32, and at least 8.

| 300 transfers a second from a cold start; one run each | p99 before | After |
|---|---|---|
| Reads of 6 ms | 63 s | 0.37 s |
| Reads of 1 ms at the lowest priority, with a load average of 70-110 | 67 s | 0.11 s |
| Reads of 1 ms, and 3,000 operations | 136 ms | 169 ms |
| The same: seconds with a p99 over 100 ms after the failover | 6 | 4 |

A constant 32 per loop would queue 43 ms in front of the log on such a disk with four loops. A measured base latency of misses would need no constant, but it varies with the state of the index.

## Three failures of tests

- `TestCompactionsContinueAfterARepair` failed on tmpfs, because a compaction reported damage only after 250 ms, and the test ended sooner. It now reports at once.
- A simulated copy ended 0.55 s after the limit of the final checks, in a build that was not kept. The simulator's chunks have 2 KiB, and each takes one disk operation of up to 8 ms: 260 KB/s, measured.
  A loop sends one copy at a time, so 2.6 MB exceed the limit. Real chunks have 1 MiB, and read ahead. That cause is probable only: in 1,266 runs with 8 ms, the longest copy took 4.2 s with its queue.
- `TestDamageToAnyFileCostsAtMostOneShard` once found a shard damaged after its import. A scan from before the import is not the cause, since that test starts none for the shard.
  Tens of thousands of further cases on busy cores passed, as did the race detector. The test now logs the cause.

## The requirements of large shards

All at 44578002 unless stated, on the busy host. [performance.md](../docs/performance.md#data-beyond-memory) has the growth between sizes.

| Requirement | Evidence | Holds |
|---|---|---|
| 32 reads in flight; 1.3 reads per miss | `BenchmarkLargeShard` at 25 million rows, just before that commit: 70; 1.01 | Yes |
| A cold shard at 300 txn/s, p99 100 ms | Three nodes at 9c9a195e, with 5 million overwritten rows: 42 and 48 ms. Earlier: 27, 40 and **148 ms.** | Unless [the cores are starved](#marks-without-a-queue) |
| After a failover, degraded for 2 s (a target) | One second with a p99 of 0.6 s; four with 3,000 operations | Without a limit on operations |
| 2 bytes sent per missed byte | At 9c9a195e: 1 after 6 MB of 500, and 1.04 after 360 MB of 4 GB | Yes |
| 90% goodput during a copy | At 9c9a195e: 99%, with 374 MB stored | Yes |
| Copies at 60% of the disk | A million rows on six cores of their own, three runs: backup 76-78%, rebuild 88-92%, move 68-70%. On busy cores, a backup reaches [67-77%](#pages-of-a-backup). | Yes |
| A cold scan of 100,000 rows/s; 1 KB of compaction per row | 172,000 in its first minute; 414 bytes, and 370 for overwrites | Yes |
| One row cache | `TestBusyShardTakesTheWholeCacheButNotRowsThatAreRead` | Yes |
| The retained log is bounded, and fills no disk | `TestRetainedLogEndsOnceACopyIsCheaper`, `TestLogsLeaveSpaceOnTheVolume` | Yes |
| A copy passes on no damage, and survives leader changes | `TestExportPassesOnNoDamagedFile`, `TestImportRefusesAnIncompleteOrDamagedFile`, `TestSnapshotSurvivesLeaderChanges` | Yes; the sender's death restarts it |
| A backup's space on the nodes | It writes nothing there, and pins its files. No test measures that under overwrites. | By reading |
| The scrub continues across restarts, and covers 1 TB a week | `TestScrubContinuesAfterARestartAndBeginsWithDamagedFiles`. A new test showed **1.5 MB/s** of the needed 1.66 on a saturated disk with time slices; a larger burst gives 2.8. | Since that fix |
| Known issues of value files | The three on space have passing tests. That of the third release's marker remains, because its bytes cannot be recognized. | All but that |
| Data and backups of every release | The tests of formats 1, 2, 3, 5 and 6, and of three releases' backups. 100,000 rows of 0fdc673b had one checksum in its backup, after the upgrade, and after a restore. | Yes |
| The manual sizes machines | [Sizing](../docs/sizing.md) | Yes |
| Sustained on separate machines | See [that entry](data-beyond-memory-on-machines.md#the-hottest-row-not-the-disk) | At 40-52% of the disks' rate |
