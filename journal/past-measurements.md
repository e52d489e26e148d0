# Measurements of earlier releases

These tables stood in the manual until their code had changed. [docs/performance.md](../docs/performance.md) has the current figures.

Unless stated otherwise, five nodes with 400 shards x 3 replicas and the generator shared one 32-core virtual machine, with fsync and event logs, and `verify` passed.
A range covers three runs of 12 to 18 s. Bold values miss their target. The tables give the flags that replace those of this command, which they call "peak":

```sh
scripts/measure.sh --workload gollard --rate 120000 --duration 15s --seed "$RANDOM" --param mix=planted,value_bytes=0
```

The first table of contention, overload and bulk work are from the third release. The second table of contention, hot rows, lifetime against load and the roofline
are from the second, which their tables call "this release". The other figures are from the first. The generator took another 46 µs a transaction from the same cores.

## Peak

| Other measures | Result | Target | Command |
|---|---|---|---|
| Detector's share of server CPU, without its socket writes | 1.2-1.7% | 2% | `SIDE_COMMAND='scripts/sample-nodes.sh profile'` |
| With mutual TLS: CPU per commit; lifetime p99 | 152-153 µs; 4.9-7.4 ms | 25 ms | `CLUSTER_FLAGS='--nodes 5 --shards 400 --tls'` |
| Live heap per waiter, at 60,000 | 1,528-1,540 bytes | 2,048 | `scripts/sample-nodes.sh heap CLUSTER_YAML` while `slow-holders` builds its queues |

## Contention

Goodput relative to the previous release, in alternated runs of 4 to 6 s with `scripts/measure-contention.sh`. The target is 90%. Runs in which the host took many cores are left out.
They precede the present turns for readers. With those, three noisy pairs on three cores gave **80**-110% for `read-mostly-10000`, 106-180% for `counter-3000` and **70**-166% for `orders-4000`.

| Case | Each pair of runs |
|---|---|
| `read-mostly` with 100; 2,000; 10,000; 60,000 clients | 104%; 98, 100%; 99, 100%; 97% |
| `random-order` with 100; 1,000 | **88**, 96, 105%; **85**, 93, 96, 98% |
| With 10,000; 60,000 | **84**, 95, 102%; 93% |
| `counter-3000`; `deadlines-250ms` | 91, 117%; 99% |
| `orders-4000` | **71**, **85**, 92, 94, 100% |

On six cores with at most 2% steal time, `random-order-10000` **misses the target:** it keeps 72-111% in 11 pairs, with a median of 79%. `orders-4000` keeps 77-132% in 8 pairs, with a median of 94%.

In one run each, the four `dense` cases have longest cycles of 39 ms, 99 ms, 399 ms and 1.24 s, which is **20-38% longer** than the previous release's. Both stalls and the burst recover at once.
Beside `gollard` with small rows, the longest cycle of `upgrades-40000` is 1.91 and 1.94 s in two runs, and **2.43 s** in one in which the host took six cores (limit 2 s; target 1 s).

The next table is that of the previous release, from `scripts/measure-contention.sh "$RANDOM"`, and the same with `--gollard 120000`; one run each unless there is a range. No run had an
election or a `LOCK_LOST`.
Beside `gollard`, the longest cycle includes its own, and calls take two to six times as long.

| Case | Alone | Beside `gollard` | Goodput that `gollard` kept | Target |
|---|---|---|---|---|
| `dense`, 300 on 50: longest cycle | 15-37 ms | **68 ms** | 100% | 50 ms |
| 2,000 on 200 | 55-115 ms | 84-**309 ms** | 98-100% | 250 ms |
| 10,000 on 1,000 | 302-315 ms | 456-774 ms | 95-99% | 1 s |
| 60,000 on 1,000 | 1.3-1.6 s | 1.5-1.6 s | **90%** | 2 s |
| `wide-victims` | 13-30 ms; 5 messages per held shard | 73 ms | 100% | 200 ms; 10 |
| `hub-1000` | 15-22 ms; 1 victim | | | |
| `read-write-stall`: recovery | At once | At once | 100% | 10 s |
| `skewed-stall` | At once | 98% in the median second, but **some below 90%** | 99% | 10 s |
| `random-order-burst` | At once | At once | 100% | 10 s |
| `read-mostly`: commits/s with 100, 2,000 and 60,000 clients | 788, 792, 754 | 279 with 60,000 | 100% | 70% of the best |
| `random-order`, with 1,000, 10,000 and 60,000 | 58,410, 56,950, 57,836 | 23,648 with 60,000 | 98% | 70% of the best |
| `deadlines-250ms` | 88 commits/s | | | 80% of the row's capacity |
| `counter-3000`; no call ran out of attempts | 1,795 commits/s | 645 commits/s | 100% | |
| `uniform-burst`: 100,000 transactions in 0.5 s | | 2,590 refused attempts; all commit | 100% | |
| `uniform-overload`: 240,000 a second | | 63% refused | **93%**, with no refusal | |

The target for `gollard` is 95%. Alone, dense graphs cost 6-15 detector messages per edge, and at most 4% more victims than a greedy plan.
Beside `gollard`, the hottest row of `skewed-stall` is over its capacity with or without the stall. `read-write-stall` reaches its capacity at about 4 ms per call.

## Hot rows

