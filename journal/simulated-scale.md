# 1,000 simulated nodes

## Problem

A run on 1,000 machines is affordable once, and [the last](many-nodes.md#the-third-run-on-1000-machines) violated P3 after its partition.
`simulate scale` runs the same load and faults on the engines. Each machine passes its packets through one queue, as the real tunnel does.
125 µs a packet makes a leader 69% busy at 300 txn/s; the real ones were at 76%. Relays, dials, TCP and unequal machines are not modeled.

The full rate takes 1-2 minutes per simulated second and 30 GB for 20 s. So some runs use half or a quarter of it, at 230 or 400 µs, with the same
utilization. Wrong guess: *those are equivalent.* An election or a heal costs packets per node, not per transaction, so they model much slower machines.
The runs on 1,000 nodes had 2 s instead of 8 before the first fault. Every row is one run, and the changes are cumulative.

## Changes

| Symptom | Change | Before | After |
|---|---|---|---|
| No shard started: all replicas asked shard 0 for the history ID on each tick | They take turns | | |
| A partition caused 550,000 packets a second, without end | Replicas hold leader queries | No recovery | 14,000-18,000 query packets a second |
| Interrupted transactions filled a window, which admitted twice their number at the heal | Their slots end with them | | Unit test only |
| Each append to the third replica cost two packets and a sync | It gets a batch every 25 ms | 4 Raft messages an entry | Under 3; no CPU figure |
| A vote that followed the election carried the new leader's own lease | It is ignored | 3 of 400 scripted failovers over 800 ms | 0 of 400 |
| A substitute leader already led a shard, and leaderships moved between substitutes | Nodes that lead nothing go first; returns are spread | 150 nodes: 4 P3 violations; 14,500 commits/s of 18,000 after the heal | Passes; 23,400/s, longest cycle there 501 ms |
| Leaders became slow at the heal, since their only reporters are idle followers | No score during a surge of their own messages | Quarter rate: 93-164 avoided | 55 |
| A partition's batched queries hid that surge | Count frames; later pings of a silent leader | Half rate: 38 avoided | 2 |
| A leader informed hundreds of reset links at once | 500 a second | Quarter rate: 1,310 commits in the first second; 50 shards moved in the next | 2,768; 48 |
| A shard's waiters had up to 1,000 coordinators, which cost its new leader 4,000 packets a second in polls | 96 liveness queries a sweep; waiters confirm a route every 2 s | Full rate, slow nodes: 4-5 healthy leaders with queues of 1-2 s, until the run was stopped | One at a time, with up to 730 ms |

The 150-node row had the next row's change too. The pacing of notices gained little by itself.

## Results

| Nodes, rate, packet cost | Seed | Faults | Longest unaffected cycle | `verify` |
|---|---|---|---|---|
| 1,000, full, 125 µs | 4 | Power loss, pause | 353 ms | Passes |
| 1,000, full, 125 µs | 2 | Partition, slow nodes | 1,019 ms within 5 s of the heal; **7,080 ms** later | **50 P3, 24 P9,** all after the nodes became slow |
| 1,000, half, 230 µs | 1 | All four | | **Collapsed;** stopped before `verify` |
| 1,000, half, 230 µs | 3 | Partition, slow nodes | | **The same** |
| 150, 300 txn/s per shard, 125 µs; before the last three changes | 3 | Partition, slow nodes | **1,153 ms,** with the slow nodes | Passes |

**No run on 1,000 nodes has passed all four faults.** Wrong guess: *the timeline shows a healthy run.* It omits a cycle that ends in a later second than it closed, and had none over 923 ms in the second row.

## What still fails

At the full rate, the nodes became slow 7 s after the heal, while the backlog still kept every leader saturated. The violations fall in the next 10 s, and the longest phase of 38 was
the decision. The three P9 examples, and two of the three P3 examples, involve shard 371, whose leader had a queue of 480-730 ms for three seconds. The third involves a node that led two shards.
The others were not examined. The probable cause is the one that the slower machines show plainly.

At half the rate and 230 µs, both runs failed after the slow nodes, and were stopped before `verify`. When a shard with a backlog changes its leader, up to 1,000 coordinators
each send a query, a claim or a repeated request within a moment. That is about 4,000 packets, or 900 ms on such a machine, so the next election follows. About two shards
were still in that loop 25 s after the load. At 125 µs the same burst leaves a queue of 330-730 ms, against an election timeout of 500 ms. At 400 µs the heal alone starts the loop.
Real clients connect to at most 512 nodes, which halves the burst, but real machines differ by a factor of two.

Not tried: spreading the announcement of a new leader over the election timeout; moving a node's delayed transactions to few nodes instead of random ones;
and letting a leader's known queue delay extend its followers' timeout.

A node that must lead two shards at this load is saturated, and admission cannot relieve it, because each of hundreds of coordinators has its own window.
That happened when a partition followed the slow nodes at once, while those were still avoided.

## Targets

Without faults at the full rate, the median cycle takes 15-16 ms, with hops of 1.5 ms plus the queues. A commit takes 15 packets: 8.3 between client and coordinator, 2.7 for Raft,
and 2.9 for locks, commits and decisions. The health score adds 0.3, which is 40 a second on each node. More than half of the cost is thus the interactive calls, which no
change to the nodes removes, so 1,200 µs a commit is unlikely without pipelined calls. The simulator cannot measure that figure.

## A wrong check

The changed timing made one random run report a transaction that never learned its outcome. It had begun 60 ms after a restore, on a node whose clock was
200 ms behind the shard's, and such a lookup is unknown by design. The workload now starts once all clocks have passed the restore's end.
