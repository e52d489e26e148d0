# Overload on one machine

## Problem

Five nodes and the generator share 32 cores and one disk. With 1 KB rows at 120,000 transactions a second, one run of six had violated P3, and two had elections.
The targets at twice the capacity were a short-cycle p99 of 20 ms, and 100 ms for admitted transactions. **Both are missed,** at 112-125 and 664-744 ms.
[past-measurements.md](past-measurements.md#overload-on-one-machine) has the final runs.

The runs below used an otherwise idle virtual machine, whose host took 0 to 18 of its cores. Only those with under one core of steal time rank designs.
Goodput is the mean over 8 to 12 s from an empty store. Four `bench --part` processes offered the overloads.

## The generator was a limit

At 120,000 a second it ran 2 to 4 s behind its schedule beside idle cores. Each of its loops got 16,000 transactions a second, and a transaction with documents takes about 70 µs.
The dispatcher now counts bytes. The lag's p99 is then 0.15-0.25 s at 100,000 a second, but still 1.5-3.2 s at 120,000, so one process has a further limit, which was not found.
A wrong guess was the single loop for barriers: only 1.5% of `gollard` has one.

## Profile

At twice the capacity, 4 or 5 of the 32 cores are idle, and the 20 event loops are 81-90% busy. The generator takes 68 µs for each offered transaction, and 48 at five times the capacity.
The disk writes 700 MB a second. A log sync takes 3.5 ms on average, against 0.7-1.6 ms at half the capacity.

| Offered a second | p99 of detect; decide; release, ms | Server CPU per commit, µs |
|---|---|---|
| 45,000 | 3-5; 5-11; 2-4 | 401-410 |
| 90,000 | 35; 37; 21 | 239 |
| 180,000 | 53-63; 71-77; 33-36 | 208-216 |
| 450,000 | 79-98; 106-108; 42-48 | 235-239 |

A CPU profile of three overloaded nodes on three cores is flat: system calls 14%, compression 7%, copies 7%, allocation 7%, prefetches 6%. Checkpoints, with their part of those, take 9%.
The same three nodes had a cycle p99 of 100 ms on tmpfs, so the delay needs no slow disk.

## Roofline

A fenced cycle of two takes over eight hops and two syncs in sequence. Two mean syncs are 7 ms. A hop waits for a core at its socket and at its loop,
and then for the loop's current slice. Its lock requests and releases also wait in a message queue that admission holds near 10 ms, since it marks only above that.
So even the median is 21-28 ms, and the p99 meets several such queues. It is under 20 ms at half the capacity, and already 67 ms at 90,000 a second, where little is delayed.
To meet the target by admitting less would thus probably cost more than the 15% of goodput that may be lost.

An admitted transfer makes three more calls, each through those queues and the generator's. Its commit alone has a median of 79 ms.

## Designs tried

Commit 2330a41 has the code of the first three, as a patch. None is kept.

| Design | With | Without | Verdict |
|---|---|---|---|
| Collect early while the heap outgrows its mapped pages | At 120,000: 75,000/s, with 1.8 cores of steal time | 100,000/s, with none | No gain shown, for 100 lines |
| `GOMAXPROCS` 10 instead of 6 | At 200,000: 80,000-82,000/s. At 450,000-500,000: 74,000-83,000/s, cycle p99 117-137 ms | 77,000-83,000/s; 71,000-80,000/s, 153-178 ms | A gain at most in extreme overload. Small rows took 166-167 µs instead of 161-164, and had a cycle p99 of 14-15 ms instead of 12 |
| Calls get a quarter of the weight of messages, and urgent messages that could not overtake try again | At 200,000: cycle p99 110-135 ms | With only the retries 117-134 ms; with neither, at 180,000, 112-125 ms | No gain |
| Marks from 3 ms of queue instead of 10 | At 240,000 from one generator: p50 21 ms; admitted p99 808 ms | 23 ms; 674 ms | No gain; one run each |
| Nodes and generators on 16 cores each | At 120,000 and 300,000: 79,000 and 72,000/s; cycle p99 115 and 131 ms | | The generator's CPU time does not explain the cycles. |

## Runs that failed

All three were on intermediate builds with the first three designs. Their causes were not found.

- With 18 cores of steal time, a run at 120,000 had 198 elections, 4,094 `LOCK_LOST` and 4,335 cycles beyond 2 s. Runs with 12 to 16 cores of it passed `verify`.
- One generator that offered 500,000 a second fell 60 s behind. 18 cycles took up to 2.5 s, a minute into the run.
- The next run at that rate had 80 elections, which is one node's share, and a cycle of 1.1 s when it canceled 2 million calls at once. Nine later runs at 450,000 to 550,000 had neither.

## Steal time

With 6 to 14 cores of it, 1 KB rows fell to 15,000-32,000 commits a second beside 9 idle cores, while small rows kept 100,000. Nearly all marks were for the disk,
and a sync carried about the 128 KiB below which its delay shrinks no window. So the log windows probably took the wait for a core as a queue at the disk. Nothing was changed for that.
A wrong guess was that first touches of memory cause the steal time: it came back after 64 GB had been touched.

## Beside bulk work

With 10 million rows of 1 KB, `gollard` at 45,000 a second kept only 64% beside 64 writers of 256 KiB rows. Those got 65 MB a second, and `gollard` about 53.
Credit queues give each class equal bytes, and `gollard`'s transfers ask for more than that. Only weights for classes would keep its 95%, and they were not built.
The cycle p99 alone drifted from 14 to 43 ms over the cases, so the 50-52 ms beside backups and listings are between 1.2 and 3.7 times it.

## The cost of flow control

With small rows at peak, a commit takes 161 and 164 µs, against 156 for e513714 in one run between them: 3 to 5% more, for all changes since. The target is 3%.
In a profile of three nodes at 12,000 a second, the functions of admission, credits, quotas and the disk policy have 1.4% themselves, and those of the loop scheduler 2.5%.
The scheduler replaced queues that had a cost too. Nothing was tried for the rest.
