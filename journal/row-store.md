# The row store: Pebble behind a write-back layer

## Problem

At peak the cluster applies 360,000 row writes per second on three replicas each, and reads 360,000 rows per second.
Earlier measurements of plain Pebble gave 9 µs per write and 10-30 µs per read. That is 110-170 µs per transaction, of a
budget of 210 µs.

## Design

- The Raft log already makes writes durable, so they collect in memory for about 25 s, in pages without pointers.
- A checkpoint sorts them into SSTables, which Pebble ingests. There is no second write-ahead log, memtable or flush,
  and the same mechanism makes checkpoints, imports and removals atomic.
- Only a replica that serves reads has a row cache. It also has a Bloom filter of all its keys, built by a scan, so
  a read of an absent row stays on the event loop.
- Scans and exports pin a Pebble iterator on the loop, and overlay the dirty writes as an indexed batch off the loop.

## Measurements

`BenchmarkNodeTraffic` models one node of five: 240 replicas, 80 of them read before each write, half of all accesses
on 1% of the rows, a checkpoint every 27,000 writes of a shard. Figures are CPU µs per replica write, including reads,
checkpoints, compactions, garbage collection and the driver (about 0.15 µs). A transaction is about nine such writes.
Other jobs kept the 32-core VM at a load average near 55; the variants in one row ran at the same time.

| Change | Scenario | Before | After |
|---|---|---|---|
| Append dirty rows, and index them only if a read needs it (175f370) | `empty-10M`, 13 million writes | 1.79, 1.93, 1.67 | 1.35, 1.42, 1.27 |
| Radix sort (9c64a96) | the same | 1.35, 1.42, 1.27 | 1.25, 1.29, 1.16 |
| Fill a new cache during the filter's scan (532bc12) | `loaded-10M`, first million writes | 3.69, 3.56, 3.46 | 2.80, 3.16, 3.08 |
| The same change, disk reads per write | | 0.178 | 0.040-0.044 |

Longer runs, one each. 65 million writes are five minutes at peak and include compactions.

| Scenario | First version (run separately) | Final | Reads that reach Pebble | Disk |
|---|---|---|---|---|
| `empty-10M`, 65 million writes | 2.15 | 1.51 | 0.03% | 238 MiB |
| `empty-100M`, 65 million writes | 2.66 | 1.75 | 0.11% | 523 MiB |
| `loaded-100M`, 30 million writes, cold cache, before the first compaction | stopped after 8 minutes of a longer run | 5.40 | 23% | 1,325 MiB |

That is about 14-16 µs per transaction, and 49 µs with 100 million cold rows.

### Options that did not help (one run each)

| Option | `empty-10M` (1.51) | `loaded-100M` (5.40) |
|---|---|---|
| Snappy instead of no compression | 1.53, and 237 instead of 238 MiB | |
| Compact after 3 checkpoints instead of 6 | 1.67, but only 105 MiB | 5.37, one compaction included |
| 256 KiB index blocks | | 5.30 |
| Row-oriented blocks instead of columnar | | 5.84, and 1,893 MiB |

Earlier compaction is probably better for a table much larger than the cache; the default favours the cached case.
Compression would save space for large text values, which were not measured.

## Wrong guesses

- Deduplicating writes in a hash table looked free. With 240 tables, each probe misses the processor's caches twice, at
  about 0.4 µs per miss on this VM, and that was a third of all time. Sorting the duplicates later is cheaper.
- A Pebble read was assumed to cost 10 µs. With several checkpoints of a shard in level 0 it costs about 40 µs,
  over half of it in finding and opening one iterator per file, which precedes the Bloom filter check.
- Pebble was assumed to report any damage. It treats a damaged manifest as a torn write; see [bugs.md](bugs.md).

## Distance to the roofline

A cached read needs one memory miss and takes two (slot, then entry): 26% of the final profile. Checkpoints are 26%,
writes 15% and compactions 9%. Removing the second miss would save under 2 µs per transaction. For 100 million loaded
rows, the remaining cost is Pebble's reads; by calculation, `row_cache_mib: 2560` lets each of five nodes preload all
the rows that it leads. A denser cache later made the default enough ([long-runs.md](long-runs.md)).

## Checks of scale and faults

- **100 million rows** in one store, 400 shards, on two cores: loaded in 76 s into 1.8 GiB, and reopened in 0.4 s. An
  export checked every row in 33 s. Then 4.8 million random reads of 40 shards were all correct; with a 128 MiB cache,
  the live heap stayed at 74-121 MiB and resident memory at 245-310 MiB.
- **Snapshot** of a shard of 250,000 rows, export and import: 0.2 s (`BenchmarkSnapshot`).
- **A full file system** for 14 s under a three-node cluster at 1,500 txn/s: checkpoints waited, and commits waited for the last
  3 s, after the preallocated log segments were used up. All 52,267 transactions committed, and the balances matched.
