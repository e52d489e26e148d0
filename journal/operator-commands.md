# Explaining a loaded cluster

## Problem

The operator's commands read state that only the event loops may touch, and every probe hop waits behind whatever
a loop is doing. The target is a p99 cycle lifetime at most 10% higher while they run.

## Decisions

The rejected options were estimated, not built.

- **Chains come from a copy of all waits.** Following a chain hop by hop takes two sequential calls per member, 600
  at depth 300. The copy takes one call per node at any depth, and `locks top` needs it anyway. It costs the same for
  a short chain, and is not atomic, so the analysis tolerates cycles and transactions that wait twice.
- **A loop copies about 256 entries per visit.** The cursor runs down the shard's transaction list, because removal
  only moves entries down. With 67,000 waiters, a CPU profile of 10 runs showed 20 ms of loop time per node and run,
  0.25 ms per shard. Encoding runs off the loop, and the graph (0.4 s of CPU) is built by the caller.
- **Certificates have only a time index.** An index by label, key and member would add replicated writes for each
  member of each cycle. A transaction ID contains its begin time, so a victim is found by searching forward from it.
- **Shards are merged in rounds, not with a heap.** A heap refills one shard at a time, which makes a selective
  search sequential.
- **An operator's cancel is an event record,** synced before it takes effect. At first `verify` needed a line in the
  fault schedule, which excused every cancel in a period.
- **With TLS, `edgechase dashboard` serves the page on loopback.** Importing the operator's key into a browser would
  give that browser more than read access.

## First measurements

5 nodes and 400 shards on one 32-core machine that other jobs kept at a load average of 40 to 90.
`scripts/measure-commands.sh` then ran all commands back to back in alternating periods. The load was `gollard` at
11,000 txn/s with `mean_wait=5s`, `hold=10s` and `cycle_share=0.02`, which gives 60,000 waiters.

| Command | Median of 14 (ms) | Maximum (ms) |
|---|---|---|
| `status` | 48 | 83 |
| `locks top` | 416 | 543 |
| `txn show` | 337 | 550 |
| `txn cancel` | 32 | 46 |
| `deadlocks list` | 200 | 343 |
| `deadlocks show` by certificate, victim, label | 53, 166, 158 | 76, 330, 380 |

Time from a cycle's close to its decision, which excludes the release:

| Run | p50 with, without commands (ms) | p99 with, without (ms) |
|---|---|---|
| As above | 4.6, 3.9 | 42.0, 30.9 |
| As above, commands under `nice -n 19` | 3.1, 2.9 | 25.1, 33.5 |
| 12,000 txn/s, page included* | 8.8, 6.5 | 73.5, 66.2 |
| 120,000 txn/s offered, 86,000 carried, 2 rounds* | 151, 78 | 839, 271 |
| 120,000 txn/s offered, 50,000 carried, 3 rounds* | 71, 51 | 810, 364 |

\* An earlier script ended a period when its commands ended, which assigns more of any slow interval to them.
The third and fifth runs overlapped.

**These runs do not show that the 10% target is met.** Four of five exceed it. The commands competed with the nodes
for cores, and the one run in which they yielded showed no increase, but the noise is larger than 10%. On the
overloaded cluster every command still answered within 3.3 s.

With 2,185,512 certificates, after a restart and without load:

| Command | Duration |
|---|---|
| `deadlocks list` | 0.18 s |
| `deadlocks list --json`, all | 56 s, in 177 MiB, no duplicates |
| `deadlocks show` of the oldest, by certificate or by victim | 0.03 s, 1.3 s |
| The same by label: a full scan, during which a node was killed | 12 s |

## Removing the cost

At peak, all eight commands every 2 s then raised p99 by a median 13% ([peak-measurements.md](peak-measurements.md)).
Each command was profiled in a loop for 4 s, against 60,000 standing waiters and 6,000 certificates on 8 shared cores.
Milliseconds per run, before and after de329e5; the node figures rest on few samples, and the machine was busier afterwards:

| Command | Event loops of one node | That node's admin work, loops included | The command's own CPU |
|---|---|---|---|
| `version`: start-up only | | | 20, 23 |
| `status` | 0.5, 0 | 1.6, 1.6 | 58, 52 |
| `locks top` | 16, 4.7 | 18, 8.8 | 343, 181 |
| `txn show`, 300 deep | 16, 8.4 | 22, 14 | 294, 161 |
| `deadlocks list` | 1.0, 0 | 20, 6.8 | 210, 94 |
| `deadlocks show` by certificate | 0.5, 1.0 | 2.4, 2.5 | 54, 64 |
| The same by victim | 1.8, 2.4 | 16, 5.6 | 158, 91 |
| The same by label | 1.7, 0.4 | 17, 6.5 | 157, 82 |

