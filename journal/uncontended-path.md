# The uncontended path

## Problem

Gateway, coordinator, shard and applies took 60% of a saturated commit with small rows: 44 of 73 µs on three nodes. [Earlier work](cost-of-a-commit.md) had left that unchanged.
The goals are 0.75 times the CPU time of 0fdc673b with 1 KB rows, and 0.8 times with small rows.

## Result

**These changes save about an eighth of a saturated commit with small rows, and a twentieth with 1 KB rows. By themselves they meet neither goal.**
A commit of small rows allocates half the bytes. The protocol is unchanged.

**With the other changes up to 0d237629, both goals are still missed.** `scripts/measure-commit-cost.sh` on five nodes and 32 cores, three alternated runs of 10 s, without `verify`.
Each version used its own generator. The host made the cores wait for 1-6% of each run.

| Server CPU per commit, µs (thousands of commits a second) | 0fdc673b | 0d237629 | Ratio of the medians | With profile-guided optimization |
|---|---|---|---|---|
| Small rows, closed loop | 92-97 (183-196) | 77-81 (218-235) | **0.83** | 74-84 (193-243) |
| Documents, closed loop | 252-257 (74-79) | 234-254 (81-92) | **0.95** | 226-239 (87-93) |
| `gollard`, 70,000/s offered | 376-389 (48-50) | 302-336 (57-66) | **0.81** | 279-318 (61-65) |

0fdc673b was further overloaded in the last row. Another comparison at that rate, over whole runs on new clusters, had 303-307 µs for it and 313-314 for cd126dcb.
That row now allocates 6.3-8.7 KB a commit instead of 38-40, and writes 7.8-8.0 KB instead of 7.2-8.5.

## What a transfer does

`BenchmarkCommit` in `internal/engine` runs several nodes on one goroutine, without sockets or files. Its transfer locks three rows in three calls, and writes two.

| Per commit | One shard | Two shards | Changed |
|---|---|---|---|
| Client calls, each decoded and answered | 4 | 4 | No |
| Messages, each encoded, queued and decoded | 8 | 12 | Their encoding |
| Raft commands, each applied three times | 1 | 4, in 2 entries that it waits for | No |
| Event records | 4 | 6 | No |
| Allocated objects; bytes | 7; 2,780 | | 2; 900 |
| The same, if two thirds of the transfers have two shards | | 21; 4,130 | 8; 1,710 |

The machine is a 32-core AMD EPYC guest without hardware counters. A dependent load takes 15 ns in 1 MiB, 140-170 ns in 16 MiB and 190-270 ns in 256 MiB.
A cache line takes 300 ns from one core to another. The engines needed 12-15 µs for a transfer whose state was cached, and 22-33 µs with the state of five nodes at peak.
So about half of the cost was cache misses, and half instructions.

## Changes

Successive runs of one binary differ by 20%. So the benchmark's figures are CPU times of two binaries that shared one core at the same time,
and *paired* clusters ran on the same 12 cores: three nodes, 180 shards, small rows in a closed loop. One run each, as ratios to the row above.

| Change | Cached | Peak state | Paired clusters |
|---|---|---|---|
| A fixed layout for the four frequent messages; varints as one word | 0.87 | 1.01 | |
| Prefetches for a whole slice of messages; one hash per lock | 1.03 | 0.85 | 0.92, with the row above |
| Reused transactions and locks (a prototype) | | 0.98-1.01 | 0.95 |
| Reused buffers and messages of a commit | Not measured alone | | |
| **All** | **0.85** | **0.84** | See below |

- **The layout** gains nothing by itself at peak: the time in the decoder was the miss on the payload, and moved to the next instruction.
- **Prefetches** used to precede their own message, and so overlapped only its misses. A slice of 16 now takes each of the dependent steps together: payload, hash slots, transaction and row, grants, their slots.
  A shard's own 65 cache lines were prefetched for every message and entry, and now are once per round.
- **Reuse** gains only on real processes. In the benchmark, 20 loops share one cache, so a pool is as cold as new memory.

