# Admission credits

## Problem

Nodes kept the backlog. Quotas exempted retries, moved calls, route waits and classes that locks limit, and ended when a client stalled.
Admission also counted 250 ms of a client's silence as a success, and doubled the window. The test case is the soak's load on five nodes and eight cores:
all nodes are down for 40 s, two return first, the generator is paused for 5 s while the others return, and then one node is paused for 2 s.
Before the change, the nodes started 150,096 transactions during that pause, 10,920 cycles violated P3, and the backlog never drained.

Quotas also went to every session every 25 ms. 1,000 `Client`s reached 3-17% of the rate of one in some runs, and 40-54% in the three below.

## Options

| Design | Verdict |
|---|---|
| A credit reserves a slot, and its call starts at once | Not built. A stalled client would hold slots that it does not use, so credits need an expiry and an account per stream. Each slot would be idle for a client's round trip, and a few credits for each of 5,000 clients exceed any window that locks limit. |
| The node returns a call that it cannot start | Not built. Each excess call is decoded twice, and a cancel races with its return. |
| The node publishes which keys and shards are congested | Not built. It needs state and messages per stream, for a set that changes constantly. |
| **A credit allows an unanswered first call, and replies report its delay** | Kept. The node has no state per credit, and sends nothing to an idle client. It still delays about 50 ms of work, which keeps its window full. |

The client's rule is that of FAST TCP, with the node's own report in place of a guessed base delay. With that rule alone, a window needed over 15 s to fill a round trip of 400 ms,
because each doubling causes a short queue. It now also grows by the cube of the unused share of the target delay.

A call that waits for its own key or shard would use up the credits of its class. The node therefore names that key or shard, and the client gives it a window of its own until that is idle.
`spec/credits.pml` shows that barriers block without this, and without the return of a credit at a row wait.

## Results

The test case, with one run per line on a busy machine. Other changes to the nodes lie between the lines. No run had a violation.

| Generator | Started during the pause | Longest cycle, ms | Drain, s | Commits a second in the drain |
|---|---|---|---|---|
| The previous release's, without credits | 15,946 | 1,453 | 22 | 11,000-19,000 |
| With credits, three runs | 7,800-8,400 | 483-772 | 16, 20, 20 | 13,000-19,000 |
| And a backlog that follows its leaders | 7,842 | 674 | 18 | 17,000-24,000 |

`gollard` alone commits 20,000-24,000 a second on those cores, so the ideal drain takes 9 to 12 s. **The target of 1.3 times that is missed, at 1.7 to 1.9.**
The first four seconds have under half the rate, on nodes that have just started, and the last three serve only the classes that locks limit. The ideal also ignores the node's pause.

Transfers by `RunSteps` in a closed loop of 1,024, on three nodes and five cores, in three alternated runs:

| | One `Client` | 1,000 | Share | Median of a single caller, ms |
|---|---|---|---|---|
| Quotas | 23,200; 23,100; 23,400 | 9,300; 12,200; 12,700 | 40-54% | 6.0; 2.8; 2.0 |
| Credits | 18,400; 20,300; 22,300 | 11,800; 12,100; 14,600 | 59-65% | 2.2; 2.0; 2.0 |

The second build has other changes too, and its lower rate for one `Client` is not explained. The first build with credits reached 23,700, and 51% of that.
That build also served 5,000 `Client`s at 2,500 a second without an election or a retry.
With 1,000, scanning the replicas for each ping took 5% of a node, and indexing the leaders at each health check 4% of the clients. Both are now cached.

Eight cases of `measure-overload.sh`, three times each, had no violation and no lost lock. Goodput was as high as before, except once on full links (see below), and once with reads at five times a CPU: 115% of the closed loop's, against 135-138%.
Six cases of `measure-contention.sh`, run once beside the previous release, kept 96-101% of its commit rate, and the same latency of bystanders.
A simulated barrier of 10,000 members fills in 1.5 s with credits, and in 3.5 s without.

