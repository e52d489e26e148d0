# The cost of a commit

## Problem

At 0fdc673b a commit of `gollard` with 1 KB rows takes 213 µs of CPU, summed over its three replicas, allocates 38 KB and writes 8.7 KB to disk.
A prototype with sockets, three synced logs and two-phase commit takes 18 µs. [cpu-per-commit.md](cpu-per-commit.md) has the earlier work, on small rows, and [uncontended-path.md](uncontended-path.md) and [saturated-loops.md](saturated-loops.md) later work.

## Result

**A commit allocates about a third of the bytes, and writes a sixth fewer. Its CPU time is unchanged, so the goal of 0.75 times is missed,** as are 0.8 times for small rows and 0.7 times for the generator.

`scripts/measure-commit-cost.sh` on five nodes and one 32-core virtual machine; 0fdc673b and f9cd87ad alternated, three runs each. The latter also has the new admission, retained logs, increments and key index.
This machine needs 277-315 µs for the commit that took 213 elsewhere. `verify` passes the first two rows and the last; the others ran without it. Loads last 12 s in those two rows, and otherwise 4 or 5 s.

| 0fdc673b; f9cd87ad | Commits a second | Server CPU, µs | Allocated, KB | Written, KB | Generator, µs |
|---|---|---|---|---|---|
| `gollard`, 70,000/s offered | 51,000-71,000; 57,000-67,000 | 277-359; 296-324 | 36-39; 10.3-14.2 | 7.2-8.8; 7.2-7.9 | 82-95; 75-89 |
| `uniform` with documents, closed loop | 61,000-71,000; 45,000-80,000 | 266-297; 266-318 | 44-46; 16-20 | 13.7-13.9; 9.8-10.7 | 78-85; 68-83 |
| The same with TLS | 55,000-80,000; 83,000-89,000 | 254-282; 236-250 | 43-44; 20-21 | 11.2-12.8; 9.4-10.1 | 75-86; 65-68 |
| Small rows, closed loop | 199,000-207,000; 191,000-202,000 | 90-93; 92-94 | 6.6-6.7; 4.1-4.2 | 1.0-1.1; 0.9 | 36-37; 37-38 |
| Rows of 1 MiB, closed loop | 94-111; 120-127 | 99,000-104,000; 97,000-103,000 | 63,000-71,000; 53,000-60,000 | 12,800-13,400; 8,900-9,100 | 10,500-11,300; 9,000-9,500 |
| 2,000/s, p50 in ms: commit; cycle | 2.0-2.8, 1.7-2.5; 2.1-2.3, 1.8-2.0 | | | | |

The two runs in which 0fdc673b wrote under 8 KB also took 355-359 µs, so it had probably changed to Zstandard. In the worst run of f9cd87ad, the host took two cores.
An earlier comparison (0fdc673b against nearly the same code, `gollard` at 90% of the closed loop) had 299-315 against 303-316 µs, 35-38 against 11.4-11.8 KB allocated, and 8.7-8.9 against 7.5-7.6 KB written.
Once the log has its steady size, a commit writes 7.2 KB: 3.9 to the log, 2.7 in checkpoints, 0.4 to the event log and 0.3 in compactions (three nodes, 13,000/s).

### By stage

`gollard` at 9,000/s on three nodes with 48 shards; both versions ran at the same time on the same ten cores. `perf` sampled seconds 27 to 39. One run, in µs per commit.
A sample counts for the first row that its stack matches. At this low rate, sockets and schedulers take twice their share at peak.

| Stage | 0fdc673b | f9cd87ad |
|---|---|---|
| Compression | 14 | 24 |
| Page faults, allocation, pools and collection | 29 | 23 |
| Checkpoints, value files, compactions and row cache | 38 | 35 |
| Key index | | 3 |
| Raft log | 22 | 21 |
| Event log | 5 | 6 |
| Peer sockets and links | 54 | 53 |
| gRPC and client sockets | 31 | 32 |
| Apply, shard, coordinator and detector | 73 | 72 |
| Raft and credits | 31 | 31 |
| Loop and Go schedulers | 73 | 74 |
| **Total,** with the unclassified rest | **371** | **378** |

### Where the time goes

`scripts/measure.sh --rate 120000 --duration 20s` at cfa1388d, with five nodes and the generator on the same 32 cores. `verify` passes. The shares are those of the whole machine, until 90% had ended.

