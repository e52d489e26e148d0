# Long runs and 100 million rows

## Problem

At 01f11a8, 100 million rows saturated one machine at peak, with a third of the CPU in Pebble reads. With 10 million rows,
commit p99 was 25 ms over 30 minutes, and resident memory was still rising at 15.5 GiB.

## Roofline

Peak makes about 270,000 uniform reads a second. One that misses the row cache costs 20 µs on one thread and 30 µs on three,
so misses can take 8 cores. The `pread` of a 4 KiB block is 4.5 µs of that; most of the rest is cache misses in Pebble's block cache,
indexes and filters. A hit costs about 1 µs.

Each of five nodes leads 20 million rows of 24 bytes, and the default limit allows 47 bytes for each. So no read needs to miss.

## Causes and changes

Unless marked "peak", runs are 80,000 txn/s on 24 cores of a machine that was also building and testing.

| Cause | Change | Its own gain |
|---|---|---|
| Two cache generations held duplicates, and slots were as little as 38% full | One table per shard with second-chance eviction, and slots 60-80% full (9cde1d6) | 41 bytes a row after a preload. Disk reads of one node at peak: 0.7-1.1 million in a cold 20 s run, and continuing; now 0.46-0.47 million while cold, then 0-1 in 15 s |
| A value of another length was appended again, so caches grew to their limit on any table | A shorter value leaves padding that a longer one reuses, and garbage is limited to about a quarter (9cde1d6) | Not measured apart from the next row |
| `GOGC` 200 tripled the caches | The collector's target excludes them (650a1b5) | Full caches at peak: 8.5-9.8 GiB instead of 13.7-14.5. With the previous row, on 10 million rows: flat at 4.5 GiB from 200 s to 400 s, instead of 7.2 GiB and rising |
| All shards of all nodes fall due for compaction together | Compactions write 2 MiB/s, doubled for every two further checkpoints in level 0 (9cde1d6) | Commit p99 of the median second: 11.6 ms, against 29.7 without the limit |
| Truncated log entries stayed reachable after recovery | Recovery clears them | 160-200 MB less live heap on each restarted node |
| The generator collected about once a second, on all cores | 32 MiB of ballast a core in `bench` | Its CPU per transaction: 50.8-52.9 µs instead of 56.5-56.6. No clear effect on p99 at peak: 23, 21 and 68 ms against 26, 23 and 22 |

The rate limit was compared within one run, by lifting it for 2 s of every 12 while compactions had a backlog. Its cost is
a deeper level 0, 9 checkpoints instead of 6 with 100 million rows, so a miss checks more filters.

## Results at peak

100 million rows on a 32-core machine that ran nothing else.

| Run | Commit p50 / p99, ms | Refused attempts | Resident, GiB |
|---|---|---|---|
| 01f11a8, 20 s after a restart, three runs | 28-158 / 152-9,495 | 79,000 to 5.5 million | 13.7-23.3 |
| New, the first 15 s after a restart, alternating with those | 19-39 / 90-184 | 0, 0 and 295,000 | 8.8-9.2 |
| The next two loads of 15 s in each | 4.9-6.7 / 21-26, and one of 68 | 0 | 8.9-9.8 |
| 80 s after the load, without a restart | 5.0 / 20.1 | 0 | 8.5 |
| 330 s after the load, while the host took 11 of the 32 cores | 60 / 227 | 23 million | 8.9-9.6 |

Only the last run checked balances (32 million, all equal) and ran `verify` (passed; lifetime p99 104 ms). It made 388 disk reads
on one node. Cycle lifetime with 100 million rows on a quiet host was not measured here.

After a restart, one scan at a time fills the caches, at about 0.5 µs a row: 15 s at peak for 20 million rows a node.

**Short runs from an empty store did not gain.** Old and new ran side by side four times, at 45,000 txn/s on 12 cores each. CPU per commit
and p50 were equal, and the new p99 was -3%, +6%, +7% and +16%. The cause was not found; slot arrays now grow more often, and
collections are slightly more frequent.

## Other inputs

- `BenchmarkSkewedLargeRows`, Zipf keys on four times the cache, three runs each. Misses fell from 31-32% to 25% with 1 KiB values,
  and from 44-45% to 31% with sizes of 0-2 KiB. CPU per operation fell by 8% and 0%.
- A client checked every value of 563,000 skewed transactions with deletions and values of 16 bytes to 70 KB, on a 16 MiB cache.
  Meanwhile the cluster was upgraded from 01f11a8, killed as a whole, and then lost a node. No value was wrong.

## What did not help

A miss is no cheaper than before. `BenchmarkCacheMiss` on three cores, three runs, all variants at once:

| Variant | CPU per miss, µs |
|---|---|
| `DB.Get` (kept) | 28.6-31.7 |
| A pool of open iterators for each shard, with `SeekPrefixGE` (not committed) | 28.1-30.6 |
| The pool, and a quarter of the block cache | 27.9-30.9 |
| The pool, and one-level indexes | 27.9-28.7 |
| The pool, and 1 KiB blocks | 30.9-32.4 |
| The pool, one-level indexes, 2 KiB blocks and a quarter of the block cache | 27.4-28.8 |

Getting near the 4.5 µs floor needs a hash-indexed file format that bypasses the block cache. That was not built.

Other options, switched every 2 s within one run on a busy host; commit p99 of the median second:

| Default | Checkpoints sleep every 512 rows | Two more Go processors | No compactions | No compactions or checkpoints |
|---|---|---|---|---|
| 33 ms | 38 | 38 | 30 | 27 |

So background work now causes about a fifth of the tail. Huge pages cut the generator's CPU by another 10%, but its p99
was higher in three of three 10 s runs, so they are not used.

## Wrong guesses

- Opening an iterator per file looked like half of a miss. Keeping them open saved 3%: the time moved to the next access to the same memory.
- Spikes every 6 s looked like file system commits or event log rotation. Sampling all processes every 100 ms in a later run
  showed periodic bursts of the generator instead, during which the nodes lost a quarter of their CPU time.
- Whole runs cannot rank options on a shared host: p99 followed stolen CPU time, from 11 to 26 ms for one binary.

## Final runs at 54e7d06

The 30-minute run had a commit p99 of 34 ms and a cycle p99 of 25.3 ms, against 25 and 23.4 at 91ed5fa. The host took between 0 and 2 cores
in each minute, which the earlier run did not record, and the two were not alternated. So a regression is neither shown nor excluded; four runs of
190 s on a quiet host had 10.7-13.6 ms. `event_log_mib` was left at its default by mistake, so `verify` could not check the first 11 minutes.

## Runs at 835ecc7 and ad744dd

On a quieter host, 30 minutes gave a commit p99 of 17.7 ms and a cycle p99 of 10.5 ms, with operator commands running and all logs verified. With 100 million rows
they were 14.7 and 8.7 ms. Nothing on the commit path had changed, so the host explains the earlier figures.

The remaining tail has a period of 9 s, probably the generator's collections. Limiting the generator to 8 processors gave a cycle p99 of 4.9 ms against 9.8 in one
pair of runs. In four alternated pairs with 10 processors it was worse each time, but so was the host. Not kept.
