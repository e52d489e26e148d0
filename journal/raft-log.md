# The Raft log: one shared preallocated log

## Problem

A node at peak appends on the order of 120,000 small entries per second for 240 replicas, and each commit and each
broken cycle waits for syncs. Entries are read only after a restart, and are obsolete after about 30 s.

All figures are from a 32-core VM with ext4 (no journal) on a virtual disk. Except for the first table, other
jobs kept the machine busy, so trust the ratios more than the absolute values.

## How to make a write durable

500 sequential writes of 8 KiB; range over three rounds.

| File | Call | p50, µs | CPU, µs |
|---|---|---|---|
| Growing | `write`, `fdatasync` | 270-324 | 149-200 |
| `fallocate` | `write`, `fdatasync` | 279-325 | 149-177 |
| `fallocate` | `O_DIRECT`, `O_DSYNC` | 190-253 | 118-155 |
| Filled with zeros | `write`, `fdatasync` | 139-169 | 80-125 |
| Filled with zeros | `O_DSYNC` | 162-171 | 100-137 |
| Filled with zeros | `O_DIRECT`, `fdatasync` | 111-137 | 70-82 |
| **Filled with zeros** | **`O_DIRECT`, `O_DSYNC`** | **111-134** | **58-77** |

Writing zeros beforehand halves the cost. `fallocate` gains nothing, because the first write to each block still
updates the extent tree. Saving the second system call with `O_DSYNC` gains nothing by itself either; bypassing
the page cache saves another third of the CPU time.

## Pebble against the shared log

The alternative is in commit f462764 (`internal/storage/pebblelog`): one key per entry, one batch per sync,
Pebble's own group commit, a 64 MiB memtable, and range deletions to truncate.

`BenchmarkNodeTraffic -benchtime 12000x -cpu 6`: four loops each sync once per millisecond, open loop, 120,000 entries
of 120 bytes per second in all, each with a state. CPU time includes the driver's. Three alternating runs:

| | Shared log | Pebble |
|---|---|---|
| CPU per entry, µs | 4.4, 5.1, 4.6 | 19.3, 16.7, 18.0 |
| Sync p50, ms | 0.50, 0.49, 0.48 | 1.16, 2.05, 0.97 |
| Sync p99, ms | 4.0, 4.2, 4.7 | 13.1, 13.4, 8.7 |
| Idle sync (`BenchmarkIdleSync`), ms | 0.19, 0.24, 0.16 | 0.64, 0.53, 0.43 |

The runs end before the first truncation, so the shared log never recycled a segment and Pebble had no tombstones.
The shared log wins every row. It has three costs:

- Entries cannot be read back by index at run time. That took the [retained log](retained-log.md) and its [references](feed-references.md).
- One shard that does not truncate retains all later segments. `GetReclaimIndex` makes that shard checkpoint.
- A restart reads the whole log. For 460 MB (`BenchmarkRecovery`) that took 1.82, 1.91 and 1.85 s, and 1.37, 1.37
  and 1.34 s with a reused read buffer and shared allocations. A noisier series gave 1.9-4.3 s against 1.4-2.5 s.

## Format decisions

- **Torn write or corruption.** Only one write is in flight, so a later batch proves that an invalid one was once
  complete. A random salt per use of a file makes that test a substring search, which neither recycled content nor
  users' values can satisfy. A clean shutdown appends an empty batch, so that the last real one is covered too.
- **No padding.** Padding each batch to 4 KiB would avoid rewriting a block, but 200 nodes at 1,000 syncs per second
  would fill 24 GB in 30 s.
- **All states start each segment.** That takes tens of KiB per 16 MiB, and reuse then needs no copying step.
- **The writer never waits for a segment.** If the next one is not ready, it extends the current one.

## Fewer syncs

Under load the writer syncs back to back. Commit 2bf4232 limits the sustained rate to 1,000 per second with a token
bucket. `gollard` at 30,000 txn/s for 15 s on five nodes, alternating:

| Machine load average | Syncs on one node, unlimited / limited | Server CPU per commit, µs | Commit p99, ms |
|---|---|---|---|
| 57 | 14,546 / 16,452 | 284 / 349 | 145 / 48 |
| 51 | 23,142 / 16,139 | 324 / 397 | 94 / 43 |
| 142 (both runs had `OVERLOADED` failures) | 7,718 / 8,916 | 223 / 215 | 615 / 601 |

The limit was meant to save CPU time at a cost in latency, and the differences have the opposite sign. They follow
the CPU time that other jobs left, which also sets the batch size. The limit was removed, then restored:
on an idle machine at 120,000 txn/s it lowered tail latency (see [transport.md](transport.md)). Large batches now count
twice ([urgent-messages.md](urgent-messages.md)).
