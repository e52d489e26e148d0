# Five regressions against 0fdc673b, and the final cost of a commit

## Problem

After the [ticks](node-ticks.md) and the [work on checkpoints](value-passes.md), five figures were worse than those of 0fdc673b, and none had a known cause.
Unless a section says otherwise, five nodes, 400 shards and the generator share an otherwise idle 32-core machine. Each version runs its own generator, and they alternate.

## Memory: 19 to 27 GB instead of 15 to 16

The collector's headroom follows the bytes with pointers, so that dirty rows get none. But the runtime's `/gc/scan/heap:bytes` also counts the garbage since the last collection.
Each such byte raised the goal by eight, until dirty rows had twice their size as headroom. The target now uses the first reading after each collection.

With only that change, the same load (`gollard` at 70,000 a second on 5 million rows) had 13.8 GB after 80 s, against 16.2 at 0fdc673b. That is one run, on another host than the earlier ones.

## The rate at a disk's limit

In that run, seconds 60 to 80 had 69,900 commits a second against 62,300. The earlier 45,000 did not recur in it or in three runs of 50 s; whether the memory had caused it is not known.

**Wrong guess: Zstandard is the remedy.** 0fdc673b changes to it beside a slow disk, and then writes 3.3 KB of log per commit instead of our 3.5, and as much in checkpoints.
That costs it 50 to 80 µs, and its rate falls below the offered one. So the switch was not restored.

## Cycles at the peak: a median of 21 ms instead of 11

**Wrong guess: probes wait for ticks.** Without ticks the median was 19 and 21 ms. The two versions resolve different cycles:

| 120,000 a second offered for 10 s, three runs | 0fdc673b | 462c4770 |
|---|---|---|
| Cycles in the first 9 s, of 12,000 to 13,000 | 5,400-6,500 | 8,800-9,700 |
| Median of seconds 3 to 9, interpolated in a histogram, ms | 18.6-19.6 | 22.7-23.8 |
| Commits a second in that time | 85,000-88,000 | 104,000-106,000 |

0fdc673b delays over half of the cycles' transactions until the arrivals have nearly ended. What remains is a fifth more lifetime at a fifth more load.
At 85,000 a second the means were 18.5-24.0 against 16.2-23.9 ms, and at 70,000 they were 11-25 against 7-9.

## Idle commits: a p99 of 7 ms instead of 5.5

**Wrong guess: the first checkpoints come earlier.** Delaying them changed nothing. A tenth of that load are members of cycles, which commit in a chain after the victim's abort.
A [staged](staged-commits.md) member gets its lock earlier, and then waits in its commit call instead. By the clients' histories, at 2,000 a second:

| 0fdc673b; 462c4770, ms | Commit call, p99 | Whole transaction, p90 |
|---|---|---|
| Transfers | 4.9-5.4; 5.3-5.5 | 5.5-6.1; 5.9-6.1 |
| Members of cycles | 6.0-6.8; **9.1-10.3** | 17.7-22.7; 12.9-14.6 |

So nothing was changed. The idle cycles' median is within 10% (1.6-1.8; 1.8-1.9 ms). **Their p99 is not:** 3.9-4.7 against 5.0-5.3 ms, of about 600 cycles a run. That was not isolated.

## Ticks on a node with spare CPU time