| | Small rows, one run | 1 KB rows, two runs |
|---|---|---|
| Limit: the last arrival | 21.2 s | 21.2 s |
| Ended: half; 90%; all | 10.9; 19.0; 21.9 s | 13.5-13.8; 24.2-25.0; 30.9-32.9 s |
| Commits in the median second | 115,000 | 87,000-91,000 |
| Transfer: p50; p99 | 38; 150 ms | 2.1-2.7; 11.7-12.5 s |
| Commit call: p50; p99, ms | 15; 57 | 70-72; 233-254 |
| Cycles of 2-6 members: p50; p99, ms | 8.3; 33 | 10-12; 87-114 |
| Computing; kernel; disk; idle; steal | 65; 15; 6; 13; 0% | 66-68; 15-16; 8-9; 8-9; 0-1% |
| Loops busy; a log sync is open | 80-82%; 55-57% | 79-82%; 59-60% |
| Per commit: server; generator, µs | 172; 54 | 244-252; 79-80 |
| Per commit: allocated; written, KB | 5.3; 1.4 | 13.0-13.5; 7.3-7.4 |
| Why the last were last | The schedule | CPU. All five nodes were equally busy, and the rate was not sustained. |

In three runs of 8 s with small rows, 0fdc673b had a commit p50 of 9-12 ms and a cycle p50 of 4.6-6.5 ms, at 181-185 µs. Shorter runs have fewer waiters, so that does not prove a regression, or exclude one.

## Measuring

One binary's CPU time per commit varied from 184 to 255 µs between runs on a shared machine, so successive runs there rank nothing.
Figures marked *paired* come from two clusters that ran at the same time on the same ten cores; those marked *windows* from one cluster that changed a setting each second.

The first version of `measure-commit-cost.sh` overloaded `gollard` by a tenth. With small rows that measured the backlog: 192 µs at 24,000 commits a second, where a closed loop had 95 µs at 50,000.
A new cluster also fills each new log segment with zeros, which adds up to 4 KB per commit until the log has reached its steady size.

## Compression

A node chose Zstandard whenever its background writes were slow. A busy CPU delays them too, so the switch fired when it hurt most: in one paired run, compression took 185 of 595 µs.
The first fix (dcbf8dde) kept S2 while the cores were over 80% busy. A cheaper entropy coder then made the choice unnecessary, and the switch is gone.

Each cell has the size, and µs per KB to compress, on one otherwise idle core with AVX-512. A value file has blocks of 8 KB, and a log batch at peak has over 64 KB.

| Codec | One document | Documents, 8 KB | Documents, 64 KB | Small records, 64 KB | Prose, 64 KB |
|---|---|---|---|---|---|
| S2 | 89%, 0.9 | 72%, 0.9 | 70%, 0.8 | 77%, 1.3 | 58%, 2.7 |
| MinLZ without entropy coding | 90%, 0.6 | 71%, 1.0 | 69%, 0.8 | | |
| S2, then Huffman | 76%, 9.5 | 58%, 3.6 | 56%, 3.0 | | |
| Zstandard, fastest | 76%, 7.8 | 52%, 4.4 | 48%, 6.8 | 56%, 6.6 | 41%, 7.6 |
| **MinLZ, `LevelSuperFastSIMD`** | | **55%, 1.6** | **49%, 0.8** | 69%, 1.1 | 50%, 1.5 |
| MinLZ, `LevelFastestSIMD` | | 55%, 1.8 | 49%, 1.1 | 59%, 1.5 | 42%, 2.8 |

Without its assembly, the chosen codec takes 6.5 to 7.8 µs per KB. A block of 8 KB decodes in 2.7 µs, against 2.4 for S2 and 8.7 for Zstandard.
A node that its disk limits now writes about 4% more bytes of documents than it did with Zstandard, and a fifth more of prose or small records. The slower level remains for handovers.

**Wrong guess: it costs no more than S2.** In a busy node it does, by the table of stages. Blocks are small, each builds its own Huffman tables, and the input is cold.
It was kept because the disk is the other limit, and no other option met the figure for bytes.

**Compressing a value once** would save five of six passes, but one document alone shrinks only to 76-90%. By arithmetic, a commit would then write 10 to 12 KB.
A shared dictionary would fix that; it must be replicated, versioned and present in every backup, and each read must decompress. It was not built.
The largest checksum function has 0.3% of the profile, so computing checksums once would gain little.

## Buffers

`bufferpool` now serves every size, and poisons released buffers in tests. Each buffer has one owner, so none needs a reference count.

| Recycled | Share of the bytes that a commit allocated | Released when |
|---|---|---|
| Batches of replies | 27% | gRPC has written them |
| Raft entries, on all replicas | 16% | They leave the log in memory |
| Dirty rows | About 11% | Their checkpoint is durable, unless a snapshot shares them |
| Encoded commit requests | 12% | The shard has answered |
| Requests of clients | 7% | The loop has handled their last call |
| Writes that are exposed before their commit is applied | 2% | The commit is applied |

What remains is the row cache while it grows, prepared writes, and about 4 KB of transactions, locks and Raft messages.
The first pool had sizes that were powers of two. A value of 1 MiB with its header then took 2 MiB in each buffer, so each doubling now has four sizes.

**Reference-counted buffers with vectored writes were not built.** All of a value's copies took 6.8% of the profile. Those from the socket to the log were 0.3 to 0.4% each, because their source is in the cache.
The costly ones are into and out of the dirty rows, and those remain in any design that keeps rows apart from the log.

