# Passing a hot row on before the votes

**Problem.** An interactive transaction with a second shard held its hot row during that shard's prepare: 660 commits a second, against 1,650 on one shard.

| Option | Why not |
|---|---|
| Every shard releases when it proposes its prepare | Recovery must restore stacked prepares, and a dependent's vote waits for a decision from another shard. |
| The commit takes its place in the log, and the log waits for the votes | One late shard would stop the whole primary, its fences included (P3). |
| **The primary stages the writes in memory, and defers their readers' commit requests** | Chosen. No disk format changes, and the shard that exposed a write also decides it. |

Details that the design needed:

- *A cascade must need a fault (P9).* Three client actions could abort a preparing commit: an unlocked write on another shard, its time limit, and an outcome lookup. Each is now excluded for a staged commit.
- *Deferred requests are delivered again as messages.* The protocol already tolerates late ones, and leases and snapshot holds then need no new case.
- *A grant cannot name a staged commit,* which has no position in the log. Reserving positions would have ordered unrelated commits behind it. Its readers lose their locks in a failover instead.
- *A moved table has no predecessors.* The move waits for staged commits, and gives the readers of lost ones a new token. Spin shows P5 failing without that.
- *`verify`* excused `LOCK_LOST` only by a fault of the attempt's own nodes. A record now names the lost writer. The 16 record types were taken, so it is a variant of `cancel`.

I missed that a claim's reply reports no token for a transaction without grants, so every resume aborted a staged commit. That is safe, so no oracle saw it; a review did.
One of 20,000 simulator seeds found a leak: a resumed reader's deferred request replaced that of its first coordinator, which then waited forever.

## Gain of staging alone

Five nodes and 400 shards on a shared 32-core machine, switched at run time in one cluster, three times. `gollard` with `hot_rate=100` and `mean_wait=0s`
at 60,000 a second for 4 s, with 2 ms added to each round trip:

| Transaction latency, ms | Without | With |
|---|---|---|
| p50 | 37, 44, 38 | 32, 42, 32 |
| p99 | 187, 234, 144 | 122, 142, 106 |

With the client of before [these changes](hot-row-rooflines.md), `hot-account` with a second shard reaches 1,040 to 1,150 a second on loopback.
A hand-off is then one round trip from the client, through the coordinator, to the row.

## Faults

`chaos --nodes 3 --shards 6 --faults kill --workload hot-account --param shards=2 --clients 1000`, where every transaction waits for one row:

| Calls | Kills of one node | Lost attempts per kill, of 1,000 |
|---|---|---|
| Interactive | 18 | 0 in 14 kills; otherwise 3, 3, 3 and 6 |
| Pipelined | 13 | 0 in 12 kills; once 7 |

Under `gollard` with `hot_rate=100` at 6,000 a second on 40 shards, with about 13 s between faults, eight kills of one node each lost at most 1 of about 3,800 attempts.
With 1 s between faults, some kills lost up to 31%, with and without hot rows. That matches the limit for a recently restarted leader in
[survival.md](../docs/survival.md#when-a-transaction-still-ends). `verify` passed on all these runs, and on one with `--faults all` and snapshots.

### Chains

Since f8e904ae a chain's member stages at the row that its successor waits for. That successor is not staged, so a fault ends at most two members at that position of the chain.
`chaos --nodes 5 --shards 40 --faults kill --link-round-trip 2ms` on 6 or 7 cores, one run each, summed over its nine kills of one node:

| Workload | Version | Lost of the open attempts | Lost of the committing ones |
|---|---|---|---|
| `chains`, 1,500 a second | bd8051b4 | 0 of 84,727 | 0 of 349 |
| | 7996110b | 3 of 54,942 | 10 of 249 |
| `gollard`, 5,000 a second | bd8051b4 | 249 of 31,098 | 5 of 919 |
| | 7996110b without that change | 65 of 34,570 | 1 of 1,296 |
| | 7996110b | 69 of 26,636 | 1 of 447 |

With only chains, the change lowers survival from 100% to 99.98%, and a third fewer transactions are open. It is kept. With `gollard` it does not show at this size.
There one kill, 5 s after a restart of all nodes, caused 249, 54 and 67 of the losses. In the last run, nearly all of those had begun within 2 s of that restart, which is a documented limit.
With two such clusters on 5 cores, failovers took up to 2.9 s, and one kill ended up to 2.9% of the open members before the change and 4.6% after it. Late claims are the probable cause.

### Longer runs of staged members

With every second member staged, a hop took 2.5 round trips and a sync, and chains of 300 [missed their limit](latency-between-machines.md) on real links.
Staging alone passes a row on in 1.5 round trips, and the prepares follow in 1.5 and a sync each. A member that is not staged adds two round trips, because both sequences restart.

| Members from one restart to the next | Round trips per hop, besides the sync | Members that one fault can end |
|---|---|---|
| 2 | 2.5 | 2 |
| **8** | **1.75** | **8** |
| 16 | 1.63 | 16 |
| All | 1.5 | The whole chain, while one vote is late |

A staged commit has a *depth*, which travels in the dependency of each grant. A reader on the same shard also counts unless the depth is 0, or a hot row would reset it; Spin shows that.
A transaction that was granted a row with a queue is not staged across shards, so hot rows behave as before.

`ROUND_TRIP=10ms scripts/measure.sh --workload gollard --rate 4000 --duration 15s` on five nodes, with both versions on the same eight cores, three times. `verify` passes.

| Transactions of chains, s | Before | After |
|---|---|---|
| p50 | 8.9, 9.0, 8.5 | 7.7, 7.7, 7.4 |
| p99, whose limit is 15 | **15.6, 15.7,** 14.7 | 13.1, 13.2, 12.1 |
| Longest, of which about 5 are the hold | 16.4, 16.5, 15.4 | 13.7, 14.1, 12.5 |

The price, in one pair of `chaos` runs each: ten kills under `chains` ended 81 of 105,000 transactions instead of 50, and `--faults all` under `gollard` 4,183 of 270,000 instead of 4,007.

## Staged commits delay the move of a slow leader

`TestSlowLeaderMovesBesideADeadReplica` began to fail after an unrelated change of the schedule. Its node is avoided after 1.05 s, and
four of its five shards close at once. The fifth had staged commits, and closed 1.85 s later. The wait is for votes and commits that
each cross the slow link, from shards that can be moving themselves. One or two of eight seeds show it, before and after that change.

Commit d73028fe had shifted the test's interval by a second, which hid the delay, and is undone.

**A leader now stages nothing while its heartbeats take two of their periods,** which it knows about 0.5 s after the slowdown, and so before it is avoided.
The longest cycle in the three seconds after the move, whose bound is 1 s:

| Option | Result |
|---|---|
| No change | 0.56-1.97 s in 24 seeds, two of them over the bound |
| No staging at all, to confirm the cause | 0.55-0.81 s in 12 seeds |
| **No staging while heartbeats are slow** | 0.57-0.77 s in 24 seeds. The price: a cluster with round trips above about 150 ms stages only if its `timers.heartbeat` is longer. |
| The same rule for the latency of log entries | Not tried. A saturated disk would then also stop a hot row. |
| Compare with the usual round trip | A slow node's own estimate of that is slow too. |
| Abort the staged commits | It would end transactions that are only slow. |
| An image that carries staged commits and their readers | Not built. It would also cover a move for a slow disk. |

A cycle that spans the move itself still took up to 2.35 s, and over 2 s in 3 of those seeds, against 4 before.
