# Nested jumps for long cycles

## Problem

At 54e7d06, `chaos --nodes 5 --shards 400 --seed 24 --workload rings --rate 3000 --overlap` left ten rings unbroken for up to 2.7 s on
8 cores. The failure did not recur on a quiet machine, but did on half the cores.

A CPU profile was flat, with 8% in the detector. A counter in the probe showed the cause: a ring of n members took about 0.4 n
sequential steps, and n/8 more to trace. After a fault, up to 26,000 waits begin within a second, and a step then takes 2-5 ms.
The [first jumps](resolution.md#jumps-for-long-cycles-91ed5fa) covered 8 members each and were used once, so a probe that closely
followed another found none. The flag that marked a trailing probe had also never been encoded.

## Design

A probe stops where a stronger one began. So the paths of stopped probes nest, like the subtrees of a Cartesian tree of the ranks.
Each stopped probe now traces its whole path, and leaves it near its origin as a jump that any number of probes may take. The trailing
probe, which keeps the ranks in order, takes the inner jumps. A jump is only a claim: pins still check every edge, so safety and `spec/` are unchanged.

Sequential hops from the closing wait to the victim's report, for 1,000 members in `deadlocktest`; medians of 8 seeds. An edge through
a coordinator counts as two hops. Each row adds to the last one that was kept.

| Waits arrive in random order, | at once | within 20 hops | within 200 | one per 8 hops |
|---|---|---|---|---|
| Jumps of 8, used once | 517 | 548 | 495 | 489 |
| **Whole paths of 8 or more** | 163 | 129 | 167 | 328 |
| Of 5 or more; up to 6% more messages | 152 | 127 | 177 | 328 |
| Of 16 or more | 207 | 164 | 197 | 360 |
| Also a jump when the hop count equals a power of two, from 16 | 157 | 128 | 181 | 220 |
| **Also one when it reaches or passes such a power** | 143 | 120 | 162 | 160 |

8,000 members at once take 303 hops instead of 3,421. The last row is needed because a probe that reaches a chain's head never stops at a lock.

**A chain that grew strictly at one end gains nothing:** no earlier probe has crossed it, and it takes 2,128 hops as before. Building jumps
for such chains in advance would add messages to every `gollard` wait, which has no room below its target of 2.

## What review found

The first version (bbbd41e) passed the simulator and every test. An independent review then replaced many members of a probed chain before
closing it, and got lifetimes of 2.7 and 3.7 s, with 1 GB of messages. Jumps that survive their use also survive being wrong.

| Defect | Fix (b02381d) |
|---|---|
| Where the real path was longer than its jump, the trailing probe launched a new one, which did the same at every other stale jump | That launch takes no jumps, and deletes those that it meets |
| A shard that refused a pin did not retry, so an origin there waited for its timeout. This gap was old. | It retries |
| After each victim, the next probe went edge by edge, which doubled the time for overlapping cycles | The unpin deletes only the jumps that contain the victim |
| After a failed candidate, one probe had to clear the whole ring | Each member that has a jump deletes it and launches a probe, so they are rebuilt in parallel |

| Median simulated lifetime, ms | Jumps of 8 | First two fixes | Three | All four |
|---|---|---|---|---|
| 1,000 members, 20 replaced | 120 | 370 | 370 | 89 |
| 100 replaced | 125 | 345 | 345 | 125 |
| 100 replaced by two each | 158 | 370 | 370 | **345** |
| 300 rows, 15 of them with two holders | 345 | 716 | 345 | 345 |

The third row remains twice as slow as before, and still below the 532 ms of a chain that grew at one end.

## Results

Three alternated runs of aef810d and b02381d on 32 cores. Each cell has the range of the medians, and the maximum.

| Lifetime, ms | Before | After |
|---|---|---|
| At peak, 300 members | 61-80; 167 | 27-36; 98 |
| 1,000 | 139-195; 264 | 46-61; 117 |
| 2,000 | 286-356; 425 | 78-91; 136 |
| Idle, 1,000 | 107-114; 124 | 38-43; 48 |
| 8,000 | 1,144-1,260; 1,440 | 173-220; 234 |

CPU per commit is unchanged. Chains built in random order or all at once take up to 5% more messages, and 1.2 to 1.9 times the bytes.

The failing command, one run per cell; the median and the maximum for unaffected rings of 500 or more, in ms:

| Cores; minutes | Before | After |
|---|---|---|
| 8; 10 | The failure: maximum 2,680, **10 violations** | 74; 581 |
| 8; 4 | 237; 1,126 | |
| 4; 4 | 758; 2,185, **10 violations** | 266; 1,345 |
| 3; 4 | 1,296; 3,236, **36 violations** | 404; 2,365, **3 violations** |

Five nodes and their generator saturate three cores after a fault, which P3's capacity assumption excludes. On four cores the slowest probes
now take about 90 steps of 14 ms, so the limit is the burst's total of ten messages a wait. Deferring the trailing probes would shorten that burst,
but would add the delay to every cycle that leaves a stale jump. It was not built.

Wrong guess: the late rings came from a regression or a busy host. The host only exposed a margin that had always been below 2x.
