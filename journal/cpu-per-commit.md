# CPU per commit

## Problem

The targets are 320 µs at 5,000 txn/s, 110 µs at 120,000 (peak), and 75 µs at peak with pipelined calls. **All three are missed.**
`gollard` with `mix=planted`, five nodes, 400 shards; af15fc5 against 329de1d, alternating. The latter also has other changes.

| | CPU per commit, µs: before | After | Cycle p50, ms: before | After | Commit p50, ms: before | After |
|---|---|---|---|---|---|---|
| Peak, two runs of 12 s | 174, 185 | 165, 166 | 4.3, 10.8 | 3.3, 3.6 | 7.7, 13.4 | 7.8, 8.6 |
| 5,000/s, one run of 7 s | 2,114 | 1,859 | 1.95 | 1.31 | 2.16 | 2.08 |

This 32-core virtual machine was slower than the one that gave 160 and 1,420 µs, and its speed drifted by 20% within minutes.
Most options were therefore switched at run time, in 4 to 32 alternating windows of 0.3 to 1.4 s each. Differences below 3% are noise.
A final comparison on a second machine gave 147-173 µs before and 135-149 after at peak, and 132-147 pipelined. Its host took one to five
cores, which enlarges batches, so those runs rank nothing.
The code of the options that were not kept is in the patches of commit 9ee7f5b.

## Profile and roofline

`perf record` on all nodes for a whole run, at ddbb6d1, in µs per commit. The machine has no hardware counters.

| | 5,000/s | Peak | Peak, pipelined |
|---|---|---|---|
| Go scheduler, and its kernel wake-ups | 793 | 17 | 15 |
| Socket system calls | 378 | 16 | 14 |
| File system calls | 201 | 9 | 10 |
| Event loops and links | 179 | 14 | 14 |
| gRPC and the gateway | 80 | 7 | 6 |
| Raft and its log | 139 | 23 | 22 |
| Shards: locks, commits, applies, detector | 114 | 32 | 30 |
| Coordinators | 60 | 15 | 21 |
| Rows | 16 | 6 | 6 |
| Allocation, page faults and collection | 40 | 14 | 15 |
| All, with the unclassified rest | 2,008 | 153 | 152 |

- **At 5,000/s,** a commit sends about 12 packets and causes one sync, and nothing is there to batch them with. Those system calls alone
  take 580 µs, so the target is below the roofline of any design that sends at once. We are at 3.2 times that roofline.
- **At peak,** system calls take 25 µs, and Raft, rows and gRPC take 30 in microbenchmarks. We are at 3 times that sum. The profile is flat:
  no function of ours has 2%. A dependent load took 120 ns in an array of 4 MiB and 200 ns in 256 MiB, and each shard is visited only every
  millisecond or so. By the profile, even a single `PREFETCHT0` takes about 190 ns, which suggests misses in nested page tables.
- **Pipelining saves nothing here.** It removes client calls, which are 5% of the cost. The shards do the same work, and the coordinator does more.

## Kept

| Change | Gain by itself |
|---|---|
| Flat hash maps; short keys inside their lock | None in the maps' share of the profile (13%), but their slots can be prefetched, which made it 9% |
| Prefetch of a shard's objects when its message arrives | 6% at peak; mean commit latency 15.6 to 12.1 ms on a busy machine |
| With that of hash slots, rows and transactions | 9% at peak for all prefetching |
| The loop decodes small calls | Decoding fell from 3.6% of the profile to 1.4-1.8% |
| Followers apply 32 entries at a time, or at a heartbeat | Applies fell from 10.2% to 6.9%, with the row prefetch. Alone, it was within the noise of the total. |
| Raw socket calls | 1% at peak; 3-4% at 5,000/s |
| Lazy proposals on a 10 ms grid | 1% at 5,000/s: 4% fewer iterations and 3% fewer packets |
| Event log writes on one grid, without a wake-up to set the timer | None measurable; kept because it is shorter |
| A loop resets its timer only for a new deadline | Not measured alone; the function had 1-2% |

Savings at peak partly turn into smaller batches: iterations per commit rose from 0.2 to 0.7 as the loops left saturation.

## Not kept

| At peak | CPU | Cost |
|---|---|---|
| `GOMAXPROCS` 4, which a scaler chose (ddbb6d1) | -6% | Cycles above 10 ms: 5.4% against 2.7%; without the handoff, 17% against 4% |
| `GOMAXPROCS` 3 | -17% | Mean cycle 5.6 ms against 4.9 |
| Each node on four cores of its own | -15% | Caps throughput |
| Loops that keep their processor and sleep on a futex; also pinned to a core | -2%; -6% | 45% more context switches |
| One iteration per 0.5 or 1 ms, except for urgent messages | -2% | Commits take 0.7 or 1.2 ms longer |
| The program's text on huge pages | 0% | |
| Profile-guided optimization, two alternating runs | 162, 168 µs against 166, 167 | A build takes 6 core-minutes |

| At 5,000/s | CPU | Mean commit, ms | Mean cycle, ms |
|---|---|---|---|
| Unchanged | | 1.8 | 1.2 |
| `GOMAXPROCS` 2 | -16% | 1.9 | 1.4; 12% above 2 ms against 2% |
| That, and messages to and from the second follower wait for another packet | -24% | 2.0; 4% above 5 ms against 0.3% | 1.4 |
| `GOMAXPROCS` 1, on a busy machine: no goroutine wakes a thread | -41% | 3.7 against 2.8 | 5.7 against 3.1 |
| `GOMAXPROCS` 2, one iteration per 2 ms | -36% | 8.2 | 2.9 |
| `GOMAXPROCS` 1, one iteration per 10 ms | -63%, or 676 µs | 28 | 8.6 |

A scaler that set `GOMAXPROCS` to 3 under a steady light load was on main, as at 4033916, and is part of the figures at the top. It saved 17% at
20,000/s and 4-5% at 5,000/s. It was removed because cycles above 5 ms rose from 0.2% to 0.6% at 20,000/s, and lifetime is the main number.
It also needed a `go:linkname` into the runtime around every sync of the Raft log, and gained nothing on the two-core machines of a large cluster.

Wrong guesses:

- *Maps are slow because of their four pointers.* One miss remained, and it took as long as all four had.
- *Instruction TLB misses make a woken loop slow.* Huge pages for the text changed nothing at either load.
- *Each iteration has a large fixed cost at peak.* A third as many iterations saved 2%.

Not tried: a Raft with one compact state per group, which could save at most 23 µs, and fewer groups per node.
