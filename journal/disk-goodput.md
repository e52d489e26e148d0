# Goodput on full disks

## Problem

Real processes kept 72-94% of their best goodput with large commits or few operations a second. There were two causes: windows that collapsed, and a best rate that no disk sustains.

## A queue of operations

On 300 IOPS a sync waits 20-50 ms for those of the event logs and for background pieces, whatever the window is. The baseline is the rare sync that meets none, so every sample was late.
Goodput with 16 KB rows swung between 140 and 700 commits a second. Each cell is one run.

| Rule | Simulated, 300 IOPS: capacity | Real, 300 IOPS | Simulated, 125 MiB/s and 64 KB rows: cycle p99 |
|---|---|---|---|
| Before | 392 | 311-406 | 8 ms |
| The baseline is the minimum of a moving average | 591 | 612-631 | 19 ms |
| The same with a tolerance of 1.25 instead of 2 | 429 | 348-439 | 12 ms |
| The first, only above 9 ms | 679 | 598-634 | 8 ms, but 56 senders on a disk that is limited in bytes kept their own queue of 18 ms |
| Also only if syncs of under 32 KiB are slow | 452 | 449-488 | 8 ms |
| No shrinking below 8 baselines and 2 MiB | 623 | 617-638 | 7 ms, but one of 56 senders got 8% of its share |
| The same only for a baseline of 2 ms or more, and up to 60 ms (kept) | 598 | 618-689 | 8 ms |

The cycle p99 on 300 IOPS pays for it: about 350 ms instead of 220 on real processes. A new load also starts slowly, once with 137 commits a second for 12 s. Probably a disk with small windows saves operations, which keeps its baseline under 2 ms.
Counting each kind of request at the receiver would need no thresholds, and was not tried.

## Deferred checkpoints

A value is written twice. Until checkpoints have caught up with a new load, the log has the disk alone, so a short closed loop measures up to twice the sustainable rate. A later phase then pays that back.
With 400 shards on 24 MiB/s, goodput fell from 7,000 to 1,100 commits a second. In a run of two minutes it settled at 3,700-4,500, in a closed loop and at 2 and 5 times alike.

| Change | Result |
|---|---|
| The first checkpoint of a replica comes at a random part of its interval. Before, replicas that started together deferred theirs for 12 s. | `simulate load search --seed 3006`: 82% to 91% |
| The weight of checkpoints grows linearly with their lag, or faster. Not kept. | 1 MiB rows: the first closed loops had 60-66 commits a second instead of 64-75, and the overloads 57-60. No gain for seed 3006. |
| Pending checkpoints get at least two bytes for each of the log (c16cdcc, reverted) | One hot shard kept 86; 97% at 2 and 5 times, where an independent run of an earlier commit had 92; 70%. But see below. |

That weight lowered the sustained rate. With 400 shards on 24 MiB/s and 1,000 IOPS, seconds 30 to 80 of a closed loop had 3,475-3,609 commits a second with it, and 3,739-4,522 without, in one run of each on each of two machines.
Probably a backlog lets checkpoints share an ingestion and its syncs. A better ratio is not worth a lower rate.

It did not remove the burst either. With 2% of 1 MiB rows on 48 MiB/s, a closed loop had 1,007 commits a second for 4 s, and the overloads 570-590, which is all that the disk can write.
Probably a checkpoint's dozen syncs each wait for a large log batch, during which no piece earns its share. Carrying that share over was not tried.

## Results

The final build, at 2 and 5 times the rate of the best closed loop before them, with emulated disks. No run had a violation or an election. Steal time was at most 10%.

| Load | Runs | Goodput |
|---|---|---|
| 1 MiB on 125 MiB/s | 3 | 89-95% |
| 3 MiB on 125 MiB/s | 3 | **73-86%:** 16-18 commits a second, where the disk allows 20. System time doubles in those phases, probably because the emulated disk is memory that faults too. |
| 16 KB on 300 IOPS, after a warm-up of 12 s | 1 | 100; 106% |
| The same against a closed loop of 4 s | 1 | **75; 76%,** at the same 620 commits a second |
| 2 KB on 400 shards, 24 MiB/s and 1,000 IOPS | 1 | 85; **52%.** The second phase has 93% of a closed loop that follows it. |
| Simulated cases from seed 5001 that are limited by disks | 77 | One fails, with **84%:** seed 5091 reaches the log's limit before most replicas checkpoint. |

## The sync interval

On a disk with time slices, the interval falls by 8 ms in 20 s. A faster fall would mean more stalls under a steady load. So it is now eight times faster only while the bytes of log and reads are under half of those at the last stall.
Only a unit test shows the gain. Three nodes that shared one real capped disk had the same latency before and after an overload without it, because they needed the interval at a quarter of the load too.
