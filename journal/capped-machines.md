# Overload on seven capped machines

Seven 8-core servers with default settings, disks capped at 125 MiB/s and 3,000 IOPS, 10 million loaded rows, and `gollard` with 1 KB rows.
The required result is ten minutes at each of 0.5, 1, 2 and 5 times capacity without a violation, an election or a `LOCK_LOST`, and 85% of the best goodput. **It does not hold yet.**
[past-measurements.md](past-measurements.md#overload) has the latest run at each rate. [The last section](#with-a-larger-cache-and-quotas) has those between them and the first ones below.

## Runs

| Commit | Offered | Length | Commits a second, per 20-30 s | Most steal time of a server, in cores | Result |
|---|---|---|---|---|---|
| 2efa25e | 120,000 | Stopped after 2 minutes | 34,000-44,000 | 3.1-4.0 | One node had fallen behind during the load phase, and was copying replicas at 21 MB/s. Two machines were replaced. |
| bd65637 | 112,500 | 10 minutes | 47,000-61,000; mean 52,000 | 0.4-1.6 | No election. 655,717 victims, longest cycle 642 ms. **8 `LOCK_LOST` (P9)** among 112 million attempts. The final read is exact. |
| a912342 | 265,000 | Stopped after 5 minutes | 21,000-42,000 | 0.7-3.0 | **Three nodes were avoided, six times in all,** for `disk-latency`. Not verified. |
| a912342 | 110,000 | 1 minute | 24,000-28,000 | 2.4-2.6 | |
| | 265,000 | 1 minute | 41,000-45,000 | 1.0-1.2 | One node was avoided. |
| | 53,000 | 1 minute | 36,000; 30,000; 24,000 | 1.1; 2.8; 3.1 | |
| | 110,000 | 1 minute | 47,000; 42,000; 33,000 | 1.6; 1.8; 2.7 | |

The second run was meant to offer 150,000, but one of four generators started before the servers and exited. 0.5 times capacity was not run.

Goodput follows the steal time, and not the offered rate. Counting the commits that waited over 200 ms by the node that withheld their credit named two nodes.
Their hosts took 2.3 and 3.9 of 8 cores. Round trips to them took 35 ms instead of 10, and their groups of checkpoints 430-690 ms instead of 60.
That is around the limit of the health score, so they were avoided for 8 s at a time, and limited everybody in between. An earlier guess, storage debt, was wrong here: it was 0 on every window.
A valid run needs hosts that stay quiet, or a design that moves part of the work off a machine of half the speed.

## The eight lost transactions

One client left one node, once, and resumed its transactions elsewhere. No node logged a delay then, so the 0.4 s of silence came from the network or the generator's host.
Eight did not survive. All were 170 to 224 s old, because members of their cycles had been delayed by admission. Each had a lock call pending, for under 0.6 s, and the three that were examined had it on a shard where they held nothing.

A shard dropped the restrictions of transactions whose ID was over two minutes old, and from then on refused every claim with an older ID. So an old transaction lost any move of this kind.

Now a replica drops a restriction two minutes after it last *changed*, and remembers the latest such time. A claim without a token, or a requeued request, concerns only restrictions that its pending call can have caused.
It passes if that call's `first_sent_at` is over a minute after that time; the minute covers the client's estimate of the cluster's clock. The times are taken at checkpoints and are not stored,
so a replica that has loaded a checkpoint behaves as before for a minute after its next one. A longer retention would only have moved the limit, and enlarged every checkpoint.

On three local nodes, 400 transactions held a row for 200 s beside 100 cycles a second. Each then asked for a row of another shard while one node was paused for 440 ms, without an election.
Before, 150 ended as `LOCK_LOST`; now none does. No model or simulated run lasts long enough to reach this rule, so only that run and a unit test cover it.

Still open: an old transaction loses the locks of a leader that fails. Their claim would need the time at which that leader last confirmed them.

## Where the disk's operations go

`perf` on one node at 50,000 commits a second. The root file system has no journal, so a sync also writes the inode.

| Requests a second | Source |
|---|---|
| 1,010 | Reads: 745 of rows that miss the row cache, 265 of the value collector. These machines reclaim their page cache. |
| 960 | Syncs of five event logs, 300 a second, each with a write, an inode and a flush |
| 475 | Syncs of the Raft log |
| 300 | Zeros for new log segments, while the log grows |
| About 700 | Checkpoints, compactions and deletions |

A node leads 1.4 GB of rows, and the default row cache is 1 GiB. With `row_cache_mib: 4096`, three servers with the same share of rows and shards carried all of 36,000 a second for 70 s, which is
84,000 on seven. They read 7-40 blocks a second, and had a commit p99 of 100-180 ms after the first 10 s. With the default they committed 27,000-31,000 of 60,000, on other hosts.
So the next steps are a default cache that follows the machine's memory, and one sync for all event logs.

## The p99 of admitted transactions

The target is 200 ms. In the ten-minute run, a probe of 300 two-row transactions a second had 0.75-1.5 s, and commit calls 540-610 ms. One node's groups of checkpoints took 1 to 1.6 s, because the value collector waited for reads.
Its log swung between 520 and 660 MB, around the size at which debt begins, so its writers stopped and started. 0ffed8c, which spreads those checkpoints, came after that run.

## With a larger cache and quotas

The default row cache is now an eighth of the memory, 4 GiB here. Reads fell from 1,000 operations a second to 5-40 on a new store, and to 110-620 on one whose value collector runs.
[noisy-machines.md](noisy-machines.md#three-delays-that-were-not-queues) has three further changes. One sync for all event logs was not built.

| Commit | Offered | Length | Commits a second | Result |
|---|---|---|---|---|
| bbaae7f | 170,000 | Stopped after 4 minutes | 58,000-68,000 | Nodes were avoided for `disk-latency`, which [the disk probe](saturated-disks.md) ended. |
| 59e5559 | 170,000 | Stopped after 2 and 8 minutes | 36,000-84,000 | Three avoidances for `cpu`, probably because the heaps had outgrown their 4 GiB of huge pages; that region is now a quarter of the memory. |
| c8b6bd6 | 170,000 | 10 minutes | 68,000-73,000 at first; 48,000-65,000 after minute 7 | One avoidance for `cpu`, after 1.3 s of late loops without a found cause. The move [left a lock behind for good](moved-transactions.md). Not verified. |
| 393c020 | 130,000 | 10 minutes | 59,000-73,000 | No election. The nodes counted 3 cycles over 2 s, all in the write-back below. Not verified. |

### A stall after ten minutes

Three runs had 91 to 418 cycles of over a second within one interval, each 560-600 s into its load. In one that was examined, pins on several nodes got no answer for 1.6 s.
Wrong guesses: *a timer of the product*, and *the scrub*. Sampling `/proc/meminfo` showed 150 MB of dirty pages, which the kernels of all sampled machines wrote at once, in 1.3 s.
They were the programs that had been copied to the machines for the run, and had reached the age for write-back. With a `sync` before the start, the same load had no cycle over 1 s.

The run at 35,000 was not repeated, so its six violations stand. A stall of 1.6 s gives cycles of 2.2 s because the last pins are longer, and a release waited about 550 ms after the abort.

### What the changes cost

Three alternated pairs on one 32-core machine with five nodes, de0bd97 against c461e66. The causes were not separated; the larger `GOMAXPROCS` had a similar cost in [an earlier trial](one-machine-overload.md#designs-tried).

| Load | Before | After |
|---|---|---|
| `gollard` with small rows at 120,000 a second: CPU per commit; commit p99 | 161-167 µs; 19, 20, 39 ms | 168-169 µs; 24, 25, 30 ms |
| `hot-account --pipeline --clients 1000`, commits a second | 49,000; 58,000; 59,000 | 49,000; 52,000; 52,000 |
| The same with 100 clients and 8 KB | 1,690-1,700 | 1,660-1,700 |
