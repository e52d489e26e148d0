# Overload of shared cores

## Problem

Three nodes on two cores, with two 8 KB rows per transaction at five times their capacity, had 42-79% goodput, and two runs with elections that violated P3 and P9.
`RunSteps` on one core kept 30-66%. The runs below used the program of the [independent check](independent-overload-check.md), mostly on an 8-core virtual machine with
2-25% steal time. One core's speed varies by up to 1.7 times within a run there, so single figures rank little.

## Cause

Runtime traces of a run with late loops had no pause of the whole process above 45 ms, and almost no assists of the collector, which was the first guess.
The loop ran, or waited for the inbox's mutex, through chains of copies that took 50-70 ms each. They wrote to fresh pages, at about 30 µs per fault.
A node mapped 300 MB in ten seconds of overload, which took a third of its CPU time. Four things made its heap grow:

| Finding | Change |
|---|---|
| Admission windows reached 350-1,200 per node, although 32 gave the same goodput. Commits took 50-300 ms, while the loops' queues were mostly empty. | A mark for inflated latency |
| Every link window was at its maximum of 16 MiB. Unmarked bytes counted as demand, and a marker was due only after a quarter of the window. Markers were thus seconds apart, and their stale delay marked transactions for a link. | A marker after at most 64 KiB |
| Quotas ended after a second without a CPU mark, and the client then sent 10,000 calls at once. | They last while a backlog is served, for any resource. |
| The collector's headroom tripled 100-200 MB of buffers, although only 5-10 MB of the heap had pointers. | Headroom for at most four times the bytes with pointers |

## A mark for inflated latency

Threads that share cores run in turns, and each empties its queue in its turn. So no queue stands, and a filter that follows the lowest delay marks almost nothing.

| Option | Result with 8 KB rows, on a machine whose pages were already mapped |
|---|---|
| None | Admitted p99 of 490-1,360 ms |
| A fixed window of 32 per node, as a reference | 140 ms, at the same goodput |
| Mark while most starts meet over 3 ms of input delay | 340-470 ms. Only a fifth of them did: the time passes in the runtime's and the kernel's queues. |
| **Mark while threads wait for cores, and the mean time in the cluster exceeds its recent best** | 220 ms with a bound of 30 ms; 370-380 ms with 80 |
| **Also stop doubling at a quarter of that bound** | 270-320 ms |

Small transactions need their large batches. With the bound switched every 1.5 s in one run, two clusters on one core each committed these rates of 16 B rows:

| Bound, ms | None | 80 | 50 | 30 | 15 |
|---|---|---|---|---|---|
| Commits a second | 16,000; 14,000 | 14,600; 12,400 | 11,300; 10,700 | 10,600; 8,900 | 11,400; 8,300 |
| Mean time with a slot, ms | 221 | 100 | 73 | 56 | 31 |

`gollard` on 32 cores also lost a tenth at 80 ms. The harm grows with the bytes and the gain with the count, so the rule applies only from 1 MiB in flight per loop.
Steal time does not count as a lack of cores, since no window lowers it.

## The collector's headroom

Three alternated runs each, with a first version that gave bytes without pointers 30% of headroom:

| Headroom | Resident MiB | Admitted p99, ms | Goodput |
|---|---|---|---|
| 200% of all but the row cache | 642-684 | 371-833 | 85-123% |
| Less without pointers | 424-517 | 355-482 | 103-131% |

At 40%, that version cost `gollard` on 32 cores about 4%. The rule that was kept changes little where a tenth or more of the heap has pointers.
There it gave 91,000-100,000 commits a second against 85,000-95,000 without it, and the same CPU time with small rows.

## Late loops

No bound on work covers a page fault or a stolen core. The traces showed that other goroutines still ran, so one of them now repeats a late loop's heartbeats.

| Option | Verdict |
|---|---|
| A longer election timeout, or one that follows recent delays | It lengthens every failover, or misses the onset. |
| Count any packet from the leader's node | A restarted node, or one with a blocked loop, would keep its shards. |
| A new message that names the late loop | Followers would need the leader's loop and incarnation. |
| **Repeat the last heartbeats and responses** | Raft accepts duplicates, and their old send time extends no lease. |

