# Cycle lifetime at peak

## Problem

Against the release 300e835, af15fc5 had slower cycles: p50 2.37 ms against 1.86, p99 11.0 against 7.5, and 1.3 against 0.87 for an idle
cycle of two. The goals were parity, and then a p99 of 4 ms without fences and 8 ms with them.

## Method

Whole runs could not rank options. The host took up to 13 of the 32 cores, and the release's p99 followed that from 5 to 212 ms. Three things worked:

- The event logs, split into phases per cycle, and joined with the times of all processes' collections.
- An execution trace with CPU samples, filtered to the intervals in which a loop ran for over 2 ms.
- Switches that follow a hash of the wall clock's 250 ms window. One run then compares seven options under the same noise.

The code is a patch in commit 5c48db8, against cdcd732. Times below are p50 / p90 / p99 in ms.

## Causes and changes

**A Raft round for each shard's first two victims** (74a8eb8). A shard listed its [witnesses](surviving-transactions.md#the-intent) only after its own first intent. With 400 shards that was 6-11%
of the cycles of a peak run, and most of an idle one's. Now any intent renews the lists of its whole loop. More listed shards would have cost survival after a
crash of all replicas, so an unlisted leader now refuses only the transactions that waited on its shard. Its gain was not timed alone.

**Page faults of 9 ms** (33b6be5, e8cadbd). In 4 s, one node's loops stalled about 55 times for 7-13 ms, 3% of their time, nearly always in the first write to new heap memory.
The heap has huge pages, and the host presumably backs each with 512 small ones. A goroutine now writes first.

| Who takes the fault | Time-weighted p99 and p99.9 of a loop's flush | Lifetime | Runs |
|---|---|---|---|
| The loops | 9.7-10.1 and 14-16 | 2.1-2.3 / 4.9-6.2 / 15.7-17.7 | 3, on an older commit |
| `MADV_POPULATE_WRITE`, 48 MiB ahead | 3.8 and 20 | 2.5 / 5.4 / 14.0 | 1, likewise |
| The same, up to the collector's goal | 1.4-2.2 and 9-20 | 1.6-2.1 / 3.2-4.3 / 7.9-12.4 | 3 |
| **An atomic addition of zero** | 1.2 and 4.0 | 1.6 / 2.9 / 6.7 | 1 |

The system call holds the address space's lock, and one trace showed all four loops stopped for 15 ms. A host whose memory is already backed gains little.

**Hops waited in the inbox** (1ba8e1b). Urgent frames left at once, but then queued behind the receiver's other input, as did completed syncs. Loops are 75-90% busy,
so any stall left a backlog: with six cores stolen, a hop waited 0.4 / 2.5 / 8.9 there. Each urgent message is now queued twice, and its copy overtakes if the engine allows that.
Moving it to a second queue would not do: a probe must stay behind its lock request, and an append behind the previous one.

**Fences waited for batches** (1ba8e1b). Their Raft messages are now urgent, and interrupt the log's pacer. That raises the syncs from 630 to 850 a second on each node.

Each switch alone, in one run of 40 s without fences, and for the fenced victims of one of 28 s. Other jobs disturbed both, and nearly overloaded the second:

| Switch | Unfenced: off | On | Fenced: off | On | Kept |
|---|---|---|---|---|---|
| Overtaking | 3.2 / 7.0 / 21.8 | **2.6 / 5.4 / 11.4** | 14.7 / 43 / 82 | **11.0 / 27 / 62** | Yes |
| Expedited fences; without fences this shows the noise | 2.9 / 6.3 / 19.8 | 2.9 / 6.1 / 14.9 | 13.8 / 41 / 82 | 12.5 / 35 / 74 | Yes |
| 32 urgent writes an iteration, not 8 | 3.0 / 6.5 / 17.9 | 2.8 / 5.9 / 16.8 | 13.0 / 35 / 77 | 13.2 / 39 / 78 | Yes |
| Both logs preallocate in steps of 128 KiB | 2.9 / 6.1 / 19.9 | 2.9 / 6.3 / 14.9 | 12.3 / 34 / 73 | 14.1 / 40 / 80 | No |
| Raft log syncs 3 ms apart, not 2 | 2.9 / 5.9 / 14.3 | 2.9 / 6.4 / 19.4 | 13.5 / 37 / 77 | 12.5 / 37 / 78 | No |
| `GOMAXPROCS` 8, not 6 | 2.8 / 6.0 / 16.3 | 3.0 / 6.4 / 18.7 | 14.1 / 41 / 79 | 11.8 / 32 / 74 | No |
| A busy loop yields every 300 µs | 2.9 / 6.3 / 19.3 | 2.9 / 6.0 / 14.9 | 12.7 / 30 / 64 | 13.6 / 45 / 88 | No |

