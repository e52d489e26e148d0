# Overload on seven capped machines

Seven 8-core servers with default settings, disks capped at 125 MiB/s and 3,000 IOPS, 10 million loaded rows, and `gollard` with 1 KB rows.
The required result is ten minutes at each of 0.5, 1, 2 and 5 times capacity without a violation, an election or a `LOCK_LOST`, and 85% of the best goodput. **It does not hold yet.**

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
