# The passes over a value's bytes

## Problem

A commit of `gollard` with 1 KB rows costs 60 to 100 µs more than one with small rows. Which passes over its 2.1 KB could another design remove?

## Where the difference is

`perf` on three nodes and 12 cores, at 30,000 commits a second, in µs per commit; one run each. The third column is from a store whose rows had been overwritten three times,
at 18,000 a second on a busy machine. Its loops were saturated, so only its rows for storage compare with the others.

| Stage | Small rows | Documents, new store | Documents, overwritten store |
|---|---|---|---|
| Compression of the log | 3 | 12 | 10 |
| Compression of value files | 0 | 10 | 15 |
| Checkpoints: sorting and tables; sweeps | 2; 0 | 6; 6 | 8; 20 |
| Their files, ingestions and compactions | 5 | 19 | 28 |
| Dirty rows and row cache | 7 | 9 | 8 |
| Raft log, Raft and applies | 45 | 49 | |
| Peer sockets, links and gRPC | 33 | 39 | |
| Page faults, allocation and collection | 10 | 15 | |
| Shard, coordinator, event log, loops and schedulers | 109 | 112 | |
| **Total** | **215** | **277** | |

So a value costs little on its way to the log, and most in the row store. **A new store hides almost half of that,** because it has nothing to collect or to compact.

| Copy, in percent of a node's CPU time | Times per value | Share |
|---|---|---|
| Into the dirty rows; from there into a block | 3; 3 | 0.6; 0.5 |
| Into a loop's log records, the batch, the frame and the aligned write | 12 | 0.9 |
| Into an inbox; from there into an entry | 4; 2 | 0.4; 0.3 |
| Into a frame, a link's queue and a packet | 7 | 0.8 |
| Between the client and the leader's entry, and for the read that precedes a write | About 12 | 1.3 |

## Kept

`BenchmarkOverwrittenDocuments` overwrites shards of 25,000 documents whose files have reached their steady size; a variant has one of 150,000. Each figure is from two runs beside the version before, on a busy machine.
A written row took 16 to 17 µs and 775 disk bytes in the small shards, and 19 to 20 µs and 970 bytes in the large one.

| Change | CPU time: small shards; large | Disk bytes | Peak space per live byte |
|---|---|---|---|
| Tables are written in pieces of 128 KiB instead of 4 | 0.96 | | 2.35; 2.50 |
| Checkpoints of 2,800 rows instead of 2,000 | 1.02; 0.95 | 760; 950 | 2.21; 2.46 |
| And sweeps visit 6.7 stored rows per written one instead of 10 | 0.85; 0.89 | 750; 925 | 2.46; **2.56** |
| And victims are chosen for the garbage of 2.5 sweeps instead of 2 | 1.03; 1.02 | 775; 945 | 2.32; 2.43 |
| **All** | **0.87; 0.84** | 775; 945 | 2.32; 2.43 |

Files, syncs and compactions cost about the same for a checkpoint of any size. The limit was random from 1 to 3 MiB, to stagger the replicas, although only the largest sets the size of the log.
It now varies by only a quarter once they are staggered, below 3.5 MiB. That alone gained nothing in small shards, because each checkpoint then swept a whole shard instead of a half.

## Not kept

| Option | Result |
|---|---|
| Checkpoints of 4,000; 7,000 rows, where the log and the memory have room | 0.88; 0.70 times the CPU time of 2,000, and 720; 665 bytes. But from 6 MiB on, a simulated volume with time slices stalled: it was busy for 90 to 95% of the time instead of 74%. Checkpoints must be paced first. |
| A larger default `raft_log_mib`, which 240 replicas would need for that | A start reads the whole log. |
| Sweeps visit 5 stored rows per written one | 0.94, but the files reach 2.50 to 2.54 times their live size in two tests. Victims for three sweeps give 0.96 with 5% more disk bytes. |
| Each loop compresses its log records while they are in its cache | Bytes that another core has written compress as fast: 1.0 to 1.2 µs per KB in blocks of 64 or 192 KiB. A loop's smaller blocks would take 1.3 to 1.6. |
| Value blocks of 16 KiB; 32 KiB | 1.5; 1.3 µs per KB instead of 1.9, and 55%; 53% of the size instead of 58.5%. That saves 2.5 to 4 µs per commit. By arithmetic, three cache misses would lose more. |