**Bytes** (53e390f). Hints and evidence had raised the detector's bytes per wait from 120 to 200. Ages and neighboring IDs are now coded as differences.

## First result

a55846b against 300e835, five alternated pairs on an otherwise idle machine; `verify` passed on all.
Medians of lifetime, CPU and messages are within 5%. Those of commit p99 (+12%), detector bytes (+38%) and memory (+22%) are not. Part of that memory is the prefaulted lead.

The medians flatter this commit. In the runs with under 3 s of steal:

| | Runs | p50 | p99 | Decide p50 | Commit p99 | Generator, µs per transaction |
|---|---|---|---|---|---|---|
| 300e835 | 2 | 1.51, 1.62 | 5.1, 7.5 | 0.72, 0.77 | 10.6, 13.5 | 41-42 |
| a55846b | 3 | 1.77-1.82 | 6.8-7.2 | 0.88-0.91 | 14.5-15.1 | 47-49 |

So a quiet host still shows a gap at the median, and a disturbed one a smaller p99: 10.5 against 11.1 and 18.5, at 18-20 s of steal.
The generator took 41.5 µs at 74a8eb8, so its extra 0.8 cores are recent.

| Idle, p50 in ms, three alternated runs | 300e835 | a55846b |
|---|---|---|
| 2 members | 0.81-0.85 | 0.99-1.03 |
| 300 | 20.2-23.6 | 21.5-23.2 |
| 1,000 | 37.4-39.9 | 45.4-47.7 |
| 2, fenced, behind a proxy that adds 4.6 ms; e8cadbd on a busy machine | 28.8-29.6 | 22.5-23.6 |

The idle cycle of two differs only in detection, 0.37 against 0.23. An untested guess is that a hint's direct probe must first discover its route on a new cluster.
The 1,000-ring's loss is unexplained. The fenced cycle takes 3.6 round trips as its two release hops measure them, but 4.9 times the nominal delay.
Chains of 300 in random order cost 6.4 messages and 662 bytes per wait, against 6.2 and 765, in one run.

## Second round: commit latency

Most of the generator's extra time came from exempting contended rows' holders from write pacing: 55 µs against 50-51, in two alternated pairs. A busy connection now paces them too.
More switches (patch in 2026ab4, against 64cfaf9), each as the change in one to four runs of 55-60 s. Changes below about 4% at p50 and 12% at p99 are noise.

| Switch | Cycle p50, % | Commit p50, % | Commit p99, % | Kept |
|---|---|---|---|---|
| Contended holders are paced | -1 to -5 | -2 to +3 | -12 to +9 | Yes |
| The shared flush is overdue after 1 ms, not 0.6 | -7 to 0 | +3 to +8 | -18 to +2 | Yes |
| After 0.3 ms | +11 | +9 | +3 | No |
| Raft log syncs 2.6 ms apart, not 2 | -3 to -6 | +3 to +6 | -12 to +5 | No |
| 1.5 ms apart | +12 | +7 | 0 | No |
| Client writes paced at 1 ms | -8 to +2 | -4 to +5 | -3 to -14 | No |
| Followers apply each entry at once | -1 to +3 | 0 to +3 | +7 to +16 | No |
| Event log writes off their grid | +2 to +7 | -1 to +4 | -8 to +16 | No |
| No extra rounds in a short iteration | 0 | -3 | 0 | No |
| The intent starts at a hint's prediction | -3 to +2 | | | No |
| The decision ignores the intent, which is unsafe | -11 | | | No |

