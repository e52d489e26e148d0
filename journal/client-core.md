# One client core, and the CPU time of the client

## Problem

At 0fdc673b the client and the generator took 79 µs for a transaction of `gollard` with 1 KB rows. The goal is 0.7 times that, and the target 0.4.
[Earlier work](cost-of-a-commit.md#the-client-and-the-generator) had reached 0.9. `Txn` and `AsyncTxn` also each had their own rules for resumes, cancels, lost replies and uploads, and those differed in small ways.

## One core

An `attempt` has the whole protocol, and never blocks. Replies, timers and the ends of waits reach it through an *executor*: a `Pipeline`, or a `Txn` with a mutex.

| Option for `Txn` | Verdict |
|---|---|
| Shared internal pipelines, whose receivers decode | A credit would return before its goroutine runs, so a saturated client would begin ever more transactions. |
| **Each `Txn` is its own executor. Its caller handles replies, and each callback gets a goroutine.** | Chosen. Callbacks are rare, and the core relies on no order among them. |

A stream now has one table of handles instead of four maps and a table in each pipeline. A reply is copied once into a pooled buffer, and a value once more for the application.
The fallbacks for nodes that cannot resume pipelined calls are gone, and such a node is refused. Those for 0fdc673b remain: it names no primary key, and grants no credits.
Without snapshots and restores, the package went from 6,771 to about 6,400 lines, and `Txn` from 98 methods to 39.

The simulator still has its own client. The core starts timers and goroutines in three functions and its watchdog, and reads the clock in a few more; those would have to move behind the executor, and streams behind an interface.

Where the two had differed, the stronger rule won. An idle `AsyncTxn` whose first search for a node has timed out now searches again at its next call. Only an attempt that waits for a node has a goroutine.

`tools/audit` passed 52,000 transactions beside kills, pauses and drains. A stress program with all three interfaces, cancels and proxies that drop replies had no wrong result and no data race in 78,000 operations and 64 faults.

## Where the time went

`gollard` at 10,000 a second on 8 cores, before these changes: the Go scheduler 28%, gRPC's writer and reader with their system calls 23%, its streams 9%, and the event loops 34%.
A round trip passes five goroutines, and beside an idle processor each hand-over wakes a thread. That costs these virtual machines more than the few calls that it carries.

## What each change gains

Generator µs per transaction, one run each unless a range is given. *Small:* 25,000 a second on three nodes and 12 cores. *Large:* 70,000 a second on five nodes and a quiet 32-core machine.

| Change | Machine | Without | With | Price | Kept |
|---|---|---|---|---|---|
| Raw system calls | Small | 77 | 79 | | No |
| Writes at common ticks of 1 ms | Small | 79 | 70 | 0.2 ms a lock call | Yes |
| Reads and arrivals too; ticks of 2 ms | Small | 70 | 65; 56 | 0.6; 2.2 ms more | Reads, by commit latency |
| Only the processors that the load needs | Small | 77 | 56 | A burst waits for the next samples of 100 ms | Yes |
| Those two, the core and borrowed values | Large | 77-78 | 60-62 | | |
| Recycled transactions, padded streams, earlier ticks | Large | 60-62 | 58-60 | | Yes |
| A prefetched flat table for the expected balances | Small | 3.7% of the profile | 5.3% | Its growth faults each page twice. | No |
| Huge pages | Small; large | 55-56; 59 | 54-63; 50 | None seen on the large one | Yes |
| Arrivals on a grid of 1 ms | Large | 59 | 57 | 0.5 ms of lag | No |
| Loops 80% and processors 85% busy | Large | 59 | 53 | The p99 of commits rose from 25 to 44 ms. | No |
| Each loop takes a fixed fifth of the shards | Large | 59 | 53 | A hot shard would have one loop. | No |

**Wrong guess: that the cost is in copies and allocations.** `Txn` allocates a quarter of the bytes, which saves a third of its time with 1 KB rows, but the generator gained most from fewer threads and page faults.
**Huge pages were [rejected before](long-runs.md)** for their first touches. The nodes' prefaulter has since been written, and now serves the generator too.

## Result

`gollard` at 70,000 a second for 12 s on the large machine, each version with its own nodes, alternately:

| Version | Generator, µs | Of 0fdc673b |
|---|---|---|
| 0fdc673b, nine runs | 77-80 | |
| 42e0a955 | 60, 62, 60 | 0.78 |
| 88c64df2 | 57.5, 60.1, 59.3 | 0.75 |
| **cd126dcb, with huge pages** | **49.7, 50.3, 50.3** | **0.64** |

The goal of 0.7 is met, and the target of 0.4 is missed. In the last series a lock call took 3.3-3.4 ms against 3.0-3.8, a commit 9.0 against 9.5-11.9, and the p99 of the schedule lag was 2.3 ms against 10-15.

[docs/performance.md](../docs/performance.md#the-go-client) has the interfaces by row size, with both clients on the same nodes. With 1 KB rows they take about 0.65 times their earlier time, and with other sizes 0.7 to 0.95.
An idle transaction takes 2.1-2.4 ms against 2.0-2.3. With rows of 1 MiB the rates were lower in seven of nine pairs, 50-117 against 82-136 a second. The new client always ran second, on a fuller store; that was not separated.

## A read of one row

`RunSteps(Read(key))` is one round trip from the client. Its shard then needs one to a follower, and on an idle shard a log entry. This is unchanged.

| Option | Verdict |
|---|---|
| Answer under the lease | P5 would then depend on clock rates: a leader with a [hidden pause](hidden-pauses.md) would commit stale reads, which two tests and `spec/confirmed_reads.pml` exclude. `Begin` and `Get` already return such a value, unvalidated, in one round trip. |
| The client also asks a follower for its term, in parallel | One round trip, and no clock. The client would need each shard's replicas and a connection to one, and the read could not have a lock point. Not built. |

## What stands in the way

- Over half of what remains is the event loops' own work, about 7 µs for each of a transaction's four calls. The profile is flat: copies have 7%, documents 5%, the recorder 5% and the expected balances 4%.
  It is cache misses on state that another core wrote last. A loop that owned its streams would avoid many of them: the fixed shares above are a rough form of that.
- A `Txn` with small rows gains little. It pays for two goroutine switches, and without `TxnOptions.Class` about 3 µs for its call stack.
- Rows of 1 MiB cost about 1.2 µs per KB that is sent or received, mostly in the kernel and in gRPC's frames of 16 KB.
