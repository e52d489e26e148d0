# Fragments of large messages

## Problem

A value that exceeded its window was sent whole. With 1 MiB rows and 20 event loops, each loop had one in flight toward the limiting link, and every hop
of a probe or a pin waited behind them. Cycles took over a second, and two of 24 simulated link cases violated P3.
Three more ended in a replica copy: a follower that needed over 100 ms for one entry counted as stalled, and its shard went on without it.

## Options

Each figure is one seed of `simulate load search`, with 1 MiB rows on a full link.

| Design | Reads (seeds 1152, 1251): cycle p99 | Writes (seeds 73, 87, 1142, 1278, 1400, 1651) |
|---|---|---|
| Whole values | 1,176 and 1,420 ms; both violate P3 while the capacity is measured | Three have replica copies; cycle p99 157-1,468 ms |
| Fragments of 4-16 KiB; a loop sends only one new entry at a time, since a fence would wait for it | 100 and 129 ms | All six have replica copies, and two violate P3 |
| Fragments; a fence sends the rest of its shard's entries at once; a follower that receives fragments is not stalled (chosen) | 127 ms (1251) | All pass; cycle p99 132-446 ms |

A fence also waits for an entry above 2 MiB to be applied, before it is even appended. So the pacing ends when the fence is proposed, and not when it is sent.
Under many cycles the entries thus travel whole, as before.

The cost is that a small commit waits for the paced entry before it in its shard. In those six cases the bystanders' p99 went from 0.3-2.6 s to 0.6-6.4 s.
With reads it fell from about 2 s to 0.2 s.

## Fragment size

On real processes that shared four cores, run-queue delays shrank the link windows, and 1 MiB rows were cut into 4 KiB fragments with a marker each.
A fragment now takes at least 0.5 ms at the best rate that its link has shown. `disks-writes-1048576B-200%` of `measure-overload.sh` is limited by those cores. One run each:

| Design | Goodput | Server CPU per transaction of the flood |
|---|---|---|
| Whole values | 75% | 104 ms |
| A quarter of the window, 4-16 KiB | 68% | 114 ms |
| At least 2 ms, up to 256 KiB | 94% | 87 ms |

With 2 ms, one simulated read load had a cycle p99 of 4.3 s, and with 0.5 ms (chosen) 1.5 s; other seeds had about 0.1 s. The queue of the onset probably outlasted
a drain, and became the baseline. A link's baseline now at most doubles per period while its window is above 1 KiB. With 4 KiB, that seed gave 1.1 s.
