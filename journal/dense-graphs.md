# Bounding the detector on dense graphs

## Problem

Ranked probes cost O(log n) per wait while each lock has one holder. A shared lock multiplies them, each second arrival launches again, and one
flood of a component yields only a few victims. In load A, N transactions each share 5 of K rows and then lock a sixth. At 300e835, 300 on 50
cost 8,500 messages per edge and violated P3, and 2,000 on 200 committed nothing in 15 s. An edge is one held row of one waiter.

## Designs

| Design | Result |
|---|---|
| Budget only: the final code with sweeps disabled, in `deadlocktest` | 300 on 50 had 94 of about 223 victims after 5 s, at 172 messages per edge. A ring of 300 rows with 4 holders each had lost 60, and was not finished. |
| The same with sweeps | 6 ms and 15 messages per edge. The ring lost 4, in 50 ms. |
| Forward sweep: a flood through the coordinators, with one report per edge. Modelled only. | 18 to 45 messages per edge. Every dead end must answer, which hosts do not do for an ended transaction. |
| **Backward sweep** | About 13 per edge on real processes, resolution included. |

A wait already lists the shards where its transaction holds locks. So a backward sweep needs no coordinator, batches by shard, and ends when each request
has its reply. It costs hosts one method, `AppendHeldKeys`. Its weakness is that it can only raise ranks, so a sweep of the upstream half of an
acyclic graph disturbs the downstream half.

The planner keeps a dynamic topological order (Pearce and Kelly), and searches from both ends: 94 steps per waiter for 20,000 on 1,000.

### Sweeps that meet

All locks of a dense graph are suspended within milliseconds, so this rule decided most of the cost.

| Rule | Commit | Result |
|---|---|---|
| The younger omits the older's locks, plans, and tries again | d99270d | Partial sweeps repeated each other. 51 of 1,792 searched graphs exceeded 50 messages per edge; one layered graph had 1,672 sweeps. |
| The younger reports its lock to the older, and ends | 32b2f71 | That graph had 186 sweeps and 5.4 messages per edge. But the older had often ended too, and its remaining requests canceled further sweeps: **2 of 1,280 graphs violated P3.** |
| **The younger ends once the older has accepted its roots** | 88bc439 | Those two took 62 and 45 ms. In 3,200 more graphs, the worst had 30 messages per edge; the longest cycle lasted 519 ms, or 965 ms with faults. |

Merged sweeps also advance in parallel. A ring of 3,000 rows with 4 holders each takes 111 ms at 0.25 ms a hop, where one sweep would take 1.5 s.

### Overload

Every timeout that repeats work became a feedback loop once a hop took 100 ms. Runs on 10 cores of an oversubscribed machine showed these first.

| Observation | Change |
|---|---|
| 10,000 on 1,000: 24,020 expired attempts for 8,491 victims, and 5.1 s. 40,000 upgraders caused 80 elections. | Bulk resolutions run in eight rounds. With merging: 1,452 expiries and 1.9 s; no election. |
| 10,000 clients on skewed rows, without admission: sweeps found new waits faster than they advanced, and lasted 8 s. Cycles lasted 6 s. | A sweep ignores late waits, and claims a lock only once. Readers that only queue order blocks are granted in batches, not by a probe each. With the next row: 1.8 s. |
| 60,000 on 1,000 on a starved host: claims expired behind the probe backlog, locks resumed, and only 312 victims were aborted in 7 s. | A widely shared lock resumes after a complete sweep, or four failed ones. A count limits fan-outs as well as the rate, and large sweeps renew their claims. A similar host then aborted 50,020 in 9 s. |

A congestion window for resolutions was rejected on paper. It cannot tell an unreachable shard or a slow disk from overload, and would let either
delay other cycles. A fixed number of rounds bounds that delay.

Wrong guesses:

- *The probe with which a lock resumes can be free, because sweeps are limited.* A ring that formed over one second then cost 62 messages per edge. With that probe inside the budget, 21.
- *A rate is a bound.* It is, but 20 fan-outs a second on 300,000 edges is more than five nodes can process.

### Jumps stay

Sequential hops until the victim's report, for rings that close at once; medians of five seeds:

| Members | With jumps | Without |
|---|---|---|
| 300 | 83 | 347 |
| 1,000 | 128 | 1,134 |

Merged sweeps might match jumps, but only if every long chain started them, which would collect healthy chains at one shard. That was not built.
Sweeps did replace the launch after each abort, and the rank that candidates carried for it.

## Results

Five nodes and 400 shards on 32 cores at adbfffb; three runs with new seeds. The first three sizes had not been run before. No run had an election or a `LOCK_LOST`.

| Load | Longest cycle, ms | Messages per edge | Victims above the greedy plan |
|---|---|---|---|
| 340 on 47 | 29-36 | 12 | 2-8% |
| 2,200 on 190 | 99-219 | 12-13 | 2-5% |
| 11,000 on 900 | 454-824 | 13-15 | 0-2% |
| 40,000 on 1,000 | 1,512-1,841 | 11-12 | 0-2% |
| 60,000 on 1,000 | **2,208-2,574** | 11-12 | 0-1% |
| 40,000 upgraders of one row | 1,702-1,949 | | |

