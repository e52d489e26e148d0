# A thousand machines

**Question.** Do 1,000 machines of two cores carry the peak with 1 KB rows through a power loss of ten and a half-and-half partition, with every promise kept?
The balancer, admission credits, lag avoidance and demotion have run on at most 24 machines. One machine has neither the cores, nor slow first packets, nor steal time.
Smaller rehearsals with the same load per shard come first.

**Answer.** **1,000 machines have not run:** no cluster of more than 500 was available. Three rehearsals with less load pass `verify`, with the final read and nothing unverified.
[The full load on 500 machines](#the-full-load-on-500-machines) does not: five cycles after the heal took up to 2.35 s, and one no-wait call ended as `UNAVAILABLE`.

## Method

Virtual machines of two cores, which a user-space tunnel on those cores joins; one of eight cores ran `verify`. TLS, no zones, 25,000 loaded rows and 300 transactions a second per shard, and no warm-up.
Node IDs were assigned to machines at random, so the partition divides most shards. Half of the generators were on each side. The machines that lost power all began as leaders, and restarted after 8 s.

A partition, and its heal, took 4 to 8 s to reach all machines. The fault schedule runs from the start of the first to the end of the second, so it excuses a cycle for up to that much longer than its own members were cut off.

## Rehearsals

Each column is one run, on its own machines. The 400 have more load per machine than 1,000 would, and the 300 have their ratio of shards to servers.
27b4b6ca adds the changes for [starved machines](starved-machines.md), faster dials, and the fast relief of overloaded loops.

| | 400 machines, ae4a76d0 | 300 machines, ae4a76d0 | 400 machines, 27b4b6ca |
|---|---|---|---|
| Servers; generators; shards | 360; 39; 360 | 270; 29; 120 | 360; 39; 360 |
| Offered, a second | 108,000 | 36,000 | 108,000 |
| Power loss | 10 at 20 s | 3 at 18 s | 10 at 20 s |
| Partition; demotions | 45 to 59 s; none | 38 to 61 s; 88 | 45 to 63 s; 280 |
| Limit: the last arrival | 85 s | 95 s | 85 s |
| First generator: half ended; 90%; all | 44; 82; 103 s | 61; 86; 96 s | 44; 83; 100 s |
| Generators ended: half; 90%; last | 103; 108; 114 s | 96; 98; 99 s | 100; 101; 103 s |
| Committed | All 9,191,361 | All 3,425,227, except 1,406 that ended as `OUTCOME_UNKNOWN` | All 9,191,391 |
| Thousands of commits a second: before the partition; in it | 92-114; 7-20 | 32-43; 5-12 | 98-114; 5-15 |
| After it | 67-83 for 7 s; then 111-179 | 55-94 for 11 s | 100-114 for 3 s; then 132-188 |
| Commit call of the first generator: p50; p99, ms | 91; 464 | 16; 196 | 71; 387 |
| Cycles of 2-6 members that no fault affected: p50; p99; longest, ms | 25; 247; 1,604 | 15; 159; 795 | 12; 127; 1,704 |
| Median server before the partition: computing; kernel; disk; idle; stolen | 19; 47; 2; 24; 7% | 7; 21; 3; 49; 4% | 19; 43; 4; 29; 4% |
| Servers with over half of their time stolen, in intervals of 9 to 16 s | 0 to 3 | 9 to 11 | 3 to 6 |
| Per commit: process CPU; written | 1,916 µs; 17.6 KB | 2,415 µs; 27.7 KB | 1,879 µs; 20.9 KB |
| Per commit: peer writes; packets that servers sent | 9.9; not counted | 9.8; 15.2 | 9.4; 13.4 |
| Why the last were last | The partition's backlog, on machines with a fifth of their time to spare | The schedule | That backlog |

The 400 machines carried the rate, but did not sustain it. In the last run, 2.4 to 4.7% of the transfers were late in four of the first five windows, and the partition's backlog lasted until the end.
`OUTCOME_UNKNOWN` is the client's `OutcomeTimeout` of 10 s, which that partition outlasted.
The release had 2 P3 and 6 P9 violations on 400 servers at 120,000 a second, in another run on other machines.

**The margin is small.** A cycle took 1.7 of its 2 s, and 1,000 *simulated* nodes with harsher steal times have [late cycles after the heal](starved-machines.md).

## The full load on 500 machines

**Question.** 1,000 machines were refused twice more. Does the largest available cluster keep every promise with the full 400 shards and 120,000 a second?
The rehearsals had less load, and lacked the later changes to leases, padding, the detector's sweeps and handovers for steal time, none of which has run on more than 20 machines.

**Answer.** No. **`verify` reports five violations of P3 and one of P9,** and nothing unverified. No data was lost or wrong. It is one run, at 662039bb, with the method above.

| | 449 servers, 50 generators and the verifier |
|---|---|
| Power loss; partition | 10 machines at 21 s; from 46 to 59 s, with the 5 to 6 s that it and its heal took to spread |
| Limit: the last arrival | 95 s |
| First generator: half ended; 90%; all | 49; 87; 113 s |
| Generators ended: half; 90%; last | 109; 113; 116 s |
| Committed | All 11,424,407. The final read of 8,528,614 rows matched. |
| Thousands of commits a second: before the partition; in it; after it | 106-129 from the second second; 9-55; 36-128 for 6 s, then up to 217 |
| Late transfers before the partition, in the three windows that are not exempt | 3.7-5.4% |
| Commit call of the first generator: p50; p99 | 53; 279 ms |
| Cycles of 2-6 members that no fault affected: p50; p99; longest | 16; 142; **2,352 ms.** From 64 s on, the longest cycle took 596 ms. |
| Median server before the partition: computing; kernel; disk; idle; stolen | 19; 44; 3; 26; 7% |
| Servers with over half of their time stolen, in three intervals | 12 to 18 |
| Per commit: process CPU; written; peer writes | 2,016 µs; 23.6 KB; 10.0 |
| Elections; planned moves of leaders | 106; 740 |
| Why the last were last | The partition's backlog of rebookings, which locks limit, and generators with much steal time |

### The violations

All five late cycles closed within 0.35 s, 2.0 to 2.3 s after the heal, and all had locks on shards 34, 65 and 311. Their leaders had 7 to 33% steal time, and at most 21% idle time.
**So this is not the case of over half of the time stolen.** The heal's backlog saturated machines that had a quarter of their time to spare.

| Members | Lifetime, s | Longest phase |
|---|---|---|
| 2 | 2.352 | Release |
| 41 | 2.287 | Decision |
| 2 | 2.198 | Detection |
| 6 | 2.116 | Decision |
| 2 | 2.003 | Release |

The three cycles of two members have the same trace. This is the first:

| Second | Event |
|---|---|
| -0.3 | Shard 65 moves from node 66, which has no idle time, to node 215. |
| 0 | The cycle closes there. |
| 0.4, 0.7, 1.0 | Node 215 starts three attempts, and the first two expire. |
| 1.3 | Shard 311's leader records the pins of all three at once, so their requests had waited on the way for up to 0.9 s. That may be the tunnel's delay of first packets between two machines. |
| 1.4 | The victim is aborted, and shard 311 releases its lock. |
| 2.1 | The loop of shard 34's leader, node 333, has had no idle time for 5 s, and is 651 ms late. It has not released its lock. |
| 2.2 | That node is avoided, and hands the shard over. |
| 2.35 | The new leader releases the lock, and the fences are lifted. |

Node 333 had 21 to 27% steal time, below the 40% at which a leader [moves before it has a queue](starved-machines.md#moving-before-the-queue). Its loop had first been over 100 ms late 5.5 s before it was avoided.
Not built: admitting less during the first seconds after a heal, and moving a leader whose machine has no idle time.

**The P9** was a no-wait transaction of the final read, 60 s after the heal. It ended 359 ms after its first grants. Its node was 85% idle, and its generator's machine had 29% steal time and 5% idle time.
The time fits the client's limit for a silent node, so a ping probably waited in that machine's tunnel, which the client cannot tell from a paused node. We did not keep the record of its last call, so that is not proven.
