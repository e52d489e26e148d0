# A saturated disk is not a slow disk

## Problem

Overloads moved leaders. On seven capped machines three healthy nodes were avoided for `disk-latency`, and so was one in half of the runs with commits of 1-3 MiB.
The score already had two discounts for a node's own load: an eighth during storage debt, and a half if its log would saturate its peers' disks. Neither knew of reads, and the first also hid a really slow disk under load.

## Options

| Option | Result |
|---|---|
| Subtract the time that the node's bytes and operations explain | Reasoned only. Flow control gives a slow disk the throughput of its peers, and a disk with a latency of 100 ms carries 40 MB/s in large batches. Reads that hit the page cache would count too. No passive figure separates the cases. |
| Pause the node's own requests, and take the fastest of three small syncs | Kept. In the simulator, a node whose reads use each time slice of 300 IOPS was avoided with 2 of 4 seeds before, and with none now. |
| Keep the loaded benchmark for the bandwidth | On that disk a step takes 0 or 100 ms at random, and the node was avoided for `disk-bandwidth` instead. |
| Run that benchmark during a pause | Reasoned only. 512 KiB fit in one slice of an 8 MiB/s disk, which would never be found. |
| Write up to 4 MiB or for 150 ms during a pause, and take the lower of that and the benchmark | The benchmark was sometimes lucky, so a sliced disk of 8 MiB/s took 6 s to lose its leaders. |
| Use only that result, against the same measurement of the peers | Kept. The benchmark and long syncs only trigger it. Both discounts are deleted. |

The pause costs a disk that serves in order almost nothing for the latency, because the paused requests would have waited for the same queue.

| Simulated disk of 8 MiB/s, six seeds | Avoided after, before | With the probe, before it could end early |
|---|---|---|
| Even rate | 1.0-1.35 s | 1.65-1.8 s |
| Time slices | 1.1-1.85 s; twice not within 3 s | 1.95-2.9 s |

On real processes, writes of 450 ms, a frozen disk and a full disk still pass `chaos`; the last two were avoided after 0.85 s.

## What went wrong

- **A sync that is pending for a second was taken for a full disk,** on which a scratch file still works. With 1 MiB rows the Raft log's own batches took that long, while the probe showed 30 µs.
  Three of seven runs still avoided a node, two of them for this reason. Only the event log counts now.
- **The probe delayed cycles on equally slow disks,** by two runs of 150 ms: a simulated p99 of 256 ms instead of 40. It now ends once a step takes twice as long as the one before.
  The sum of those few steps included the capacity that an idle volume saves, and a disk of 16 MiB/s was avoided only after 6 and 10 s. The last step alone counts now, and three runs took 1.6-1.7 s.
- **A test of round trips failed after the probe messages grew by two bytes.** It fails for 1 or 2 of 24 seeds on either side: one noisy reference held the score at 90% for 0.6 s, which erased most of its sum. Such a tick now undoes less.

## Commits of 1 to 3 MiB

An independent run had "16 elections" and 8 violations of P9. Its logs were not kept. Three repetitions had exactly 16, all with the cause `handover`: eight leaders left an avoided node and returned.
No repetition violated P9, so that cause is inferred and not shown.

The nodes were late because of page faults. These virtual machines supply fresh memory at about 200 MB/s, and a node's heap grew by 1.7 GB in steps of up to 470 MB in 2 s. Meanwhile each allocation is a fresh page.
A node allocated 580 MB/s for 60 MB/s of values, because six buffers were dropped whenever they exceeded a fixed size. Those of the Raft log were dropped above 8 MiB, so a slow batch made the next one slower.
A shared pool halved that rate, to 295 MB/s. What remains are copies that outlive a call: rows, Raft entries and queued commits.

| Three nodes on 8 cores, emulated disks of 125 MiB/s | Runs | Avoided a node | Cycle p99 at 2 and 5 times capacity | Largest node |
|---|---|---|---|---|
| 1 MiB, with the probe | 7 | 3 | 95-1,417 ms | 1.9 GiB |
| With the pool, and only the event log's stalls | 3 | 0 | 54-462 ms | 1.8 GiB |
| With all changes of [disk-goodput.md](disk-goodput.md), also the reverted one, and others of that day | 4 | 0 | 56-184 ms | 1.0 GiB |
| The same with 3 MiB | 4 | 0 | 70-240 ms | 1.1 GiB |
| The final build, 1 and 3 MiB | 6 | 0 | 60-136 ms | 1.3 GiB |

Steal time was 0-21% in the first two rows, and 0-15% in the others. One of three runs with 3 MiB between those builds had 40%: all nodes were avoided in turn, for round trips and flapping, and **one cycle violated P3.**
