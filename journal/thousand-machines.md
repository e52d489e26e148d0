# A thousand machines

**Question.** Do 1,000 machines of two cores carry the peak with 1 KB rows through a power loss of ten and a half-and-half partition, with every promise kept?
The balancer, admission credits, lag avoidance and demotion have run on at most 24 machines. One machine has neither the cores, nor slow first packets, nor steal time.
Smaller rehearsals with the same load per shard come first.

**Answer so far.** Both rehearsals pass `verify`, with the final read and nothing unverified. **1,000 machines have not run:** no cluster of more than 500 was available.

## Method

Virtual machines of two cores, which a user-space tunnel on those cores joins; one of eight cores ran `verify`. TLS, no zones, 25,000 loaded rows and 300 transactions a second per shard, and no warm-up.
Node IDs were assigned to machines at random, so the partition divides most shards. Half of the generators were on each side. The machines that lost power all began as leaders, and restarted after 8 s.

A partition, and its heal, took 4 to 7 s to reach all machines. The fault schedule runs from the start of the first to the end of the second, so it excuses a cycle for up to that much longer than its own members were cut off.

## Rehearsals at ae4a76d0

Each column is one run. The first has more load per machine than 1,000 machines would, and the second has their ratio of shards to servers.

| | 400 machines | 300 machines |
|---|---|---|
| Servers; generators; shards | 360; 39; 360 | 270; 29; 120 |
| Offered, a second | 108,000 | 36,000 |
| Power loss; partition | 10 at 20 s; from 45 to 59 s | 3 at 18 s; from 38 to 61 s, with 88 demotions |
| Limit: the last arrival | 85 s | 95 s |
| First generator: half ended; 90%; all | 44; 82; 103 s | 61; 86; 96 s |
| Generators ended: half; 90%; last | 103; 108; 114 s | 96; 98; 99 s |
| Committed | All 9,191,361 | All 3,425,227, except 1,406 that ended as `OUTCOME_UNKNOWN` |
| Commits a second, thousands | 92-114; 7-20 in the partition; 67-83 for 7 s after it; then 111-179 | 32-43; 5-12 in the partition; 55-94 for 11 s after it |
| Transfer of the first generator: p50; p99 | 0.40; 20 s | 0.04; 20 s |
| Its commit call: p50; p99, ms | 91; 464 | 16; 196 |
| Cycles of 2-6 members that no fault affected: p50; p99; longest, ms | 25; 247; 1,604 | 15; 159; 795 |
| Median server before the partition: computing; kernel; disk; idle; stolen | 19; 47; 2; 24; 7% | 7; 21; 3; 49; 4% |
| Servers with over half of their time stolen, in intervals of 9 to 16 s | 0 to 3 | 9 to 11 |
| Per commit: process CPU; peer writes; packets; written | 1,916 µs; 9.9; not counted; 17.6 KB | 2,415 µs; 9.8; 15.2; 27.7 KB |
| Why the last were last | The partition's backlog, on machines with a fifth of their time to spare | The schedule |

The 400 machines carried the rate, but did not sustain it: the backlog of the cold start lasted for about 25 s, and that of the partition until the end.
The release had 2 P3 and 6 P9 violations on 400 servers at 120,000 a second, in another run on other machines.
