# A commit waits for a quorum, and the others may lag by half a second

**Problem.** A commit needed byte credit from its leader and each healthy follower. On 28 machines, 39% of the CPU time was idle while admission waited for
whichever machine was slowest at the moment. Three rules made exceptions: a follower that was silent for 100 ms, one that lagged and was silent for 1 s, and one on an avoided node.

## Design

A commit needs the windows of a quorum. Each event loop also keeps a `credit.LagBudget` for each node: the bytes that this node has acknowledged in about the last 0.5 s.
Every sender keeps to its own, so their sum is what the node syncs in 0.5 s, and nobody needs to know that sum.

| Question | Choice | Rejected |
|---|---|---|
| What is bounded? | Bytes, over the node's rate | The age of the oldest entry. Half a second of the leader's writes is five seconds for a node at a tenth of its speed. |
| What happens beyond the bound? | Each synced byte earns 0.75 of credit | A stop until the lag fits, which lasts seconds after a sudden slowdown. With 0.5, the estimated lag of a slow disk fell from 970 to 800 ms, but a returning node would halve the rate. |
| Does the leader's disk count? | It lags like a follower. Its entries stay in memory until its window has credit. | Requiring it, as first built. A slow node's own shards were then the limit for most of the run. |
| Who is left behind? | A member that is silent, needs a copy, or is avoided | Any member that stays slower. In an even overload each shard would drop one, and the cluster would run on two replicas. Only [avoidance](slow-nodes.md) limits that to a tenth of the nodes. |
| Which backlog counts? | Only what waits for credit | All of it. A backlog that waits for the leader's disk or for a probe would earn 0.75 for ever, and stop the node's other shards. |

## The window collapsed on a busy host

On twelve machines, one with 50% steal time had erratic syncs, five times slower than its peers'. Admission named its disk, and a backlog drained at a sixth of the normal rate.
In the simulator, such a disk (0-55 ms, whatever the size) shrank its windows to 1 KiB, because each late round divides a window by up to four.

| Change, at 400 txn/s of 24 KB rows | Commits a second |
|---|---|
| The budget alone | 60 |
| The window tolerates a quarter of the lag as further delay | 106. It collapses again whenever the lag is gone, and grows back slowly. |
| A quarter of the lag stays in flight, whatever the window is (kept) | 408, with a p99 of 31 ms |
| Also up to 75 ms of tolerance from the reported steal time, with three such nodes | 392, against 394 without it; dropped |

The price is on a disk that really is too slow: its syncs then take about 125 ms. After the death of another replica, the longest cycle rose from 77-300 to 640 ms.

## Results

In the simulator, with five nodes at two thirds of their disks' capacity:

| Case | Result |
|---|---|
| One disk stalls for 250 ms each second | The transactions' p99 goes from 20 to 23 ms |
| Each disk in turn has 40% of its speed for 400 ms | All 400 txn/s commit |
| Each link in turn has 30 Mbit/s for 400 ms | About 300 txn/s: lock requests and replies cross that link too |
| Three times the capacity is offered | Mean lag of the worst node 0.2-0.5 s; nothing is retained on disk |

On five real processes with disks of 16 MiB/s, on six cores (three alternating runs for the first two rows; one for the others, before the change for the busy host):

| Case | Before | After |
|---|---|---|
| 3,000 txn/s; each second, the next node is stopped for 250 ms: p90; p99 | 35-49; 268-298 ms | 17-20; 237-241 ms |
| Closed loop: rate; p50; p99 | 5,110-5,220/s; 26-36; 719-903 ms | 5,160-5,310/s; 46-61; 610-638 ms |
| Closed loop with those stops | 4,430/s | 4,430/s |
| Closed loop; one disk has half the speed, and is not avoided | 2,930/s | 3,190/s |

A stopped node still delays the transactions that it leads or coordinates, which are the p99. A closed loop gains little, because its clients gather there.

## The cost to bystanders

Under overload, small transactions of another class have up to five times the p99 that they had without the budget. `simulate load --load-percent 200` shows it, in ms, with one seed each:

| | `--limit disks`, 1 KB | `shard`, 1 KB | `link`, 64 KB |
|---|---|---|---|
| 0fdc673b | 78 | 57 | 186 |
| With the budget | 229 | 289 | 302 |
| Nothing in flight beyond the window | 302 | 135 | 308 |
| Commits of under 600 bytes ignore the budget | 185 | 144 | 226 |
| An eighth of the budget while most nodes' windows are full | 200 | 263 | 309 |
| An eighth of the budget | 101 | 98 | 172 |

The first guess was the quarter in flight. The second was that all nodes lag in an even overload, but one at a time does, so that rule hardly ever applied.
A smaller budget helps most, with 0-3% less goodput on disks and 8% less on links. It would also give up the tolerance of erratic machines, which is the budget's purpose, and hide the lag by which a slow disk is avoided. None was kept.

## What remains

- A disk that stays slower still sets the pace after 0.5 s, until its node is [avoided](limiting-disk-or-link.md). The lag of an avoided node has no bound, so P3 can fail if a second replica of its shards dies.
- A machine with erratic syncs also checkpoints slowly, and the debt from that limits its rate whatever the window is.
- The estimate is noisy: a checkpoint takes most of a slow disk for a moment, so single readings reach three times the bound.

**Tests.** `lagging_follower_test.go` in the simulator; `credits_test.go` and `TestRandomFaultsWithBacklogs` in the replication package. `scripts/measure-lag.sh` runs real processes.