These were rejected by arithmetic from the figures above, and not built:

| Design | Saves, µs per commit | Costs |
|---|---|---|
| Dirty rows point into the entries | 1.5 | Entries stay in memory until the checkpoint, each in its own buffer. |
| The leader compresses each entry, for the wire and all logs | Under 3 | An entry has 2 to 4 KB, which leave over 60% and take over 2 µs per KB. Followers must decompress. A commit would write 8 KB. |
| The log is the value store | About 10, and a third of the bytes | Its frames must shrink to 8 KiB, which doubles their cost. Sweeps and relocations remain, and copies, backups and damage would span shards. |
| Each value is compressed once, with a dictionary | None | The only library with a dictionary and entropy coding takes 11 µs per KB, as much as all six passes. |

## Against 0fdc673b

`gollard` with documents on 5 million rows, 70,000 a second offered for 79 s, on five nodes and 32 cores; three alternated runs without `verify`. The later version has [ticks](node-ticks.md), the changes above, and those of the transaction path until then.
The host withheld 2 to 15% of the CPU time.

| 0fdc673b; later | Commits a second | Server CPU, µs | Written, KB | Resident memory of all nodes, GB |
|---|---|---|---|---|
| Seconds 8 to 22 | 46,000-70,000; 66,000-69,000 | 276-377; 260-283 | 6.4-8.6; 7.1-7.4 | 10.1-11.4; 8.6-9.3 |
| Seconds 58 to 77 | 48,000-55,000; **44,000-45,000** | 348-384; 367-376 | 6.5-6.6; **7.5-7.9** | 15.4-15.8; **19-27** |
| Seconds 8 to 77 | 52,000-57,000; 53,000-57,000 | 337-355; 304-319 | 6.5-7.5; 7.0-7.4 | |

**The goals of 0.75 times the CPU time and 1.2 times the rate are missed.** The ratio over the whole runs is 0.86, and in the only pair in which both versions kept up with the load at first, it was 1.03.
Late in each run both wrote 315 to 360 MB a second, so the shared disk probably limited them. 0fdc673b then changes to Zstandard, and writes a seventh fewer bytes. The memory was not isolated.

## Overload

`shard-writes-1000B-200%` of `measure-overload.sh`, in three runs with all versions at once on 8 cores each. In the experiment, the log divided a backlog into batches of 20 ms, so that a sync of the event log could pass.
Its code is in the commit "Divide the backlog of a throttled disk among several log batches".

| | Cycle p99, ms | Bystanders' p99, ms | Peak memory, MiB | Runs that pass |
|---|---|---|---|---|
| 0fdc673b | 56, 41, 56 | 125, 76, 65 | 398-499 | 2 |
| Later | 122, 151, 141 | 244, 133, 224 | 474-694 | 2 |
| With divided batches; not kept | 153, 54, 78 | 349, 145, 167 | 482-611 | 2 |

Cycles thus still take about 2.5 times as long as at 0fdc673b. The additional memory of one heap profile was 150 MB of dirty rows, not the row cache: the log takes more of the disk, and checkpoints wait until their backlog reaches 128 MiB.

## What stands in the way

- Compression takes 8% of a node on one machine and 15% on another, at the speed of the library. Half of a value block's time builds its Huffman tables, which the library cannot share between blocks.
- Each replica repeats the sweeps, because writes are blind. Exact liveness needs the key index on followers, at 10 bytes per row.
- The runtime's monitor thread takes 1 to 4%, and polls whenever a file call has blocked beside a runnable goroutine. Asynchronous I/O would avoid that, but can itself block on a file system without direct I/O.
- **Ten packets per commit on 400 machines are out of reach for `gollard`,** by arithmetic. Its replies to clients, remote locks, votes and probes are about 9 messages, and no two share a link within a millisecond. Raft adds 3 to 4.