Resolution now limits the large rows, at 25,000 to 30,000 victims a second, each with five fences and a certificate. The upgraders
all wait on one event loop, whose profile is flat; they took 1.45 s at 32b2f71. [bulk-resolutions.md](bulk-resolutions.md) continues from here.

## Many graphs at once

`scripts/measure-graph-burst.sh` closes 25 graphs of 300 on 50 beside a saturating load. On 6 cores, detection was three quarters of a cycle's lifetime. The profile was flat, and admission had
already cut the other load to a fifth. Counts of messages per 100 ms showed the waste. The 1,250 locks probed their 30 holders, and then most of them started a sweep.
Those messages delayed the lock requests, so the graphs took up to a second to form. Each first sweep saw about 120 of its 300 waiters, and the others needed a second or third.

Now a lock delays its sweep while four run on its loop, and the budget for the probes of widely shared locks is a fifth. A burst then starts with about 70 sweeps, whose plans see 260 to 300 waiters.
The delay is at most half a second, and a sweep that waits for a silent shard does not count.

| Longest cycle on 6 cores of a busy host, s | Runs |
|---|---|
| Before | 1.9, 1.9, 2.0, 2.2, 2.2, 2.3, 3.6 |
| Only the limit on sweeps, at eight | 2.7, 3.9 |
| Only the smaller budget | 1.6, 2.1 |
| **Both** | 1.4, 1.7; with eight sweeps 1.6, 1.8 |
| Both, and no such probe while two sweeps run | 1.1, 1.2, 1.3, 1.4, 1.9, 3.5 |
| Both, with a quarter of that budget | 1.7, 3.0 |

The other load's rate varied from 11,000 to 23,000 a second among those runs, so the table shows little more than that the limit alone does not help. On a machine without other work, in alternation,
six runs took 1.4, 1.5, 1.7, 1.9, 2.1 and 3.3 s before, and 1.5 to 1.8 s after. That commit has other changes to the engine too. On 5 cores of the busy host, six runs took 1.7 to 3.3 s.

Three more changes showed no gain in that noise, or in the simulator, and were dropped: a second sweep during congested resolutions, 450 instead of 250 ms for new waits to join a sweep, and 2 instead of 32 urgent victims per plan.
What remains is the resolution: 7,000 victims cost about 200,000 messages and 0.7 s of all loops, and the waits that missed the first sweep are planned only after it.

### The late waits

A trace of every sweep and resolution showed where the last second went, on 6 cores. About 90% of the victims were aborted within 1.2 s, with all cores busy. The other cycles had missed their graph's first plan.
Their locks then waited until the event loop had resolved **all** graphs, and up to 800 ms more. One graph had its plan after 0.3 s, and its second sweep after 2.2 s.

| Change | Reason |
|---|---|
| A lock waits for 24 cooldowns of its last sweep, and at most a second | That is about 150 ms for these graphs. The backlog of others no longer counts. |
| A new wait on a claimed lock requires another sweep | Only a suspended lock did so. Any other owed only a probe, which was postponed longest. |
| A plan has 2 urgent victims instead of 32, if its graph is dense and its loop has a burst | A quarter of all victims were urgent, and competed with the sweeps. |

| Longest cycle, s | Before | After |
|---|---|---|
| One cluster on 8 cores of a busy host, alternated; 23,000-26,000 other commits a second | 1.38, 1.17, 1.05 | 1.25, 0.98, 1.13 |
| The median cycle of those runs | 0.61, 0.41, 0.51 | 0.43, 0.27, 0.38 |
| Four clusters on 8 cores each, at once; 13,000-19,000 a second | 1.59, 1.74, 1.87, **2.03** | 1.30, 1.37, 1.46, 1.51 |
| The same in another sandbox, where a sweep is postponed only during congestion (kept) | | 1.25, 1.31, 1.33, 1.38, 1.40, 1.47, 1.51, **1.94** |
| The first two runs of a fresh sandbox, whose cores waited for their host | **5.5, 2.8** | **3.1,** 1.9 |

The three changes were not separated on real processes. In a simulation with a fifth of the CPU speed, the first two took the longest cycle from 3.1 to 2.8 s, and the third to 2.2 s.
The run of 1.94 s was not traced. The aim of 1.2 s is met only by two runs; what remains is CPU time, with a flat profile, for 34 messages and five fences per victim.

One large graph gains nothing. On 8 cores of the busy host, 10,000 on 1,000 took 1.1-1.2 s and 20,000 took 1.8-2.2 s, before and after. **60,000 may have become slower:**
4.6 and 5.0 s before, 5.1 s without the bound of a second, and 5.6 and 5.8 s with it.

| Dropped | Result with four clusters |
|---|---|
| A sweep repeats its requests in rounds, once no other is in flight | 1.33-1.39 s: within the noise |
| That, and a cooldown of twice the sweep's duration | 1.26-1.50 s |
| Postponing a sweep during any bulk resolution | The third row above, but one graph on an idle cluster took 58-74 ms in three runs of four, instead of 33-45 |
| Releases after the probes | Only simulated. A cycle lasts until its victim's release, so that shortens nothing. |

## Known limits

- Up to two cycles of a hub with at most 128 readers are broken by ordinary probes before its sweep starts, so it can cost three victims where one suffices.
- A sweep's shard need not be a member of the cycles that it plans. If it cannot reach one of their shards, those cycles wait for its claims to end.