In `simulate load`, goodput was at least 99% of the previous release's in ten cases, and the nodes delayed at most 420 calls where they had kept the whole excess.
Time outside the node counts as a queue too. That lowered the p99 of admitted transactions with 8 KB reads on a full link from 4.4-7.1 s to 1.2-1.5 s, in four seeds.
The first 150 ms of it have since been exempted, because a busy client's jitter would otherwise hold its window at the minimum.

## Lock holders

Three nodes with two cores and one event loop each, holders of two rows, and a kill of one node. One run each:

| Holders per loop | Ended by the kill |
|---|---|
| 20,000; 40,000 | None |
| 80,000 | 49% |

The limit is therefore 40,000 per loop. Nodes with several loops were not measured. From five loops on, the default of `max_open_transactions` is reached first.

## A limiter for a slow node

In the simulator, with one node's link at half the bandwidth, a separate limiter raised goodput by 0-9% in four cases. The gain is small because those transactions show only one of their two keys in the first call.
On real processes with one capped disk, the node was avoided within seconds with and without it, so that showed nothing.
The first version elected a slow node from one period of marks. With three equally full links, goodput was then 81-121% of the closed loop's, against 100-142% before.
It now needs two periods, and ignores disks and links if every node has every shard.

## What could not be deleted

The plan was to end with less code. Admission and the client's pacing grew from 2,650 lines to 3,160.

| Rule | Why credits do not replace it |
|---|---|
| The node's pacing of large replies | Tried. The simulator showed no loss. On real processes, 1 MiB reads in a second call at five times the link's capacity fell from 20 commits a second to 0-8: the credit returns with the small first reply, so a whole backlog starts whenever the link is empty. |
| The client's upload window for calls of 16 KiB or more | Not tried. Each stream keeps at least one credit, so 40 clients would put hundreds of MiB in front of the probes. That window is shared by all of a client's streams. |
| Moving delayed calls out of the merged class | Not tried. A few calls that are stuck there would hold all credits of their class. |

## Bursts of steal time

On twelve machines with 2-60% steal time, clients held a backlog while the loops were 50-65% busy. Three quarters of the capacity marks named a CPU. After each burst of them, a window regrew by an eighth per round for a second.

| Option | In `simulate load` |
|---|---|
| A CPU's queue marks 100 ms later | No more goodput, and the admitted p99 in an overload rose by half. Rejected. |
| Growth by half per round, after two rounds without any capacity mark | The bystanders' p99 beside full disks rose from 84 ms to 180-250 ms. Rejected. |
| **The same, only if a CPU is the bottleneck** | No clear change. It has not been measured on those machines. |

## Bursts of large transactions

An unused window had room for 160 transactions in the cluster, whatever their size. With rows of 1 MiB, that is 5 s of a full link, admitted before any mark.
That room is now at most 4 MiB per loop. The case is `simulate load --limit link --row-bytes 1048576 --seconds 10 --deadline-ms 5000 --shards 50 --loops 4`.

| Room | Seeds | Commits a second | Share of the measured capacity | Admitted p99 | Bystanders' p99 |
|---|---|---|---|---|---|
| 160 transactions | 1, 2, 3, 5, 6 | 28-33 | 82-110% | 8.4-11.4 s | 3.5-7.5 s |
| 1 MiB per loop | 1, 2 | 31-37 | 93-118% | 9.3-9.9 s | 2.6-3.2 s |
| **4 MiB per loop** | 1-6 | 29-35 | 89-110% | 7.0-9.6 s | 2.4-4.8 s |

The gain in goodput is within the noise. Such a run has only 300 commits, and its rate rises when the first leaders move, so the measured capacity alone varies from 29 to 38.

## Still open

- Gollard's rebookings get marks [that do not depend on the window](admission.md#marks-that-do-not-depend-on-the-window), so they fall behind once commits take 60-80 ms.
- With 1,000 clients, each transaction has its own system calls and gRPC frames on both sides, which are most of the remaining loss.
