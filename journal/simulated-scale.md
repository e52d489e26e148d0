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

Those runs precede the next section. Wrong guess: *the timeline shows a healthy run.* It omits a cycle that ends in a later second than it closed, and had none over 923 ms in the second row.

## The burst at a new leader

At the full rate, the nodes became slow 7 s after the heal, while the backlog still kept every leader saturated. Most violations that were examined involved shard 371, whose new leader
had a queue of 480-730 ms for three seconds. Up to 1,000 coordinators each sent it a query, a claim or a repeated request within a moment. At half the rate and 230 µs the next election followed, without end.

Wrong guess: *1,000 coordinators are inherent, so the announcement must be spread or the election timeout extended.* Most transactions of a shard begin on its leader. Clients created the
fan-in, by moving that node's backlog to random nodes. Each of those had its own admission window, so the backlog also started at once, and no two requests shared a packet.
The same happened to new transactions during a partition. The effect needs no load on other shards: 1,000 nodes with 40 shards show it in 4 minutes.

| | Cause | Change |
|---|---|---|
| A | Random targets | All clients choose among the 16 usable nodes that follow the origin on a hash ring. |
| B | A queue of over 150 ms ends the lease. Each redirect then caused a search, and the repetition of all requests. | Above 16 nodes, the leader defers messages and keeps its routes. |
| C | A redirected coordinator cost the successor a query and two answers. | It waits 600 ms for the announcement. |
| D | Each waiting coordinator sent its isolation check to its last sender, the late leader: 300-400 a second. | It asks the next node of the list first. |

Each row is one run with 40 shards, a partition, and then 10 slow nodes, which are a quarter of the leaders. Queues were sampled every 250 ms. The rows differ in other commits too, and so in their random draws.

| Rate, packet cost | Changes | Longest queue, ms; samples over 80 | Longest unaffected cycle, ms | Result |
|---|---|---|---|---|
| Full, 125 µs | None | 199; 11 | **2,511** | **P3** |
| | A | 176; 3 | 1,090 | Passes |
| | B, C, D | 151; 5 | 1,596 | Passes |
| | A, B, C and a first form of D | under 80 | 1,435 | Passes |
| Half, 230 µs | All | 144; 2 | 1,287 | Passes |
| Quarter, 400 µs | A | 108; 2 | 1,164 | **The oracle found a cycle of 2 s;** `verify` passes |
| | All | under 80 | 1,593 | Passes |

B, C and D were not measured singly, and the longest cycle does not separate the variants: it mostly waits for the 1.5-1.8 s until a slow node is avoided. The cycle in the sixth row began as the nodes became slow.
Why `verify` gave it less than the oracle was not examined. B was first used at any size. On five nodes, it lengthened cycles after a slow leader's move in two of five seeds, from 0.6-0.7 s to 1.5-2.1 s.

**With A, B and C, 1,000 nodes pass all four faults at the full rate** (seed 1, one run): 4.44 million commits, 46,499 victims, and nothing unverified. The longest queue was 114 ms.

| Phase | Commits/s | Cycles: p50 / p99 / max, ms |
|---|---|---|
| No fault | 114,688 | 15 / 49 / 117 |
| Power loss | 121,163 | 16 / 142 / 266 |
| Pause | 120,277 | 16 / 57 / 160 |
| Partition | 32,753 | 12 / 921 / 4,013, excused |
| The next 7 s | 138,969 | 59 / 410 / 1,039 |
| Slow nodes | 150,812 | 24 / 312 / 1,039 |

`verify` gives 1,259 ms for the longest unaffected cycle. So the rehearsal's limit of 1 s is not met here.
A second run (seed 2, all four changes) was stopped for lack of time after 4 s of the slow nodes, without `verify`. The oracle had found nothing, and the longest queue was 117 ms.

The cost: the rate during the partition was 38,140 in the earlier run, whose load had run for only 2 s. Whether A causes that loss is open; with 40 shards, the rate was 3,482 and 3,733 without it, and 2,432 and 3,560 with it.
A third of the open transactions end as `LOCK_LOST` in the partition. With 40 shards 42% did before the changes and 39% after them.

Not tried, because no queue came near the election timeout any more: spreading announcements, and extending a follower's timeout by its leader's queue delay.
The waiters of one row can still have 400 coordinators. A node that leads two shards stays saturated, and moves neither to a follower that has become idle.

A run is limited by cache and TLB misses. Transparent huge pages (`madvise` on the heap, in a temporary patch) cut its first simulated second from 59 to 37 s.

## Targets

Without faults at the full rate, the median cycle takes 15-16 ms, with hops of 1.5 ms plus the queues. A commit takes 15 packets: 8.3 between client and coordinator, 2.7 for Raft,
and 2.9 for locks, commits and decisions. The health score adds 0.3, which is 40 a second on each node. More than half of the cost is thus the interactive calls, which no
change to the nodes removes, so 1,200 µs a commit is unlikely without pipelined calls. The simulator cannot measure that figure.

## A wrong check

The changed timing made one random run report a transaction that never learned its outcome. It had begun 60 ms after a restore, on a node whose clock was
200 ms behind the shard's, and such a lookup is unknown by design. The workload now starts once all clocks have passed the restore's end.