Medians of five or six windows, as in [saturated-loops.md](saturated-loops.md#method). The hot row has 50 clients, and follows a row of a second shard.

| The interval rises between | No ticks | 55% and 65% | **65% and 80%, kept** |
|---|---|---|---|
| 1,500 clients, small rows: commits a second; of the hot row | 76,100; 273 | 71,500; 242 | 73,400; 261 |
| 120,000 a second, small rows: CPU; commit call; hot row | 155 µs; 7.2 ms; 248 | 137 µs; 10.3 ms; 177 | 151 µs; 7.6 ms; 231 |
| 16,000 clients, small rows: CPU | 102 µs | 94 µs | 89 µs |
| The same in three later runs | | 74-79 µs | 75-80 µs |
| `gollard` with documents at 70,000 a second, beside a busy disk: CPU | 289 µs | 277 µs | 290 µs |

The lower thresholds saved CPU time that was spare, and cost latency. The higher ones keep the gain of a saturated node.

## Cycles on overloaded disks

**This is not fixed, and a long overload is worse than the factor of 2.5 that short ones had shown.** Pins and fences wait for syncs, and those wait for two things:
the [quarter of a member's lag](lag-budget.md) that stays in flight, and [pieces](disk-scheduler.md#the-longest-piece) of checkpoints, which then grow to 160 ms.

`gollard` at 7,000 a second on three nodes with 48 shards and `--disk-mib-s 12`, which carry about 6,000. The caps did not charge reads, as at 0fdc673b. Means of seconds 35 to 70, on four or six cores:

| | Log sync, ms | Cycle, ms | Longest cycle of the run, ms |
|---|---|---|---|
| 0fdc673b | 7 | 22 | Not measured |
| This version, three runs | 41-114 | **178-419** | 1,834 in the one with `verify`, which passes |
| Pieces of at most 32 ms, until the debt is 1 | 42 | 223 | Not measured |
| Nothing in flight beyond the window | 14 | 61 | 1,157 |
| That, and pieces of at most 16 ms, until the debt is 1 | 48 | 147 | 1,687 |

| `simulate load --row-bytes 8000 --target-rate 250 --seconds 20`: cycle p99 of three seeds, ms | `--limit disks` | `--limit shard` |
|---|---|---|
| 0fdc673b | 51-83 | 33-49 |
| This version | 99-156 | 97-419 |
| Pieces of at most 16 ms whenever four in a row are slow | 74-97 | 49-78 |
| Of at most 32 ms, until the debt is 1 | 100-120 | 115-272 |

Goodput was equal in all simulated cases. No option was kept. Without the quarter in flight, a machine with erratic syncs limits the cluster again.
Short pieces without an exception would, by arithmetic, starve the checkpoints of a disk whose requests all take over 35 ms, and an exception removes the gain.
A fix must tell a disk that lacks bandwidth from one that is late whatever it writes. The quarter in flight is the place to start.

### With crashes

`chaos --faults kill --fault-interval 25s` with that load for 70 s, in three alternating runs on 32 cores, with one or two kills each. `verify` passes all six.
This version's cap also charges reads, and that of 0fdc673b does not, so the commits are not comparable.

| | 0fdc673b | 40345950 |
|---|---|---|
| Cycles that no fault affected: p50; p99, ms | 23-44; 190-279 | 66-85; 428-742 |
| The longest of them, ms | 616, 406, 521 | **1,645, 1,199, 1,384** |
| Attempts that ended as `LOCK_LOST` | 123, 48, 30 | **639, 2,678, 154** |
| Thousands of commits | 446-455 | 375-393 |

The additional lost locks were not traced.

## The final comparison

462c4770, three runs each. `verify` passes all rows but the second. The last two rows are one run on 2 million rows, which it overwrites about three times.

| 0fdc673b; 462c4770 | Thousands of commits a second | Server CPU, µs | Its ratio in each pair | Written, KB | Memory of all nodes, GB |
|---|---|---|---|---|---|
| Small rows, closed loop | 187-197; 224-239 | 92-98; 75-79 | 0.79, **0.83, 0.82** | 1.0; 0.8-0.9 | |
| Documents, closed loop | 56-71; 86-94 | 281-306; 225-234 | 0.74, **0.83, 0.81** | 12.0-13.5; 9.9-10.1 | |
| `gollard`, small rows, 120,000 offered | 110-111; 111-112 | 171-175; 173-174 | 0.99, 1.00, 1.02 | 1.6-1.7; 1.5-1.6 | 3.1-3.3; 2.4-2.5 |
| `gollard`, documents, likewise | 85-88; 104-106 | 215-222; 197-201 | **0.91, 0.93, 0.90** | 8.8-9.2; 7.0-7.1 | 9.8-10.4; 7.9-8.1 |
| At 70,000, seconds 5 to 25 | 61-69; 69-70 | 273-288; 287-289 | **1.00, 1.05, 1.01** | 7.8-8.7; 7.3-7.4 | 10.2-11.8; 7.8-8.1 |
| Seconds 25 to 50 | 51-57; 69-70 | 356-365; 281-287 | **0.80, 0.77, 0.79** | 6.8-7.0; 6.6-6.8 | 12.9-14.7; 10.1-11.0 |

**With documents, the required 0.75 is missed. With small rows, 0.8 holds in one run of three;** our time is as before, and 0fdc673b was faster on this host.
The peak's rate is 1.18 to 1.25 times that of 0fdc673b in seconds 3 to 9, and 1.13 to 1.21 in the median second; 1.2 is required. It allocates 10.7-11.2 KB per commit.
With small rows, its cycles have a p99 of 15.9, 16.4 and 24.5 ms. In the first pair of the second and of the last two rows, the host took up to 12% from 0fdc673b.

### By stage

`gollard` with documents at 43,000 a second, on three nodes, 240 shards and 12 cores. `perf` sampled seconds 30 to 36, when the 1.5 million rows had been written twice. One run, with the lower thresholds.

| Stage | µs per commit |
|---|---|
| Compression: log; value files | 9; 9 |
| Page faults, allocation, pools and collection | 12 |
| Checkpoints: sorting, sweeps and tables; writes of their files; ingestions and compactions | 9; 12; 3 |
| Dirty rows and row cache | 7 |
| Event log; Raft log | 7; 9 |
| Peer sockets and links; gRPC | 15; 8 |
| Apply | 8 |
| Shard, coordinator and detector | 48 |
| Raft and credits | 18 |
| Loop and Go schedulers | 24 |
| **Total** | **198** |

## What stands in the way

The peak would have to lose 35 of its 199 µs. These are the options that remain, and they add up to about half of that:

| Option | Gain | Why it was not kept |
|---|---|---|
| Checkpoints of 7 MiB | 30% of the checkpoints and their compression: 10 µs, by arithmetic | Twice the dirty rows, and a log of 2 GiB, which each start reads |
| Value files bypass the page cache | Up to 7 µs, which the kernel takes to clear new pages | Relocations, and the misses of a new leader, would all reach the disk |
| Value blocks of 16 KiB | None in six windows (255 against 254 µs) | Each miss reads twice as much |
| Log syncs 3.5 ms apart instead of 2 | 1, 3 and 7% with small rows when saturated; none with documents | It would also delay the commits of a node that is not saturated |
| Ticks of 3 or 4 ms | None | |

The rest is spread over cache misses in the state of shards and transactions, and over wake-ups: below saturation, removed work turns into smaller batches.