The two rows that shorten an interval ran only on a busy machine, and might gain on a quiet one. A prefault lead of 250 ms instead of 800 returned 0.3 GiB. Without any
prefaulting, one run still had 0.35 GiB more than the release; that part is unexplained.

Four alternated pairs then ran on a quiet host. Seven earlier pairs were discarded, because the host took up to 10 cores.
Lifetime and CPU have medians within 5%. In the runs with about 1 s of steal, p50 is still 1.61-1.65 against 1.45-1.51, which matches the intent's cost.
**Commit latency is not at parity:** p50 5.0 against 4.4, and p99 14.6 against 11.9. The changes since the previous release added 0.3 ms to that p50. No switch explains the rest, so the next step is to bisect on a quiet host.

## Third round: whole runs

Three runs of each setting on a quiet host, as changes of constants at ccdb100. From the third row on, the shared flush is overdue after 0.6 ms.

| Setting | Commit p50 | Commit p99 | CPU, µs |
|---|---|---|---|
| 300e835 | 4.2, 4.2, 4.9 | 11.0, 11.4, 21.8 | 153-158 |
| Unchanged | 4.7-5.3 | 12.5-15.3 | 151-155 |
| No early release | 4.5-5.1 | 12.0-16.4 | 155-157 |
| Three times the ballast | 4.6 | 12.5-13.3 | 155-156 |
| Lazy proposals off their grid | 4.5-4.7 | 12.3-13.6 | 155-156 |
| A sync counts twice from 128 KiB, not 16 | 4.0-4.4 | 12.5-15.8 | 156-158 |
| Five loops | 4.5-4.6 | 12.3-14.4 | 163 |
| Three loops | 4.7-4.9 | 14.9-15.9 | 151-152 |

More syncs restore the median, but nothing restores the p99. Two combinations, in six runs each on a disturbed host, had slower cycles and commits than
300e835 at similar steal. None was kept. Six alternated pairs at 0e84fe9, none discarded, gave [the published table](../docs/performance.md#peak): commit p99 is 21% above the release's.

## Distance to the roofline

The mean unfenced cycle has about 7 hops and one sync: 0.6 ms at the idle machine's 29 µs and 0.4 ms. The best instrumented run had a p99 of 6.7:

| | p50 / p90 / p99 |
|---|---|
| A hop, from the sender's clock reading to the receiver's inbox | 0.13 / 0.33 / 1.07 |
| A hop, in that inbox | 0.03 / 0.13 / 0.69 |
| An event log sync, from request to callback | 0.63 / 1.35 / 3.05 |
| Its system call | 0.47 / 1.01 / 2.21 |
| Cycles during no collection, 93% | 1.5 / 2.7 / 4.9 |
| During a node's collection, 6% | 2.5 / 6.4 / 15.8 |
| During the generator's, 1% | 3.5 / 7.9 / 10.5 |

**Both targets are missed,** at 6.2 and 11.3 ms; the second includes the unfenced half of its run. A cycle waits for the slowest of about three syncs, on one virtual disk
that makes 5,000 a second for five nodes. That alone nearly uses up 4 ms. What remains:

| Option | Estimated gain | Why not |
|---|---|---|
| Decide once the evidence is in the replicas' memory | About 2 ms of p99 | A power loss could then leave a released victim without evidence (P2). |
| Collections during under 1% of the time | 6.7 to about 5 | It needs five times the heap, or pools for transactions and locks. |
| Event log preallocation off the stream's goroutine | Small: it blocks a stream for 0.4% of the time | A sync of the same file would still wait for it. |
| The coordinator's 250 ms check in slices | Small: it blocks a loop for 1-2 ms | Its timeouts count checks, and a sliced scan could visit a transaction twice. |

## Wrong guesses

- *The generator's collections set the p99.* They occupy all cores for 60-100 ms, but touch only 1% of the cycles. The nodes' own touch 4-8%.
- *Goroutines that a busy loop wakes starve during a collection.* A trace shows that they do, for 7 ms at p99, but yielding gained nothing.
- *An idle-class generator would show the servers' own tail.* It fell behind its schedule, and commits took 29 ms.
