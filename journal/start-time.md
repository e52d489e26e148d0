# The start after a power loss of all nodes

## Problem

After a power loss of all machines at peak, nothing committed for about 7 s, and the cycle p99 after a heal was 700 ms. The targets are
commits 3 s after the processes start, and 150 ms.

With a 416 MiB Raft log of 1 KB rows and 400 replicas, a node needed 2 s of CPU time until all shards served. Decoding the log was 46% of the profile, the
event loop 20%, and the row store's first scrub 9%. Most of the decoding was decompression into new buffers, and the copying of entries that a later record truncates.

## Options

Three such nodes started together on two cores from one copy of their directories, in memory. Three alternated runs; each row includes those above it.

| Variant | Slowest log open, s | All shards serve, s | Peak memory per node, GiB |
|---|---|---|---|
| Stores and segments open in parallel (a102fa8) | 2.43, 2.29, 2.73 | 3.37, 3.21, 3.82 | 0.97-1.12 |
| One decompression buffer per decoder | 2.21, 1.80, 2.21 | 3.30, 2.75, 3.22 | 0.88-0.92 |
| No copy of the entries that the newest segment's summary truncates (chosen) | 1.66, 1.78, 1.67 | 3.02, 2.92, 2.60 | 0.54-0.59 |

Obsolete entries are still read and decompressed, because a frame mixes shards. So a cold start takes at least the log's size divided by the disk's read rate:
3.3 s for this log at 125 MiB/s, which was not measured. Smaller checkpoint intervals would shorten the log, and cost writes all the time; `raft_log_mib` already offers that trade.

Not tried: counting the wait for earlier leases from the start of the process instead of from the replica's admission. It could save at most 0.4 s.

## Results under load

Three nodes and `gollard` with 1 KB rows at 3,000 txn/s shared two cores, which carry 5,000-10,000. SIGKILL stood in for the power loss, three times per run, for 8 s each.
Times count from the start of the processes, and the p99 covers the cycles until 10 s after readiness. `verify` passed each run.

| Build, `raft_log_mib` | Log, MiB | First commit, s | 90% of the offered rate, s | Cycle p99, ms |
|---|---|---|---|---|
| Before, 1024 | 230, 369, 502 | 2.4, **4.1, 4.5** | 3.0, 4.4, 7.3 | 112, 97, 129 |
| After, 1024 | 225, 369, 481 | 2.2, **3.3, 3.8** | 4.3, 7.9, 9.1 | 110, 103, 106 |
| Before, 256 | 88, 152, 160 | 1.7, 1.8, 2.6 | 4.1, 3.3, 3.4 | 142, 142, 123 |

**With under one core per node, a log above about 300 MiB still misses 3 s.** The first commit follows the slowest log open by 0.7-1.2 s. The slower ramp in the second row is unexplained:
the rows did not alternate, the builds differ in other changes, and the host was busy. The log grows over successive restarts, probably because each resets the checkpoint timers.

Three `chaos` runs of the same load with seven partitions each had a cycle p99 of 140, 91 and 68 ms within 5 s of a heal, against 137, 83 and 59 ms over all unaffected cycles.

Seven separate machines with slow disks ran f27eb63, which has only the first option, with 1 KB rows in overload (30,000 of 60,000 txn/s committed), and all lost power.
This is one run, with an exact final read and without `verify`:

| Measure | Result |
|---|---|
| Storage opened | 0.4-0.7 s |
| First commits | 1.5 s |
| Commits a second | 14,000 at 4.5 s, and 38,000 at 8.5 s |
| Cycle p99 in each of the first six seconds | **248, 232, 200, 156, 215** and 67 ms, against 100-180 before the fault |

That meets the 3 s and **misses the 150 ms** for five seconds. The overload alone reached 180 ms; the cause of the remainder was not examined.