Server CPU per commit through `tools/clientcost`, with only these changes, as ratios of three paired runs:

| Rows | `Txn` | `AsyncTxn` | `RunSteps` |
|---|---|---|---|
| 16 B | 0.89-0.91 | 0.86-0.87 | 0.90-0.96 |
| 1 KiB | 0.92-0.97 | 0.80-0.98 | 0.91-0.95 |
| 1 MiB | 0.94-1.02 | 0.89-1.04 | 0.95-1.13 |

With `gollard` at 2,000/s, three alternated runs, a commit had a p50 of 2.2-2.3 ms against 2.3-2.4 before, and a victim waited 3.1-3.5 ms against 3.3-3.6.
The p99 of a commit was 6, 16 and 16 ms against 7, 8 and 7, on a disk that other loads shared.
Four more pairs on a busy machine had 14-23 ms against 12-25, and a p50 of 3.0-4.2 ms against 2.6-4.6.

### Reuse without reference counts

Dozens of timers, queues and callbacks keep a transaction beyond its end, and many rely on its final state. Counting those references, or checking a generation in each, would burden every feature.
So reuse is the exception: the ordinary `find`, the lists and every lookup of an existing lock leave the record to the collector for good. Only the handlers of lock and commit messages *borrow* it,
and share it where their own slow branches keep it. A transaction that waits, or lives through a periodic check, is thus allocated as before. That is a third of those in `gollard`.

Tests poison a released record, and delay its reuse. The first poison was too weak: a stale timer or snapshot hold took it for an ended transaction, and three builds that each lacked calls of `Share` passed.
Now 60 seeds of the simulator fail for three of five such builds. Those without the call in `newGrantRead`, or in a snapshot's hold, still pass.

## Not kept

| Option | Result |
|---|---|
| A loop delivers its messages to itself after each slice, not at the end of the round. A call to a local shard then completes in one round, like a function call. | Paired: 1.01 in a closed loop, and 0.98 with `gollard`. At 55,000/s, a transfer's p50 was 22, 22 and 28 ms against 16, 17 and 27. |
| Profile-guided optimization | 0.86 for the cached benchmark. Paired: 0.93 in a closed loop, and 1.00 with `gollard`. On 32 cores, 0.95-0.99, within the noise. Each cold build takes 6 core-minutes. |
| A direct call without encoding | Not built. Encoding, queueing and decoding local lock calls take about 8% of the server, of which perhaps 60% could go. Its misses could no longer overlap with those of other calls. |
| Placing a coordinator on the loop of its first shard | The Go client already does. |
| Fewer commands per cross-shard commit | `CommitPrepared` and `ForgetDecision` already share later entries. |
| A cheaper detector | Waits and probes take about 7% of `gollard`, and nothing without a wait. A probe that overtakes a backlog is decoded twice. Not changed. |

Wrong guess: the host disables speculative store bypass, which would explain why trivial functions are slow. A load after a store with a late address was not delayed.

## What stands in the way

With small rows in a closed loop, in µs per commit, from two profiles of three nodes on 12 cores. The second has the prototype of the reuse, but not the reused buffers.

| Stage | Before | After |
|---|---|---|
| Shards' messages, with row reads | 19.1 | 11.5 |
| Coordinators' messages | 6.9 | 3.9 |
| Prefetches for a slice | | 3.1 |
| Client calls on the loop | 8.2 | 7.1 |
| Applies, with row writes | 7.2 | 6.8 |
| Raft, logs, sockets, gRPC, checkpoints, schedulers and dispatch | 31.6 | 31.6 |
| **Total** | **73** | **64** |

- No function of the transaction path has 2% any more, apart from the prefetches and `memmove`. A cached lock call still takes 2 to 3 µs through about 200 small functions,
  most of them checks for a failover, a snapshot, credits or admission. Only removing those from the path, or inlining them, can lower that.
- With 1 KB rows this path is 35% of the cost. Checkpoints take 16%, system calls 16% and compression 10%, in part within the former.
- Below saturation a commit costs twice as much, because slices and entries are short and each wake-up finds the loop's state in another core's cache.
