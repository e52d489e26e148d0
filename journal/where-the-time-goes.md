# Where the time goes at peak

## Method

The main job is `gollard` at its full rate: 120,000 transactions a second for 20 s, which is 2.4 million transactions on 400 shards x 3 replicas.
**No separate machines were available.** Five nodes and the generator shared one otherwise idle 32-core virtual machine with one disk, so a "machine" below is a node's process.
The code is b586b751. Small rows and 1 KB rows alternated, three runs each, and a range covers all three. `verify` passes all six, with the final read.

```sh
scripts/measure.sh --workload gollard --rate 120000 --duration 20s --seed "$RANDOM" --param value_bytes=0   # or 1000
```

Finish times come from the history. Shares of time come from a window of 12 s that begins 6 s after the start, and so ends before 90% of the commits:
`/proc/stat`, `/proc/diskstats`, each thread's `schedstat`, the nodes' metrics, and a CPU profile of each node. The profiles were running during these measurements.

## The table

| | Small rows | 1 KB rows |
|---|---|---|
| **Duration** | 21.4-21.5 s | 24.9-33.9 s |
| Limit from the schedule: the last arrival | 21.2 s | 21.2 s |
| Limit from the cores: 2.4 million x 55 µs / 32 | 4.1 s | Over 4.1 s |
| Server CPU per commit, against those 55 µs | 161-165 µs | 204-251 µs |
| **Commits done:** half; 90%; all | 10.7-10.8; 18.7; 21.4-21.5 s | 12.4-16.4; 21.6-27.1; 24.9-33.9 s |
| Tail, from 90% to all; the schedule alone makes it about 2.5 s | 2.7-2.8 s | 3.3-6.8 s |
| Nodes done: the third of five; the last, which is also the 90% | 21.4-21.5; 21.4-21.5 s | 24.8-31.0; 24.9-33.9 s |
| **Phases of a request,** p50; p99: before the generator starts it | 0.2-0.3; 5-7 ms | 0.8-4.6; 3.6-9.2 s |
| Lock call, with the workload's intended waits | 2.1-2.8 ms; 5.5-5.7 s | 37-57 ms; 9.6-11.0 s |
| Commit call | 5.6-7.3; 18-25 ms | 53-74; 305-350 ms |
| Whole transaction | 14-19 ms; 6.5-7.2 s | 1.4-5.6; 13.8-18.4 s |
| Lifetime of a cycle of 2-6 members | 2.5-3.6; 9-16 ms | 9-11; 89-105 ms |
| **The 32 cores:** nodes | 18.7-19.0 | 19.4-19.9 |
| Generator | 5.3-5.6 | 6.5-6.8 |
| Idle, with a disk request open; without one | 1.3-1.5; 6.5-7.4 | 1.8-2.0; 3.9-4.2 |
| **A node's CPU time:** computing; socket calls; file calls | 87%; 9%; 4% | 80%; 6%; 14% |
| Its threads that run; that wait for a core, on average | 3.7-3.8; 1.9-2.3 | 3.8-4.0; 3.9-4.1 |
| Its event loops are in an iteration; the rest is waiting for input | 66-70% | 72-73% |
| A sync of its log is in progress; mean duration | 38-44%; 0.5-0.6 ms | 67-69%; 1.6-1.7 ms |
| **Disk:** has a request open; writes | 78-84%; 181-183 MB/s | 91-92%; 733-889 MB/s |
| Traffic between nodes | 101-102 MB/s | 411-515 MB/s |
| Admission marks for CPU; disk; links; locks | 1-4%; 0%; 0%; 95-99% | 81-86%; 5-8%; 2-6%; 4-6% |

The 55 µs are the [roofline of small rows](cpu-per-commit.md#profile-and-roofline): system calls, and microbenchmarks of Raft, rows and gRPC. They were not measured again, and leave out the generator.
No such count exists for 1 KB rows, and the disk's own limit was not measured.

## Why the last were last

No node was slower, and there was no fault or election. In five runs, all nodes ended within 0.3 s of each other.

- **Small rows:** they waited for other transactions. The last 300 commits of each run are members of wait chains, whose longest lock call has a median of 2.4-2.6 s. The workload's holders sleep on purpose.
- **1 KB rows:** a backlog. The generator started transactions up to 4-10 s late, so the workload's long waits began late too. In two runs, the last 300 commits are rebookings that waited 1.9-2.8 s for their first lock.
  In the slowest run, one node ended 2.9 s after the others, with a settlement that waited 8.9 s in a queue, and committed 5.4 s after its last grant.

## What stands in the way

With small rows, the job ends within 2% of its schedule, but costs three times the CPU roofline, in a flat profile. With 1 KB rows, it takes 1.2 to 1.6 times its schedule, and the machine is busy:
as many threads wait for a core as run, and most admission marks are for CPU. So each node needs less to do, and neither the tail nor coordination comes first.
Three large items are checkpoints (17% of the nodes' CPU time in the middle run), mapping new heap pages (5%) and compressing the log (4%).
The disk's throughput rose from run to run, as did the commit rate, so the host's disk may be part of the spread.

Nothing was changed for speed as a result. Higher loads are in [one-machine-overload.md](one-machine-overload.md), and more machines in [separate-machines.md](separate-machines.md) and [many-nodes.md](many-nodes.md); none was repeated.
