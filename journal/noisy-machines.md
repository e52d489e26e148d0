# Disks that are throttled in time slices, and machines that pause

## Problem

Seven 8-core machines with disks capped at 125 MiB/s and 3,000 IOPS committed 49,000 `gollard` transactions a second of 70,000 offered,
and had a commit p99 of 116 ms at only 25,000. The simulator, with the same caps, showed neither.

Timing single syncs explained it. The cap is a quota per time slice: a sync takes 0.2 ms until the quota is used, and then the disk stops for 70 to 90 ms.
A sync costs two operations, so about 1,500 fit in a second. Group commit relies on a slow sync to make the next batch larger. Here syncs were fast,
so the Raft log and five event logs spent the quota on small batches, and everything then stalled. The simulator's disk had an even rate.

## Options

All runs took under a minute, began with an empty store, and were not verified. The hosts differed between them, so only large differences count.

| Design | Offered | Commits a second | Commit p99 |
|---|---|---|---|
| Before | 25,000; 70,000 | All; 49,000 | 116 ms at 25,000 |
| 1. An interval between syncs, which grows while stalls recur | 25,000; 90,000 | All; 88,000 | 49-61; 112-140 ms |
| The same | 120,000 | **27,000-50,000** | |
| 2. Also: credit queues and links mark only when they stand, and a window shrinks only after two late round trips | 130,000 | 66,000-107,000 | About 900 ms |
| Also filtering the event log's marks | | Simulated only: `--limit shard --row-bytes 16` moved leaders. Reverted. | |
| Checkpoints of 4 MiB | | No clear difference. Not kept. | |

The collapse of design 1 at 120,000 had another cause. The hosts took up to 3 or 4 of a machine's 8 cores for moments. Each such pause left a short queue
at some credit window, which marked transactions and shrank windows. Pauses do not become rarer when less is admitted, so the windows kept shrinking
while disks and cores were idle. The CPU marks already had a filter for this; design 2 moves it to package `codel` and uses it for credit and links too.
The runs with little steal time reached 100,000-107,000, with no election.

## Cost

Marks start 50 ms later, so the first moments of an overload admit more. In three simulated cases the p99 of admitted transactions, onset included,
rose from 35 to 430 ms, from 99 to 146 ms and from 332 to 661 ms. On a simulated sliced disk (`--disk-slice-ms`), design 1 alone lowered the
cycle p99 from 87 to 44 ms, and the use of the disk's operations from 100% to 73%.

## Three delays that were not queues

Seven machines, whose hosts took 0 to 4 of 8 cores. Each cell is one run, and the noise moved between runs, so only the large differences count.

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| One machine with 70% steal time limited `--workload load` on uncapped disks. | A sync wakes about four goroutines, and each waited for a core. Windows toward that node fell to 8-60 KB, and those toward the others stayed at 2 MB. Its debt was 0. | Windows tolerate four times the run-queue wait, which now includes steal time. | 260-390 transactions a second of 650, in three runs | All 650 |
| With capped disks, two such machines had debt beside an idle disk. | One late piece halved the next, and a fast one added a sixteenth. Pieces settled at 55-77 KB, and checkpoints at 9-15 MB/s. | A piece shrinks only after four late ones. | | 170-190 KB, 25-36 MB/s |
| At twice the capacity, loops were 100-390 ms late, and a node was avoided every 10-20 s. | See below. | `GOMAXPROCS` is 1.5 times the cores. | 47,000-77,000 a second; 47 late loops and 4 avoidances in 80 s | 70,000-89,000; 3 late loops, no avoidance |

The runtime's flight recorder showed the third. A loop was *runnable* for 244 and 355 ms, exactly until the end of a mark phase, and other loops waited up to 76 ms for an inbox's mutex.
A dedicated mark worker queues the goroutines that it wakes on its own processor, and never yields. Only a processor without other work takes them from there, and in an overload there is none.
Wrong guess: *the late loops are page faults of a growing heap.* Those cost 10-20 ms each here, and explain only the first seconds of a load.

Considered for the first and not built: counting only the time inside the log's write. That has one wake-up instead of four, but was still 5.5 ms against 0.7 on the other machines.

The run-queue wait was first taken per 5 ms of work. Five processes on three half idle cores wait about as long as they run, but for microseconds at a time. The windows then
tolerated about 60 ms, and the cycle p99 on full links rose from 100 to 700 ms. They now use the mean wait per wake-up, plus the steal time.