## Batching by time

| Option | Method | CPU per commit | Cost | Kept |
|---|---|---|---|---|
| At least 8 ms between a shard's entries | Paired; small rows, saturated, 120 shards | -3%, -6% | Latency at any load | No |
| At least 25 ms | The same, 400 shards | -9%, -14% | Commits take a quarter longer | No |
| **A commit behind an unapplied entry waits up to four queue delays** | Paired, 120 shards | -1%, -8%, -3% | Commits take 1-12% longer. It applies from a queue delay of 0.5 ms. | Yes |
| The second follower gets entries every 25 ms, as in large clusters | The same | -3%, +2% | | No |
| Iterations on a grid of 1 ms; 2 ms | Windows; `gollard`, three nodes, 70% busy | -1%; -17% | Each hop of a probe waits for the grid | No |
| Sockets are written at most every 1 ms; 2 ms | The same | 0%; -11% | Up to that much for each hop of a commit | No |
| Those four, with small rows in a closed loop | Windows | +3%; +14%; +3%; +1% | | No |

A saturated loop already makes large batches, and an idle one has no need to. The gains of 2 ms are upper bounds, because work that a window defers counts for the next.

## Smaller changes

| Change | Share of the profile with small rows: before; after |
|---|---|
| Ended tokens in a sorted list instead of two maps | 1.7%; under 0.8% |
| Decoding advances an offset, and has a path for one-byte integers | Not separable from the cache misses of the messages |
| A decision keeps only its digest and participants, so checkpoints no longer copy its writes | Not measured |
| A checkpoint prefetches values | Not measured |

## The client and the generator

The client recycles its calls and batches, and prefetches the transactions of eight replies at a time. It paces its writes by an eighth of the round trip, from 0.5 to 2 ms.
The generator uses only as many loops as are 60% busy. Together they gained a fifth on ten cores with 1 KB rows (paired: 69 to 56 µs in a closed loop, 103 to 88 with `gollard`), and less on 32.

With `gollard`, 35% of what remains is gRPC, its system calls and the Go scheduler, for messages of a few calls each. Documents take 5%, the history and statistics 6%, and the workload 4%.
The rest is the client's and the generator's state of a transaction, which is cold at each reply. A flush interval of 2 ms would remove up to a fifth, by arithmetic, and add 0.75 ms to each call.

## What stands in the way

**Wrong guess: a value's copies and allocations are a quarter of the cost.** Removing 26 KB of allocations saved 6 µs in the table of stages, and the better compression took 10.
Small objects probably cause most of the allocator's work, and the profile is flat: apart from compression, copies and prefetches, no function has 2%.

- With small rows in a closed loop, the event loops take 70%: shards 20%, applies 9%, Raft 17% and coordinators 14%. That is mostly cache misses on the state of a shard or a transaction.
  Only fewer objects and messages per transaction can lower it: one pooled record, and a function call to a shard on the same loop.
- Below saturation, sockets, gRPC and schedulers take 40%. A grid of 2 ms recovers up to half of that, at a price in latency.
- A value is compressed and written twice on each replica. A log that is also the value store would save a third of the bytes, and most of the checkpoints' time.
- A commit of 1 MiB rows still allocates 20 times its values. No source has over 13%: the proposer's batch, pools that each collection empties, fragments and inboxes.

## Overload, before and after

`measure-overload.sh --seconds 10` on 8 cores per case, 0fdc673b against d73028fe, three alternated runs. The later commit also has the
new admission, log and row store, so the differences are not those of the pools alone. No run had a violation or a `LOCK_LOST`.

| Case | Capacity, commits a second | Goodput | Bystanders' p99, ms | Peak memory, MiB | Runs that pass |
|---|---|---|---|---|---|
| `disks-writes-1048576B-200%` | 33-42 to 50-53 | 95-100% to **77-89%** | 149-471 to **326-1,046** | 899-923 to **1,860-2,023** | 3 to 2 |
| `disks-writes-1000B-200%` | 9,500-10,600 to 11,200-11,300 | 123-148% to 121-129% | 69-182 to 144-197 | 633-803 to **1,129-1,354** | 3 to 3 |
| `link-writes-65536B-500%` | 64-66 to 64-69 | 100-103% to **92-95%** | 402-417 to **584-629** | 331-346 to 329-347 | 3 to 3 |
| `shard-writes-1000B-200%` | 8,200-9,300 to 9,300-9,600 | 104-119% to 150-170% | 86-115 to **199-240** | 491-568 to **767-885** | 0 to 1 |

Capacity rose where disks limit it, and latency and memory under overload got worse. The last case fails because an avoided node returns.
One heap profile of the first case had 1,379 MB: 750 MB of row cache, which its limit of 1 GiB bounds, and 368 MB of pooled buffers, in use or free.