The repetition ends after twice the election timeout, so a loop that is blocked for good fails over 1 s later than before. The gateway repeats its last placement
in the same way, or clients would move their transactions after 375 ms. In the simulator, loops that are 1 s late caused an election without this, and none with it.

## Quotas

A pipelined call now waits in the client too, and takes a new reserved ID when it is sent. Its transaction asks the stream for that ID only after a cancel or a failure, when it can no longer change.
A call with a lock timeout leaves the queue 100 ms before that timeout. Otherwise the oldest calls would use all quotas, and then expire on the node.

Each stream was allowed 100 ms of the whole loop's work, so 50 clients left 20,000 calls on each node. They now share it, and leave about 600.

A generator with one goroutine and a lock timeout per transaction saturates six cores at about 80,000 a second. Some calls then end as `UNAVAILABLE`, because
their answer waits in that process. Making the watchdog allow for its own scheduling delay, an unsent ping and a busy receiver did not remove those, and was not kept.

## Results

Goodput is relative to the best phase of the same run. No run of these builds had a violation, a `LOCK_LOST` or an election for a silent leader.

| Load | Before | After |
|---|---|---|
| 8 KB at five times, on the 8-core machine: goodput | 63-93% in four runs | 62-100% in seven; 66-81% in the last three |
| The same: admitted p99; longest cycle at the client, ms | 685-1,614; 850-1,958 | 296-746; 398-1,018 |
| `RunSteps` of 16 B on one core, at two and five times | 59-80% | 74-100% |
| First calls with a lock timeout of 500 ms, at five times | 37-48% | 67-86% |
| `measure-overload.sh`, `cpu-reads-8000B-500%` | 59-78% | 107-115% |
| Three rows of 1 MiB, 90% read-only | 46; 20%, with 18 P3 and 2 `LOCK_LOST`, before the last change below | 51-94% in three runs |
| Two rows of 100 KB through `AsyncTxn.CommitSteps` | 44; 62%, with one P3, at that time | 49-75% in three runs |

The first of the two `cpu-reads` runs failed its recovery check by a ninth second with one sample. On the machine whose pages were mapped, 8 KB had over 100% before and after,
so the remaining loss is probably the mapping of new pages. An intermediate build once avoided a node for the latency of its disk, which was tmpfs.

The latency rule first spared a class within its first window of 160 transactions, and ignored the values that it read. That left 480 MiB in flight with three rows of 1 MiB.
The bound in bytes replaced that exception, and also limits the unused part of a window. Counting the sum of read and written bytes cost `gollard` up to a tenth, so the larger counts.

With large reads, the runtime returns and maps again 10,000-35,000 pages a second at a constant heap size. Nothing was tried for that.

## The targets on one machine

`gollard` with 1 KB rows at 180,000 a second, with five nodes and four generators on 32 cores. The best goodput is 91,000-100,000. These builds applied the latency rule to rows of any size.

| Bound on the added latency | Commits a second | Short cycles: p50; p99, ms | Admitted transfers: p99, ms |
|---|---|---|---|
| None | 88,000-92,000 | 37; 131-137 | 445-457 |
| 80 ms | 78,000-84,000 | 28-30; 97-101 | 371-415 |
| 20 ms | 60,000 | 16; 54 | 172 |
| 8 ms | 63,000 | 10; 48 | 249 |
| Target | 85% | 20 | 100 |

So admitting less misses both targets even at two thirds of the goodput, as [the roofline](one-machine-overload.md#roofline) suggested.

With the rule that was kept, 180,000 a second gave 93,000-95,000 commits. Later builds, which also have other changes to the link and log windows, have 10 to 60 times the marks
for disks and links. They gave 84,000-87,000 against 88,000-91,000 in alternated runs, and the cause was not isolated.

At 450,000 a second the generators take 13 cores instead of 8, and are 2 s behind their schedule. The nodes get 14.7 cores instead of 19, which alone is 77%.
The generator's profile is flat: replies 36%, new attempts 15%, the collector 14%. With 16 cores for each side, the nodes committed 70,000 of 90,000, 67,000 of 160,000 and 57,000 of 400,000
a second. In the last case the generators were saturated, and the waiters, which commit after the ten measured seconds, had tripled.