- **Listing waits** hashed each key twice and allocated per lock on the loop. It now follows pointers into reused memory.
  The pages were base64 in JSON, and are now binary. The graph no longer sorts waiters or builds a set per traversal.
  These were measured only together, in the rows of `locks top` and `txn show`.
- **A certificate search** made 400 HTTP calls, and now makes one per node. A node decodes only the certificates that contain
  the bytes searched for. Five searches of 6,021 certificates gave identical output before and after.
- **`txn show`** lists no waits if the coordinator says that the transaction is not in a lock call.
- **One processor for the command,** not included above: `status` took 53 ms of CPU instead of 66, `locks top` 162 instead
  of 233, and `deadlocks list` 57 instead of 133. It had been reverted once, on a p99 comparison too noisy to show any gain.

Not kept, or not built:

- Without garbage collection `locks top` saves another quarter, but its memory is unbounded.
- Following a chain hop by hop is cheaper only for short chains: a call cost about 0.5 ms of CPU, so 600 cost more than the listing.
- Counting instead of listing the waiters that hold no lock would save nothing here, because queued bookings hold their own row.
- `locks top` cannot ask for less: each of 30,000 chain links has one waiter, and only the whole graph shows which root blocks most.

The two changed endpoints are under `/api/v2`. During an upgrade, commands cannot read them from nodes of the other version.

## Each command's effect at peak

`scripts/measure-commands.sh` divides one run into shuffled windows of 0.5 s with one command or none, and takes whole
lifetimes from `verify --lifetimes`. One stall delays dozens of cycles, so its 90% intervals resample windows, not cycles.
On synthetic data it reported +21% (+17 to +25) for a true 20%.

At aae5201, 370 s at 120,000 txn/s with a median of 70,408 waiters, commands on the nodes' machine, and `verify` passing on
the event logs. Each command ran 58 times without failure, and has about 17,000 cycles. The baseline's p99 was 7.9 ms.

| Command | Duration; own CPU (ms) | p50 | p90 | p99 (interval) |
|---|---|---|---|---|
| None (control) | | -2.0% | -4.7% | -7.7% (-17 to +1) |
| `status` | 62; 57 | +1.6% | +3.1% | +4.1% (-9 to +20) |
| `locks top` | 252; 217 | +1.7% | +3.5% | +4.5% (-13 to +24) |
| `txn show` | 204; 168 | +4.1% | +7.1% | +9.4% (-9 to +26) |
| `txn cancel` | 26; 22 | +0.4% | +0.2% | +0.3% (-16 to +24) |
| `deadlocks list` | 132; 89 | +5.1% | +6.1% | +0.2% (-10 to +14) |
| `deadlocks show` by certificate | 63; 59 | +1.3% | +0.2% | -4.0% (-14 to +7) |
| The same by victim | 114; 66 | +2.4% | +4.0% | +7.6% (-10 to +39) |
| The same by label | 130; 66 | +4.3% | +6.3% | **+15.4%** (-9 to +50) |

Wrong guess: 17,000 cycles would resolve 10% of a p99. The tail comes from a few stalls, so no interval excludes 0, and only one
command's excludes 10%. An earlier run of 270 s resolved nothing: its virtual CPUs waited 1,375 s for the host instead of 19,
the baseline's p99 was 69 ms, the control gave +14% and the commands -31 to +17%. There, `locks top` and `txn show` raised p50 by 16%.

These windows run a command twice a second. The script has since gained a pooled row and a column for one run in 2 s, which
the runs above do not have.

## Six runs at 54e7d06

In four quiet runs of 190 s, a command changed the p99 of its own windows by -16 to +47%. The plan was to pool all six, and that gives +7.5% (-7 to +25) for all commands,
against +11.8% for the control. But the host took nine cores during the fifth, which then supplies most of the pooled tail, and 28 commands failed in
the last two. `txn cancel` was above 0 in all four quiet runs (+31, +47, +3 and +11%), with every interval including 0. Its windows always
follow those of `locks top` and `txn show`, so an effect of these on the next window would count against it.

## An hour of windows at 835ecc7

An empty window now separates `txn show` and `txn cancel` from the `locks top` that supplies their argument, and `txn cancel` fell to 0 and +8%.
docs/performance.md has a run of 30 minutes and six pooled runs of 330 s. Each of the six gave +5 to +11% for all commands together.
Before them we had defined a second pool, without runs in which the host took over half a core. It drops one run, and gives +7.5% for all commands, +20% for
`deadlocks list`, +13% for `deadlocks show` by certificate and +10% for `txn cancel`; at one run in 2 s, none exceeds +6%. A trial run of
420 s at 02e6fe2 gave +11% together, and up to +24% for one command and for the empty window.

The commands above 10% differ in every pool, so most of that is noise. `locks top` and `txn show` are consistently near 10% while they run.