`scripts/measure-hot-rows.sh`, and the same with `ROUND_TRIP=2ms`, which makes an idle call take about 3.4 ms instead of 0.6 ms. `SERVER` selects the
first release. Values with * are from a machine that had low-priority load. The table predates changes that [cost a pipelined row about 10%](capped-machines.md#what-the-changes-cost). A second shard adds an uncontended row before the hot one.

| Commits a second on one row | Loopback | With 2 ms* | First release: loopback; 2 ms* | Target on loopback |
|---|---|---|---|---|
| Pipelined, `AsyncTxn` | See [comparison.md](../docs/comparison.md#one-hot-row) | 38,200-41,300 | | 50,000 |
| `RunSteps` | 59,800-66,200 | 26,800-36,500 | | 50,000 |
| With a second shard, `AsyncTxn` | See [comparison.md](../docs/comparison.md#one-hot-row) | 24,600-27,100 | | 10,000 |
| `RunSteps` | 35,300-40,700 | 14,200-18,700 | | 10,000 |
| Interactive, `AsyncTxn` | See [comparison.md](../docs/comparison.md#one-hot-row) | 257-274 | 1,010-1,030; 119-128 | 4,000 |
| `Txn` | **2,190-2,420** | 240-262 | | 4,000 |
| `Txn`, with a 64 KiB value | 900-950 | 155-197 | | |
| With a second shard, `AsyncTxn` | See [comparison.md](../docs/comparison.md#one-hot-row) | 130-134 | 500-520; 48-55 | 3,000 |
| `Txn` | **1,400-1,510** | 126-137 | | 3,000 |
| `Txn` with `RoutingKey` | **2,180-2,310** | 243-281 | | 3,000 |

The next table counts round trips, each the median time of an idle lock call for one row, through both `Txn` and `AsyncTxn`.

| | Loopback* | With 2 ms* | First release* | Target |
|---|---|---|---|---|
| Hand-off of an interactive row | 1.0-**1.4** | 1.1-1.2 | 2.0-3.8 | 1.3 |
| With a second shard; the round trip then passes through that shard's node | 1.0-**1.4** | 0.9-1.25 | 2.5-4.9 | 1.3 |
| Lock call on 6 shards | 2.0-**3.0** | 1.9-2.4 | 4.0-5.9 | 2.5 |
| With 64 KiB values | 3.8-8.7 | 2.3-3.3 | 4.3-9.0 | |
| On 400 shards | 5.0-7.8 | 2.4-2.8 | 235-357 | 10 |
| With 4 KiB values | 11-43 | 8-11 | 238-381 | |

`gollard` with `hot_rate=100`, for 11 to 15 s. Without a backlog, its waiters level off at about 0.7 s of arrivals.

| Load | Waiters at the end | p99 of transfers | Target |
|---|---|---|---|
| 120,000 a second on loopback, pipelined; one run | 67,000 | 38 ms | 150 ms |
| Interactive; one run | 72,000 | 56 ms | 500 ms |
| With 2 ms, pipelined | 82,000-84,000 | 69-88 ms | 150 ms |
| Interactive | **111,000-149,000** | **0.8-2.0 s** | 500 ms |
| Interactive, first release | 236,000-417,000 | 5.0-10.0 s | |

The delay's proxy saturates the machine at that rate. A lock call then takes 12-15 ms, so an interactive row cannot pass on 100 times a second.

### Hot rows on separate machines

Seven servers and three generators have 8 cores each, on the [tunneled network](../docs/performance.md#separate-machines). The median UDP round trip between servers is
2.9-3.3 ms when idle, and 7-9 ms at peak (p99 23-25). One generator runs `CONFIG=cluster.yaml scripts/measure-hot-rows.sh` three times.
Its idle lock call takes 2.8-3.4 ms, which is the round trip for hand-offs and lock calls.

| Measure | This release | First release | Target |
|---|---|---|---|
| Commits a second on one row, pipelined: `AsyncTxn`; `RunSteps` | **46,700**-53,800; **34,400-44,600** | | 50,000 |
| With a second shard | 23,900-29,400; 16,000-17,600 | | 10,000 |
| Interactive: `AsyncTxn`; `Txn` | 405-470; 443-483 | 102-142 | |
| With a second shard: `AsyncTxn`; `Txn`; `Txn` with `RoutingKey` | 106-117; 104-133; 450-499 | 37-62 | |
| Hand-off of an interactive row, round trips | 0.7 | 1.9-2.7 | 1.3 |
| With a second shard | 0.9-**1.4** | 2.6-2.7 | 1.3 |
| Lock call on 6 shards, round trips | 2.2-**2.7** | 4.8-6.5 | 2.5 |
| On 400 shards | 2.7-3.8 | 259-334 | 10 |
| Median idle fenced cycle of two: ms; UDP round trips | 13.5-15.1; **4.6** | 14.6; 4.9 | 4 round trips |

The cycles are those of `--workload rings --rate 100 --param size=2,extra_rows=1`, in two runs, and one of the first release.
The next table has two 40 s runs each of `gollard` at 120,000 a second with `hot_rate=100`. `verify` passes all.

| Form | Waiters after the first 10 s | Transfers: p50; p99 | Target p99 | Attempts refused |
|---|---|---|---|---|
| Pipelined | 66,000-98,000, with no trend | 35-37 ms; **234-255 ms** | 150 ms | 0.3-0.5% |
| Interactive | **Rise to 166,000-178,000,** then fall to 94,000-147,000 | 91-98 ms; **4.1-6.0 s** | 500 ms | 0.4-1.2% |

The median interactive lock call takes 11-21 ms there, so a row with 100 locks a second is over its capacity.
Another set of such machines kept a round trip of 3 ms at the ordinary peak, but did not run this load.

## Beside bulk work

Three nodes, 400 shards and 10 million small rows, with emulated disks of 125 MiB/s and 3,000 IOPS, on a shared 32-core machine:

```sh
VALUE_BYTES=0 LOAD_RATE=1000 DURATION_SECONDS=12 CLUSTER_FLAGS="--nodes 3 --shards 400 --disk-mib-s 125 --disk-iops 3000" \
	scripts/measure-snapshots.sh 15000 --param mix=planted,cycle_share=0.01
```

The target is 95% of the goodput, with the cycle p99 at most doubled. One run had spare cores. Two were limited to 8 cores that other work also used.

| `gollard` | Spare cores: goodput; cycle p99 | Contended cores |
|---|---|---|
| Alone | 14,100/s; 12 ms | 13,100-13,400/s; 42-78 ms |
| Beside sums of all rows, of 4.6 s each (8-15 s) | 99%; 11 ms | 101-102%; 59-65 ms |
| Beside backups, of 2 s each (12-18 s) | 101%; 14 ms | 102-105%; 72-82 ms |
| Beside 40 untagged listings a second, with a p99 of 0.2 s (**13-15 s**) | 102%; 13 ms | **94**-103%; 77-84 ms |
| Beside 64 writers of 256 KiB rows | **94%; 42 ms** | **20-41%;** 62-81 ms |

With rows of 1 KB and one node's link capped at 100 Mbit/s, three runs kept 96-102% of the goodput beside sums, backups and listings, and **56-62%** beside those writers.

The next table has one run on five nodes without caps, and 10 million rows of 1 KB: `LOAD_RATE=500 DURATION_SECONDS=12 scripts/measure-snapshots.sh 45000`.

| `gollard` | Goodput | Cycle p99, ms |
|---|---|---|
| Alone, twice before the next three cases and once after them | 41,300/s | 14, 21; 43 |
| Beside a sum of all rows, which took 119 s | 99% | 25 |
| Beside a backup, which took 40 s | 101% | **50** |
| Beside 40 untagged listings a second, with a p99 of 1 s | **94%** | **52** |
| Beside 64 writers of 256 KiB rows, which get as many bytes as any other class | **64%** | **75** |

## Operator commands at peak

`DURATION_SECONDS=1800 RECORD_HISTORY=0 scripts/measure-commands.sh` runs one command, or none, in each 0.5 s window, on the
nodes' machine. Each pair is the change in lifetime p99 in one run of 30 minutes, and in six pooled runs of 330 s. The target is +10%.

| Command | Mean duration, ms | If it runs every 2 s | If it runs twice a second |
|---|---|---|---|
| None (the method's noise) | | -2%, -1% | -6%, -3% |
| All commands, pooled | | +1%, +1% | +6%, +6% |
| `status` | 40 | 0%, 0% | +1%, +1% |
| `locks top` | 166-210 | +2%, +4% | +9%, **+15%** |
| `txn show` | 162-201 | +4%, +2% | **+13%**, +7% |
| `txn cancel` | 24-28 | 0%, +2% | 0%, +8% |
| `deadlocks list` | 96-110 | +1%, +2% | +4%, +9% |
| `deadlocks show`, by certificate | 42 | -1%, +1% | -3%, +7% |
| By victim | 80-98 | +1%, 0% | +5%, -2% |
| By label | 98-114 | +4%, -1% | **+20%**, -3% |

The last column is the command's own windows, with 90% intervals of about 15 points either way. The one before it mixes those windows
with three times as many empty ones. Do not run `locks top`, `txn show` or `deadlocks` in a tight loop on a node's machine.

## Long runs at peak

One run each. The first is that run of operator commands, with `CONFIG_EDIT` raising `event_log_mib` to 8500. The second follows
`--workload load --rate 2200 --param rows=100000000 --param table=big` (254 s) without a restart, and uses the same two parameters.

| | 30 minutes; 10 million rows, initially empty | 5 minutes; 100 million loaded rows |
|---|---|---|
| Committed, without refusals | 216 million; all but the 235 that were canceled | All 36 million |
| Median waiters | 74,000 | 73,000 |
| Lifetime of 2-6 member cycles, p50 / p99; longest cycle | 2.0 / 10.5 ms; 202 ms | 2.0 / 8.7 ms; 78 ms |
| Commit call, p99 | 17.7 ms | 14.7 ms |
| Server CPU per commit | 150 µs | 158 µs |
| Detector messages per wait | 1.72 | 1.72 |
| Resident memory of all nodes | 5.3 GiB at 5 minutes, 5.8 at 20 and 5.7 at 30 | At most 8.7 GiB |
| Balances; `verify` on the event logs | Match; passes | Match; passes |
| Lifetime and commit p99 of an earlier run, on a host that took up to two cores | **25.3 and 34 ms** | **27.6 and 42 ms** |

For the first 15 s after a restart with 100 million rows, the commit p99 is 90-184 ms. `verify` reads 1.1 billion records in 185 s and 3.1 GiB.

## Lifetime against load

One run of 12 s each. CPU per commit falls as batches grow.

| `--rate` | 2-6 members: p50, ms | p99, ms | Commit p99, ms | CPU per commit, µs | CPU target |
|---|---|---|---|---|---|
| 5,000 | 1.4 | 3.3 | 4.8 | **1,343** | 320 |
| 20,000 | 1.3 | 3.0 | 5.7 | 578 | |
| 60,000 | 1.3 | 3.7 | 9.0 | 264 | |
| 120,000 | See [peak-measurements.md](peak-measurements.md) | | | | |
| 120,000 with `--pipeline` | 4.5 | **11.3** | Includes the lock waits | **151** | 75 |

## Overload

Seven 8-core servers on the [tunneled network](../docs/performance.md#separate-machines) have disks capped at 125 MiB/s and 3,000 IOPS, and 10 million rows from `--workload load`.
Six generators run `bench --allow-faults` with 1 KB rows for 10 minutes, from a restart of all nodes, and with `--param max_attempts=1` from 70,000 a second on.
Each row is one run. The hosts took 0.4 to 1.3 cores of the worst server, unless the row says more.

| Load, offered a second | Commit | Commits a second | 2-6 member cycles: p50; p99; longest, ms | Elections | `verify` |
|---|---|---|---|---|---|
| `gollard`, 35,000, `mean_wait=1750ms`; up to 1.7 cores taken | e047fc2 | All, with 116,000 waiters | 27; 114; 2,241 | 0 | **6 P3,** while another program's 150 MB filled the disks for 1.5 s |
| `gollard`, 70,000 | b021946 | 11,000-14,000 in the first minute, 63,000-65,000 in the fourth | | **162,** while a host took 3 to 5 cores | Stopped after 5 minutes |
| `gollard`, 130,000 | b021946 | **71,000** (64,000-78,000 per 30 s, after the first) | 41; 145; 553 | 0 | **6 P9** among 78 million attempts: calls of the final read ended as `UNAVAILABLE` within 50 ms, for no known cause |
| `gollard`, 350,000 | 7cadb2b | 58,000 (**82%**) | 66; 204; 1,823 | 0 | Passes, on 210 million attempts |
| `uniform`, 190,000, beside 600 fenced cycles a second; up to 3 cores taken | fc5f01b | 45,000-54,000, and **28,000-37,000** while over 1.8 cores were taken | 52; 152; 411 | 0 | Passes, on 115 million attempts |

The target is 120,000 a second; CPU time and the disks' operations are both near their limits. A node stays within 8 GiB, of which up to 4 are its row cache, and its Raft log within 740 of 1,024 MiB.
At 130,000, a class of 300 small transactions a second has a p99 of **450-800 ms** (target 200), against 200-480 ms at 35,000. Classes get equal shares, so a higher rate moves the
mix toward chains and cycles, and transfers without a deadline wait for up to 10 minutes. [The journal](capped-machines.md) has the other runs.

`scripts/measure-overload.sh` runs other limits and row sizes on one machine. [limits.md](../docs/limits.md#overload) lists the cases that fail.

### Overload on one machine

`gollard` with 1 KB rows for 10 s, from four generators with `--part I/4 --param max_attempts=3 --allow-faults --drain-timeout 1s`. The first row has one generator and
`--param mean_wait=1400ms`. The last two rows have five runs and one, in which the host took at most one core. No run had a violation, an election or a `LOCK_LOST`. The best goodput is the [peak's](#peak), 94,000 a second over its first 10 s.

| Offered a second | Commits a second | Waiters | 2-6 member cycles: p99; longest cycle, ms | Admitted transfers: p99, ms |
|---|---|---|---|---|
| 45,000 | All | 68,000 | 16; 29 | 38 |
| 90,000 | 81,000, while the waiters build up | 42,000 | 67; 214 | 168 |
| 180,000 | 72,000-87,000 (**76**-93%) | 74,000-80,000 | **102-114;** 398 | **421-623** |
| 450,000 | 60,000 (**63%**) | 196,000 | 134; 342 | 948 |
| Target at twice the capacity | 85% | | 20; 2,000 | 100 |

The generators take CPU time from the nodes for every transaction that they offer: 8 cores at 120,000 a second, and 13 at 450,000, with `--history`.
While the host took 2.5 to 4 cores, the nodes committed 39,000-61,000 a second.
A node stays within 3.1 GiB. The disk is shared too, and the host matters: see [limits.md](../docs/limits.md#overload).

## Roofline

Per commit, summed over the nodes. `SIDE_COMMAND='scripts/sample-nodes.sh counters'` prints the counts. Times are from one run each
under `perf record`. A transaction makes four client calls.

| | 5,000/s | 120,000/s |
|---|---|---|
| Raft entries | 1.8 | 1.3 |
| Writes to peer sockets | 8.3 | 0.49 |
| Raft log syncs | 0.97 | 0.02 |
| Event loop iterations | 15 | 0.76 |
| Socket and file system calls, µs | 579 | 25 |
| Go scheduler and its wake-ups, µs | 793 | 17 |
| Event loops, links and gRPC, µs | 259 | 21 |
| Raft, µs | 139 | 23 |
| Coordinators, shards and rows, µs | 190 | 53 |
| Allocation and collection, µs | 40 | 14 |

At 5,000/s nearly every message has a packet of its own and wakes a core. The system calls alone exceed the target of 320 µs, and
batching for 10 ms, which makes a commit take 28 ms, still leaves 680 µs.

At peak, those calls and the microbenchmarks of Raft, rows and gRPC (such as `go test -run - -bench Entry ./internal/engine/replication`)
add up to about 55 µs, a third of the cost. Much of the rest is cache misses of 120-200 ns, because a loop visits each shard only about once a millisecond.
[journal/cpu-per-commit.md](cpu-per-commit.md) has the options that trade latency for CPU.

A two-member cycle takes at most eight hops and one sync: 0.65 ms at 29 µs a hop and 0.4 ms a sync. At peak each hop also waits
for an event loop and a core.

## Overloads that missed a promise or a target

Beyond capacity, [flow control](../docs/flow-control.md) aims to keep every promise and 85% of the best goodput. A random search of [simulated overloads](../docs/verification.md#simulation) misses that in
about 1 case of 100: seed 2127 has 75% goodput, and seed 5091 84%. Real processes miss it more often. [Admission](../docs/flow-control.md#limits-of-admission) has further limits.

| Load | Result | Flags of `simulate load` |
|---|---|---|
| `gollard` with 1 KB rows, five nodes and the generators on one machine | 76-93% goodput at twice the capacity. 63% at five times, where the generators take 13 of the 32 cores. | [Seen on real processes](#overload-on-one-machine) |
| The same at peak, while the host takes 6 to 14 of the 32 cores | Goodput fell to 15-35%, and with 18 taken one run **violated P3 and P9.** Not measured since the credits tolerate steal time. | Seen on real processes |
| 25 dense graphs of 300 members that close at once, while five nodes and their generators saturate 6 cores | Cycles take up to 3 s, which **violates P3.** On 8 cores they take 1.3 to 2.1 s. | Seen with `scripts/measure-graph-burst.sh` |
| A machine whose host takes half of its CPU time | Its [leaders leave](../docs/slow-nodes.md#balancing), but it can still limit the writes as a follower. With more steal time, it causes elections and is avoided. | Seen on twelve machines |
| Small transactions at five times the CPU's capacity, if they [use no credits](../docs/flow-control.md#admission-credits) | 61-81% goodput, and 30-60% on real processes that share one core | |
| `RunSteps` of 16 B on three nodes that share one core | 74-100% goodput | Seen on real processes |
| About 60,000 first calls a second with a lock timeout, from one Go process on six cores | That process saturates. Goodput is 67-86%, and calls return after their limit. | Seen on real processes |
| Tens of thousands of pipelined calls that queue for one row | 60-86% goodput. With rows of 8 KB 25-31%, and a healthy node was avoided. | Seen on real processes |
| Large replies on a full link toward a client, to transactions without a deadline | Nothing paces them, so their transactions hold their locks for as long as the replies queue. | `--limit link --row-bytes 65536 --reads --target-rate 200 --load-percent 500 --seconds 3` |
| Transactions of 64 KB to 3 MiB from several `Client`s, or a class name per transaction, when CPU is the limit | 26-64% goodput | Seen on real processes |
| A cluster of one shard, with rows of 64 KB on full disks | Its leader stalled for 800 ms, which caused 2 elections and **violated P9.** A repetition at twice the capacity had no stall. | Seen on real processes |
| `gollard` at 130,000 a second, in one run | 6 calls among 78 million attempts ended as `UNAVAILABLE` for no known cause, which **violates P9.** | [Seen on real processes](#overload) |
| Another program that fills all disks for 1.5 s | A few cycles take up to 2.3 s, which **violates P3.** Give the nodes volumes of their own. | [Seen on seven machines](#overload) |
| Rows of 8 KB to 1 MiB on three nodes that share two cores, in a virtual machine that takes 30 µs to map a page | 62-100% goodput with 8 KB, and 49-100% with 100 KB to 1 MiB. Five nodes with 400 shards on three cores had 56% while their heaps first grew. | Seen on real processes |
| A stall of a node's whole process for 500 ms, as such page faults can cause | An election, which once **violated P9.** A [late event loop](../docs/flow-control.md#cpu-time) alone causes none. | Seen on real processes |
| Writes of 64 KiB on full links, with 300 ms of think time or from 20 `Client`s | 77-92% goodput | Seen on real processes |
| Large pipelined calls of many `Client`s or classes on full links | Each may upload 1 MiB at once. Twenty classes had 58-66% goodput and delayed bystanders by 7 s; forty clients had cycles of up to 0.7 s, and more may exceed P3. | Seen on real processes |
| Writes of 256 KiB to 1 MiB on a full link | Goodput as low as 77%, and cycles of up to 0.7 s. Small commits beside such writes have a p99 of 1-4 s. | `--limit link --row-bytes 1048576 --loops 4` |
| Reads of 128 KB or more in transactions, which fill the nodes' links toward several `Client`s | 68-89% goodput. Small transactions keep as little as 13% of their rate. | Seen on real processes |
| The first 5 to 30 s of a write load on full disks | Checkpoints are deferred, so goodput is up to twice what the disks sustain. Later it can be half of that burst, at about 90% of a closed loop that follows it. | Seen on real processes |
| Rows of 1 KB at the capacity of disks whose log holds only 8 s of their bandwidth | 84% goodput | `search --runs 1 --seed 5091` |
| Commits of 3 MiB on full disks | 73-86% goodput. With 40% steal time, one run avoided healthy nodes and **violated P3.** | Seen on real processes |
| A sudden load of 16 KB rows on disks with 300 IOPS | Up to 12 s at a fifth of the capacity. At capacity, cycles take up to 0.4 s. | Seen on real processes |
| A stalled table whose transactions are spread over 200 classes | Its goodput returns up to 6 s after the stall. Bystanders are not delayed. | Seen on real processes |
| One link that is much slower than the others, on nodes that share cores | Its node may not count as [slow](../docs/slow-nodes.md), and then limits the whole cluster. | `measure-overload.sh`, cases `one-link-*` |

## Hot rows by client interface

Commits a second on one row, from `scripts/measure-hot-rows.sh` on the **second release.** Later changes [cost a pipelined row about 10%](capped-machines.md#what-the-changes-cost).
An idle call takes 0.6 ms on loopback, and about 3 ms both with `ROUND_TRIP=2ms` and on seven [separate machines](../docs/performance.md#separate-machines). A second shard adds an uncontended row before the hot one.
The targets of interactive transactions are for loopback.

| Form | Loopback | With 2 ms added | Seven machines | Target |
|---|---|---|---|---|
| Pipelined, `AsyncTxn` | See [comparison.md](../docs/comparison.md#one-hot-row) | 38,200-41,300 | **46,700**-53,800 | 50,000 |
| `RunSteps` | 59,800-66,200 | 26,800-36,500 | **34,400-44,600** | 50,000 |
| `RunSteps` with a second shard | 35,300-40,700 | 14,200-18,700 | 16,000-17,600 | 10,000 |
| Interactive, `Txn` | **2,190-2,420** | 240-262 | 443-483 | 4,000 |
| `Txn` with a second shard | **1,400-1,510** | 126-137 | 104-133 | 3,000 |
| The same with `RoutingKey` | **2,180-2,310** | 243-281 | 450-499 | 3,000 |

An interactive row passes on about once per round trip. At peak on those machines a lock call takes 11-21 ms, so a row with 100 interactive locks a second is over
its capacity: transfers then had a p99 of **4.1-6.0 s** (target 500 ms), and of **234-255 ms** when pipelined (target 150).

## Contention beside peak load

`scripts/measure-contention.sh "$RANDOM"`, and the same with `--gollard 120000`, on the **second release;** one run each unless there is a range.
Beside `gollard`, the longest cycle includes its own. No run had an election or a `LOCK_LOST`.

| Case | Alone | Beside `gollard` | Goodput that `gollard` kept (target 95%) | Target |
|---|---|---|---|---|
| `dense`, 300 on 50: longest cycle | 15-37 ms | **68 ms** | 100% | 50 ms |
| 2,000 on 200 | 55-115 ms | 84-**309 ms** | 98-100% | 250 ms |
| 10,000 on 1,000 | 302-315 ms | 456-774 ms | 95-99% | 1 s |
| 60,000 on 1,000 | 1.3-1.6 s | 1.5-1.6 s | **90%** | 2 s |
| `wide-victims` | 13-30 ms; 5 messages per held shard | 73 ms | 100% | 200 ms; 10 |
| `hub-1000` | 15-22 ms; 1 victim | | | |
| `read-mostly`: commits/s with 100, 2,000 and 60,000 clients | 788, 792, 754 | 279 with 60,000 | 100% | 70% of the best |
| `random-order`, with 1,000, 10,000 and 60,000 | 58,410, 56,950, 57,836 | 23,648 with 60,000 | 98% | 70% of the best |
| `counter-3000`; no call ran out of attempts | 1,795 commits/s | 645 commits/s | 100% | |

With the flow control of the **third release,** the four `dense` cases took 39 ms, 99 ms, 399 ms and 1.24 s alone, in one run each. `random-order-10000` kept **72**-111% of its goodput
(median 79%, target 90%), and `orders-4000` **70**-166%. Beside `gollard`, the longest cycle of `upgrades-40000` took **1.91 to 2.43 s** (target 1 s).
Dense graphs cost 6-15 detector messages per edge, and at most 4% more victims than a greedy plan.

## Cycle lifetime against load

![Lifetime against load](figures/lifetime-by-load.svg)

`--param mix=planted,value_bytes=0`, whose victims need no fence, on the **second release;** one run of 12 s each.

| `--rate` | 2-6 members: p50, ms | p99, ms | Commit p99, ms | CPU per commit, µs |
|---|---|---|---|---|
| 5,000 | 1.4 | 3.3 | 4.8 | **1,343** (target 320) |
| 20,000 | 1.3 | 3.0 | 5.7 | 578 |
| 60,000 | 1.3 | 3.7 | 9.0 | 264 |

A cycle of two takes at most eight hops and one sync: 0.65 ms at 29 µs a hop and 0.4 ms a sync. Under load, each hop also waits for an event loop and a core.

## Cycle lifetime against length

![Lifetime against cycle length](figures/lifetime-by-length.svg)

Idle: `--workload rings --param size=N`. At peak, with small rows: `SECOND_LOAD='--workload rings --param size=N --rate 900 --duration 10s'`.
Both were measured on the **first two releases.** The plot puts `gollard`'s own 2-6 member cycles at 3.

| Members | Idle p50, ms | Peak p50, ms | Peak maximum | Target |
|---|---|---|---|---|
| 2 | 0.99-1.03 | | | Idle p50 of 2 ms |
| 300 | 21-23 | 27-36 | 98 | 500 ms |
| 1,000 | 45-48 | 55-83 | 231 | 2 s |
| 2,000 | | 78-91 | 136 | 2 s |
| 8,000 | 173-220 | | | 2 s |

With `ROUND_TRIP=4600us` on seven nodes, a fenced cycle of two (`--param extra_rows=1`) has a p50 of 22.5-23.6 ms. That is 3.5-3.7 of the
round trips that the proxy then gives, at 6.3 ms each (target 4).

These rings close all at once, so probes [jump](../docs/deadlocks.md#detection) over most members. A chain that grew strictly at one end has no jumps, and
its cycle takes a hop for each member: in simulation, 15 times as many hops at 1,000 members. **The 2 s bound (P3) held up to:**

## Messages against depth

![Messages against depth](figures/messages-by-depth.svg)

Detector messages per wait, with `--workload chains --param depth=N --param order=ORDER`, on the **first release.** The targets are 16 at depth 300, and
at most twice as many at depth 1,000 as at 100.

| Order | Depth 100 | 300 | 1,000 | Bytes per wait at 300 |
|---|---|---|---|---|
| `head` | 1.0 | 1.0 | 1.0 | 46-47 |
| `tail` | 2.0 | 2.0 | 2.0-2.2 | 91 |
| `random` | 5.0-5.2 | 6.2-6.3 | 7.2-7.4 | 764-802 |
| `all-at-once` | 7.6-7.8 | 8.9-9.2 | 9.8-10.6 | 1,291-1,304 |

## Overload of `gollard` without admission credits

These are runs of the **third release,** which had no [admission credits](../docs/flow-control.md#admission-credits). Both offer `gollard` with 1 KB rows.
The seven 8-core machines have disks of 125 MiB/s and 3,000 IOPS and 10 million rows, and each of their runs lasts 10 minutes. The runs on one machine last 10 s, and the generators take up to 13 of its cores.

| Cluster | Offered a second | Commits a second | 2-6 member cycles: p99; longest cycle, ms | `verify` |
|---|---|---|---|---|
| One machine | 45,000 | All | 16; 29 | Passes |
| | 180,000, five runs | 72,000-87,000 (**76**-93% of the best) | **102-114;** 398 | Passes |
| | 450,000 | 60,000 (**63%**) | 134; 342 | Passes |
| Seven machines | 130,000 | **71,000** | 145; 553 | **6 violations of P9** in 78 million attempts |
| | 350,000 | 58,000 (**82%**) | 204; 1,823 | Passes |

The targets are 85% of the best goodput, a p99 of 20 ms at twice the capacity, and 120,000 a second on seven machines. The journal has the [flags and the other runs](past-measurements.md#overload), two of which failed.

## Clusters of 4 to 900 machines

![Throughput against machines](figures/throughput-by-machines.svg)

Each point is the offered rate times the share that committed, retries included, in one 60 s run.
Run `bench --part I/N --start-at TIME` on each generator. Each row is one run of 40 to 175 s on virtual machines behind a user-space tunnel.
Their processor speeds differ by up to a factor of 2. A short cycle takes at least three round trips, so the 25 ms target is missed on that network.

| Servers x cores | Commits/s | 2-6 members: p50 / p99, ms | Round trip p99, ms | CPU per commit, µs | `verify` |
|---|---|---|---|---|---|
| 5 x 8 | 120,000 | 14 / **44** | 8-15 | 145 | Passes |
| The same, with fenced victims | 120,000 | 28 / **66** | 8-15 | 147 | Passes |
| 4 x 8, the fewest that refuse nothing | 120,000 | 27 / **91** | 12-14 | 142 | Passes |
| 8 x 8; 1.7% were refused and then retried | 240,000 | 27 / **85** | 12-21 | 126 | Passes |
| 9 x 8; 0.07% likewise | 240,000 | 28 / **79** | 15-18 | 137 | Passes |
| 100 x 4 | 120,000 | 33 / **104** | 22 | 877 | Passes |
| 260 x 2, with a pause and a 130/130 partition | 120,000 | 45 / **896** | 28 | 1,137 | Passes |
| 900 x 2, before the faults below | 120,000 | 27 / **162** | 30 | about 2,300 | **Fails P3 and P9** with the faults; see [limits.md](../docs/limits.md#cluster) |

After one of seven machines loses power at peak, throughput is back to 95% in 1.0 s (target 3 s). Unaffected cycles have a p99 of
41 ms (target 50). An idle node among 200 processes on one machine uses 1.9% of a core and 37 MiB.

The next table shows the attempts that survive a fault at peak. The target for those open at one machine's fault is 99.9%.
The seven machines ran without retries at about 55% CPU, with a median round trip of 3 ms. No attempt ended as `UNAVAILABLE`,
although one link was also cut for 20 s, and `verify` passes. The interactive run refused nothing, and lost 20 of 10.6 million attempts.

The pipelined run had three zones, small rows and 70,000 transactions a second. Its first two figures each count the open and the committing attempts together.

| Servers x cores | Fault | Open, % | Committing, % | Begun during the fault, % |
|---|---|---|---|---|
| 7 x 8 | One pauses for 2 s | 99.996 | 99.93 | 100 |
| 7 x 8 | One is isolated for 5 s | 99.993 | 100 | 100 |
| 7 x 8 | One loses power | 99.992 | 100 | 99.9997 |
| 7 x 8, pipelined | One loses power | 99.998 | 99.998 | 99.9999 |
| 7 x 8, pipelined | A zone of two loses power | 100 | 100 | 99.98 |
| 900 x 2 | Ten leaders lose power | 99.97 | 99.86 | 99.7 |
| 900 x 2 | One leader pauses for 3 s | 99.996 | 100 | 99.4 |
| 900 x 2 | A 450/450 partition of 4 s | 60 | 96.5 | 87.9 |

These are single runs on the seven machines, with small rows and without `verify`:

| Fault | Load | Result | Target |
|---|---|---|---|
| One loses power | 50 hot rows | The longest transaction takes 0.85 s, or 0.76 s pipelined; none is lost | 1 s |
| One gets SIGTERM | 17,000 waiters behind holders of 20 s | It exits after 5.2 s; none is lost | Seconds; none |
| A zone of two is cut off for 10 s | 50,000 a second, without shard affinity | Commits fall to 85% for one second; the longest transaction takes **2.3 s;** one is lost | Clients leave within 2 s |

The 900 servers and their 100 generators start cold. Without faults, the median short cycle takes **7.3 round trips** of 3.7 ms (target 5).
Cycles that close in the 3 s after the heal take up to **4.2 s** to break (target 2). With ten machines down, `status` takes 0.8 s, `locks top` 0.9 s and
the page **1.4 s** (target 1). `verify` checks the 22 million attempts in 141 s on 8 cores.

| Median node of the 900, without faults | Peer connections | Client connections | Process CPU, cores | Machine CPU with the tunnel, cores | Resident, MiB |
|---|---|---|---|---|---|
| Leader | 435 | 100 | 0.45 | 1.52 | 148 |
| Follower | 65 | 0 | 0.20 | 0.44 | 77 |

## Other figures of earlier releases

None of these has been repeated on this release. Each link has the method and all runs.

| Measure | Result | Target |
|---|---|---|
| [The detector's share](past-measurements.md#peak) of the server's CPU time at peak, without its socket writes | 1.2-1.7% | 2% |
| Live heap per waiter, with 60,000 waiters | 1,528-1,540 bytes | 2,048 |
| Goodput of `gollard` [beside sums of all rows, backups or 40 listings a second](past-measurements.md#beside-bulk-work) | **94**-105% | 95% |
| The same beside 64 writers of 256 KiB rows | **20-94%** | 95% |
| Change of the lifetime p99 at peak, if an [operator command](past-measurements.md#operator-commands-at-peak) runs every 2 s | -1% to +4% | +10% |
| The same twice a second. Do not run `locks top`, `txn show` or `deadlocks` in a tight loop on a node's machine. | -3% to **+20%** | +10% |
| [30 minutes at peak](past-measurements.md#long-runs-at-peak) with small rows: commits; lifetime p99; resident memory of all nodes | 216 million; 10.5 ms, and **25.3 ms** on a busy host; at most 5.8 GiB in three samples | |
| Commit p99 in the first 15 s after a restart with 100 million rows | 90-184 ms | |
| `verify` on 1.1 billion records | 185 s and 3.1 GiB | |

## Overloads that lost goodput

These have lost goodput, or delayed other transactions:

| Limit | Load | Goodput, and other effects |
|---|---|---|
| CPU | `gollard` at [twice and five times](../docs/performance.md#overload) the capacity of one machine | 76-93%; 63% |
| | Small transactions that [use no credits](../docs/flow-control.md#admission-credits), at five times the capacity (this release) | 61-81% in the simulator, and 30-60% on one shared core |
| | `RunSteps` of 16 B on three nodes that share one core | 74-100% |
| | Transactions of 64 KB to 3 MiB from several `Client`s, or with a class name each | 26-64% |
| | Rows of 8 KB to 1 MiB, in a virtual machine that takes 30 µs to map a page | 49-100% |
| | About 60,000 first calls a second with a lock timeout, from one Go process on six cores | 67-86%. That process saturates, and calls return after their limit. |
| | The host of one machine takes half of its CPU time (this release) | Its [leaders leave](../docs/slow-nodes.md#balancing), but it can limit the writes as a follower. With more steal time, it causes elections and is avoided. |
| Locks | Tens of thousands of pipelined calls queue for one row | 60-86%. With rows of 8 KB 25-31%, and a healthy node was avoided. |
| | A stalled table whose transactions have 200 classes | It returns up to 6 s after the stall. |
| Links | Writes of 64 KiB to 1 MiB | As low as 77%. Cycles take up to 0.7 s, and small commits have a p99 of 1-4 s. |
| | Large pipelined calls of many `Client`s or classes, each of which may upload 1 MiB at once | 58-66% with twenty classes, and bystanders wait 7 s. Forty clients had cycles of 0.7 s, and more may exceed P3. |
| | Reads of 128 KB or more toward several `Client`s | 68-89%. Small transactions keep as little as 13% of their rate. |
| | Large replies to transactions without a deadline | Nothing paces them, so those hold their locks for as long as the replies queue. |
| | One link is much slower than the others, on nodes that share cores | Its node may not count as [slow](../docs/slow-nodes.md), and then limits the cluster. |
| Disks | The first 5 to 30 s of a write load | Up to twice what the disks sustain, because checkpoints are deferred. Later it can be half of that. |
| | Commits of 3 MiB; rows of 1 KB with a log that holds 8 s of the disk's bandwidth | 73-86%; 84% |
| | A sudden load of 16 KB rows at 300 IOPS | A fifth of the capacity for up to 12 s |

## Time until a slow node is avoided

The next table shows how soon a node is avoided.

| Fault | Cluster | Avoided after | Cycle p99 before; from 3 s on | Longest cycle |
|---|---|---|---|---|
| Sends 150 ms late | Five local nodes on five cores, 2,000 txn/s of 1 KB rows | 1.0 s | 9.5; 10.9 ms | 0.9 s |
| 300 ms round trip | | 1.0 s | 8.0; 10.2 ms | 1.1 s |
| 8 Mbit/s | | 1.8 s | 8.7; 11.7 ms | 0.9 s |
| A tenth of a CPU | | 1.7 s | 7.1; 7.6 ms | 0.1 s |
| Writes take 450 ms | | 0.8 s | 8.8; 10.4 ms | 0.8 s |
| Flapping | The same with 1 and 8 KB rows, nine runs | 2.1-4.3 s | | 0.7 s |
| Sends 150 ms late | Seven machines near their capacity, 100,000 txn/s of small rows | 1.1 s | Normal from 3 s on | 2.1 s, with 50 members |
| 50 Mbit/s | | 1.4 s | Normal from 3 s on | **2.7 s; 13 over 2 s** |

Each other row is one run. With other row sizes, the local p99s often doubled; they also rose by up to 70% without a fault. [The journal](slow-nodes.md#results) has all runs.

```sh
edgechase chaos --data-dir slow --seed 33 --faults slow-round-trip --rate 2000 --duration 24s --fault-interval 20s --fault-duration 14s \
    --param mean_wait=0s,cycle_share=0.05,rebooking_share=0,hot_share=0
```

## Comparison: one hot row

Commits a second, with `--workload hot-account`. A second shard adds an uncontended row before the hot one.
Each system has a client count that suits it: 1,024 pipelined or 64 interactive for edgechase, 16 for MongoDB and 4 for PostgreSQL.
The edgechase column is from [later runs](past-measurements.md#hot-rows-by-client-interface) on the same type of machine.

| Form | edgechase | MongoDB | Speedup over MongoDB | PostgreSQL |
|---|---|---|---|---|
| Pipelined | 70,000-76,700 | 2,450-2,690 | 26-31 | 2,960-3,450 |
| Pipelined, with a second shard | 41,600-49,200 | 75-85 | 490-660 | 2,940-3,310 |
| Interactive | 2,270-2,380 | 176-198 | 11-14 | 1,830-1,970 |
| Interactive, with a second shard | 1,460-1,540 | 61-69 | 21-25 | 1,600-1,680 |

No cycle can form in this load, and edgechase and PostgreSQL abort nothing. MongoDB aborts 2.3-4.1 attempts per commit in the last
three rows, which need a transaction.

## Comparison: breaking a cycle

A MongoDB transaction does not queue: one that writes a document that another has written aborts at once. So no cycle forms, and
the comparable event is that the retries succeed. Times are medians in milliseconds, at the client, from the request that closes the ring.
A run has 20 rings of 2 members and 4 of 50, on an idle system. Aborted members are retried.

| | edgechase | MongoDB | Speedup over MongoDB | PostgreSQL |
|---|---|---|---|---|
| 2 members: until one has both rows | 2.1-2.4 | 23-40 | 10-17 | 1.5-1.6 |
| Until both have committed | 6.8-7.5 | 49-73 | 7-10 | 4.0-4.4 |
| Aborts per ring | 1 | 5.1-7.0 | | 1 |
| 2 members, the second request 20 ms later: until one has both rows | 2.0-2.3 | 2.1-2.4 | **1.0-1.1** | 1.8-1.9 |
| Aborts per ring | 1 | 3.2-3.5 | | 1 |
| 50 members: until one has both rows | 11.0-11.4 | 4.2-5.5 | **0.4-0.5** | 3.7-4.2 |
| Until all have committed | 93-107 | 126-142 | **1.2-1.5** | 40-52 |
| Aborts per ring | 1 | 91-99 | | 1.3 |

PostgreSQL has a `deadlock_timeout` of 1 ms here. With its default, it takes 1 s.

## Comparison: CPU per commit

Microseconds, summed over all server processes. Fixed rates run `gollard`'s transfers, with their hot set. The highest rate is a closed loop of `uniform`.

| Transactions a second | edgechase | MongoDB | PostgreSQL |
|---|---|---|---|
| Pipelined: 1,000 | **3,330-3,600** | 15,800-16,400 | 309-313 |
| 5,000 | **1,300-1,380** | Not sustained | 282-287 |
| 20,000 | **610-634** | Not sustained | 296-320 |
| Highest | 89-95 at 211,000-235,000 | 10,200-11,800 at 1,910-2,250 | 334-344 at 35,000-40,000 |
| Interactive: 1,000 | **4,010-4,100** | 19,700-20,800 | 605-666 |
| 5,000 | **1,510-1,580** | Not sustained | 565-640 |
| 20,000 | **520-661** | Not sustained | 709; not sustained in two runs |
| Highest | 101-107 at 168,000-189,000 | 11,700-12,700 at 1,800-1,980 | 715-761 at 17,700-20,600 |

The CPU goal is met only at the highest rate. At most loads that one PostgreSQL server sustains, it is cheaper.

## Comparison: method

The systems run in turn, three times, on the [32-core virtual machine](../docs/performance.md) that also runs the load generator. They get the same
transactions from the same runner, which retries aborts after a backoff that doubles from 1 ms to 1 s. Each load lasts 2 s, and rates and CPU time
omit its first second. The table has 400,000 rows. After every load, each written row must pass the [balance check](../docs/benchmarking.md).

| Form | edgechase | MongoDB | PostgreSQL |
|---|---|---|---|
| Interactive | A call per lock, and one for the writes and the commit | `findAndModify` per lock, one `update`, and the commit | `SELECT ... FOR NO KEY UPDATE` per lock, and one round trip for the updates and the commit |
| Pipelined | One call | One `$inc`; for several rows, one `update` of them all in a transaction, and the commit | Prepared `UPDATE ... SET balance = balance + $2` statements and the commit, in one round trip |

MongoDB has no shared locks, so it does less: they are plain reads, which its pipelined form omits. With two shards, fewer of its transactions are cross-shard.
`tools/peerbench` has the MongoDB driver and PostgreSQL's pipelined form. It is a separate module, and no part of the `edgechase` binary.

## Limits of the 2 s bound

Rings, on the first two releases:

| Condition | Longest ring always within 2 s | Shortest that exceeded it |
|---|---|---|
| One machine, idle | 8,000 | Longer ones were not run |
| One machine, peak | 2,000 | Longer ones were not run |
| One machine, overloaded or starved of CPU | 50 | 300 |
| Nine machines, idle, 80 ms round trips | 32; 24 on a new cluster | 40 |
| Five nodes and their load on 4 or 8 cores, under `chaos --workload rings --rate 3000 --overlap` | 1,000 | Longer ones were not run |
| The same on 3 cores | 499 | 500 or more; up to 2.4 s |
| A shard with two slow disks | None: cycles took 3.4 s | 2 |

Each victim costs CPU for every shard where it holds locks. With 5 nodes on 32 cores, the 2 s of P3 hold for these bursts:

| Cycles that close at once | Limit |
|---|---|
| Spread over all shards | About 50,000 victims with five rows each, or 1,000 that all share 1,000 rows. 1,400 that share 1,400 take 1.6 to 2.2 s. |
| On one row, whose event loop resolves them all | 40,000 victims. Beside peak load they take 1.9 s, and **2.4 s or more** if cores are short. |

Above 2,000 members, both abbreviate each key and label of over 48 bytes, except the victim's, to its first 24 bytes, `...` and a hash. A search by text sees only that.
With the largest keys and labels on twelve busy cores, a ring of 60,000 took **2.7 s**, and **4.6 s** if it grew at one end.

Larger bursts, or fewer cores, take longer. On ten cores, the first two take 4 to 5 s and 2.4 to 3.1 s, without a `LOCK_LOST`.
Other tables slow down meanwhile: beside the 1,000 transactions, their p99 is about 100 ms on 32 cores, and 200 ms on ten.

With 300 ms to one node, isolated cycles of two were broken within 2 s. Longer cycles, dense graphs and cycles that met a leader move took up to 4.5 s.

```sh
edgechase chaos --data-dir slow --shards 40 --faults none --link-round-trip 300ms --link-cap-nodes 2 \
    --workload rings --param size=2,extra_rows=1 --rate 40 --duration 30s
```

At a round trip of 80 ms, rings of 64 take up to 1.5 s with prepared jumps, and rings of over 128 are late.
On ten cores, deadlocked transactions with 65 MB of keys on one shard delay unrelated ones by up to 0.6 s.

## Cluster version 8 against the seventh release

These runs alternated with the seventh release, whose figures follow each semicolon. They are from the middle of that work.

| Measure | 1 KB rows | `--param value_bytes=0` | Target |
|---|---|---|---|
| Commits in the median second | **101,000-102,000;** 81,000-90,000 | 106,000-107,000; 107,000 | |
| Lifetime of 2-6 member cycles: p50, ms | 21-22; 11-12 | 4.3-7.8; 5.0-6.8 | |
| The same, p99 | **71-81;** 61-70 | **15-29;** 22-29 | 8 |
| Commit call: p99, ms | **159-176;** 225-268 | **32-53;** 40-51 | 20 |
| Server CPU per commit, all replicas, µs | **214-217;** 229-242 | **171-174;** 177-179 | 170; 120 |

| Load | Commits a second | Server CPU per commit, µs | Relative to the seventh release | Target |
|---|---|---|---|---|
| `uniform` in a closed loop, small rows | 219,000-231,000 | 77-78 | 0.77 | 0.8 |
| The same with 1 KB rows | 85,000-87,000 | 232-244 | **0.88** | 0.75 |
| With TLS | 75,000-97,000 | 217-250 | **0.79** | 0.75 |
| `gollard` with 1 KB rows, offered 70,000 a second | 61,000-67,000 | 303-330 | **0.84,** where that release was overloaded | 0.75 |
| With TLS | 66,000-67,000 | 303-312 | **1.05** | 0.75 |

A commit of `gollard` allocates 5.1-9.1 KB and writes 7.0-**7.7** KB. The largest single cost with such rows is compression, at 15%. The journal has the [cost by stage and by client interface](work-per-commit.md#against-the-release).
The binary of a release archive is compiled with a profile, and takes 5% less in a closed loop with small rows.

A commit costs more at a lower rate, because nearly every message then has a packet of its own and wakes a core. A node whose loops are over 55% busy
runs them [on common ticks](node-ticks.md) of up to 2 ms. At the full interval, `uniform` at 120,000 a second saves 17% of the CPU time, and a commit call takes 11.5 ms instead of 7.4.

The generator takes **50 µs** for a transaction of `gollard` with 1 KB rows at 70,000 a second, against 77-80 in the seventh release; the target is 32.
The table has the client's CPU time in µs for a transaction that reads and writes two rows, and after a semicolon that of the seventh release.
It is from `tools/clientcost`, with three nodes on 8 cores of a shared machine, in three alternated runs. The [journal](client-core.md) has the causes.

| Row size | `Txn` | `AsyncTxn` | `RunSteps` |
|---|---|---|---|
| 16 B | 36-46; 40-48 | 16-22; 24-25 | 24-31; 26-36 |
| 1 KB | 46-55; 72-79 | 25-30; 42-44 | 41-44; 64-71 |
| 64 KiB | 430-450; 500-580 | 400-440; 430-460 | 340-410; 420-490 |
| 1 MiB | 5,000-5,400; 7,100-7,700 | 5,300-6,100; 5,900-6,700 | 4,600-5,300; 4,800-6,100 |

### Other runs of that time

| | 2.5 million of 1 KB | 25 million of 1 KB | 25 million of 100 bytes |
|---|---|---|---|
| Load: CPU per row; size; files | 13 µs; 1.3 GiB; 130 | 16 µs; 13 GiB; 284 | 15 µs; 2.6 GiB; 349 |
| Compaction per row of the load | 245 bytes; 358 for overwrites | 414 bytes; 370 for overwrites | 1,013 bytes; **1,219** for overwrites |
| Key index, by arithmetic | 25 MB | 250 MB | |
| Disk reads per miss; reads in flight; misses per second | 1.01; 80; 39,000 | 1.01; 70; 34,000 | 1.04; 87; 72,000 |
| Scan, rows per second | 134,000 | 172,000, in its first minute | 535,000 |
| A node at 300 transfers a second: start; memory; open files | 0.6 s; 436 MiB; 148 | 0.9 s; 727-955 MiB; 297-320 | |

A node with `--disk-read-latency 1ms` and that shard of 25 million rows commits all of 300 `uniform` transfers a second from its start. In three runs of 20 s on three nodes, the p99 was 27, 40 and **148** ms.
After the leader's death, one second had a p99 of 0.6 s in two of them. In the third, on an overloaded host, the backlog grew to **13 s.**
With 256 clients it commits 7,600-8,300 a second, with 35 reads in flight. With `--disk-iops 3000` too, misses use 84% of the operations, the first seconds have a p99 of **200 ms**, and a scan reaches about **45,000** rows a second.

| Rows; size | Rebuild | Move | Backup |
|---|---|---|---|
| 0.5 million; 270 MiB | 2.7 s, 81% of the disk; 20 files, 256 MiB of memory | | 4.6 s, **46%**; 431 MiB of memory |
| 1 million; 539 MiB, three runs on six free cores | 88-92% | 68-70% | 76-78%; **35-52%** on busy cores |
| 5 million; 2.6 GiB | 24 s, 90%; 50 files, 270 MiB | | 32 s, 67%; 644 MiB |

With six cores of its own, a backup of 2 million rows reaches 140-185 MiB/s without a cap.
Beside 4,000 transactions a second on disks of 25 MiB/s, a rebuild keeps 99% of the goodput and copies 10 MiB/s.

| Rows, changes; size | Writing, without the feed | Export of all rows | Export of one tag |
|---|---|---|---|
| 1,000, 10,000; 220 KiB | | 0.02 s | 0.02 s |
| 10 million, 40 million numbers; 968 MiB | 8 million changes a second | 25-27 s, 480 MiB of memory | 2.8 s |
| 1 million, 3 million of 1 KB; 2.7 GiB | 580,000 a second | 12 s, 530 MiB | 2.8 s |

Beside `--workload uniform --rate 8000 --param value_bytes=1000,rows=300000 --pipeline --duration 30s` on three nodes, `backup --follow` used a fifth of a core and 60 MiB, and its `latest_time` was at most 1.0 s old.
Restoring that archive of 465 MiB took 2.4-3.0 s, and a backup of the same 269,000 rows 1.1-1.3 s. On a busy machine, restoring the second archive of the table took 59 s, 12 s of it for the load.

| Size and faults | Result |
|---|---|
| 360 two-core servers at 108,000 a second, with a power loss of ten and a half-and-half partition | `verify` [passes](thousand-machines.md). The longest cycle without a fault took 1.7 s. |
| 900 two-core machines at peak, on an earlier release, with power losses, a pause and a half-and-half partition | **Violates P3 and P9:** 61 cycles lasted over 2 s, and two victims got `LOCK_LOST` instead of `DEADLOCK`. Both causes are fixed in small reproductions; the fixes are untested at that size. |
| 100 processes at 1,000 txn/s, or 200 at 500, on 20 shared cores, with kills, pauses and partitions | Passes. 200 at 2,000 txn/s saturate those cores, and **violate P3 and P9.** |
| 1,000 simulated nodes, with those faults and ten slow nodes | Passes. The partition ends a third of the open transactions as `LOCK_LOST`. With up to 65% steal time and stalls of 400 ms, 22 cycles after the heal [**violated P3**](starved-machines.md#after-a-heal); that run predates the last fixes. |

With twice the `gollard` and three times the `dense` load, a node that lost nine tenths of its CPU time made five cycles last 2.0 to 2.1 s.

P3 does not hold for dense graphs while all nodes pause for tens of milliseconds at a time. It held with random pauses of 24 ms for 60% of the time, and
failed with 40 ms for 77%. Avoid hosts with that much steal time.
