# Overload in the simulator

With 1 KB rows, a cluster broke P3 and P9 without any fault, and the simulator could not show it: its disks and links had latency, but no
bandwidth. [docs/verification.md#simulation](../docs/verification.md#simulation) describes the model that followed. Simulated figures below are from one seed each.

## Choices

**Capacity is measured, not computed.** Sync counts, block rounding and batching all affect it. Closed loops of 4, 8, 16...
clients find the best goodput. That is the best of the code under test, so a run also prints the utilization of the busiest resource. It showed one window
design lowering the default case's best from 1,860/s to 1,468/s while goodput stayed at "99%".
With `--limit link` the closed loop gathers at the slow node, so an open loop can exceed it by 40% for a while, and pays that back in its backlog.

**Deferred writes count.** A disk takes twice its sustainable rate for ten seconds by postponing checkpoints. Goodput therefore divides by the longer of the
interval and the disk time that it incurred. The first version dropped a checkpoint's bytes between its call and its start, and measured 2,687/s for 1,860.
Below capacity the correction is wrong, because larger batches would free the disk, so it is not applied there.

**Resources are scaled down,** since the simulator runs about 10,000 transactions a second. Disks of 1-2 MiB/s were too small: one background piece took 30 ms, and an
almost idle cluster used 85% of them. The floor is 4 MiB/s, which is still below the 16 MiB/s for which the disk policy is designed.

**Rows keep only an 8-byte version,** and are padded when read, so the table has 10 million rows of any size. The flood has its own small client:
the oracle's attempts keep every value, and open one session each.

**Recovery** first ended the backlog with the overload's last transaction, while a minute of later arrivals still queued behind it. It also compared medians of
one second, which have two samples with 1 MiB rows. It now waits for the queue, and takes 50 samples.

## What it found

| Load | Cause | Change | Result |
|---|---|---|---|
| 1 MiB writes, disks | Background pieces shrank a window to 256 bytes, and an oversized value paused it for up to 10 s | A shorter pause | Bystander p99 7.8 s to 58 ms |
| 64 KiB reads that miss the cache | A slow read marked nobody | A mark | Admitted p99 13 s to 81 ms |
| 1 MiB reads that miss the cache | Eight readers put 8 MiB before each sync | Reads in pieces | 102 handovers and a P3 violation to none |
| 16-byte reads, link, 5x | Credit counted only values, and no lock request | Both counted; requests are marked | Cycle p99 2.2 s to 0.34 s |

A hot shard that stopped for 20 s, and handovers with 16-byte rows, are in [disk-scheduler.md](disk-scheduler.md#a-hot-shard).

Counting only the replies' overhead passed one seed and failed the next. Marking a request by the age of the oldest unanswered marker gave 136 ms
where the last completed round trip gives 169 ms, but would let a dead node throttle a whole class.

`measure-overload.sh` found what the simulator cannot, because it replaces the transport. On a 100 Mbit/s link, a frame of several MB held up the receipts behind it.
The receiver redialed after 300 ms, the sender began that frame again, and the cluster committed nothing for the five minutes until it was stopped.

## Tried and not kept

A floor of 4 KiB for windows that a disk limits, since a smaller write costs the same block:

| Disks | Without | With |
|---|---|---|
| 8 MiB/s, 5 nodes x 2 loops | 1,490/s; cycle p99 9 ms | 1,595/s; 17 ms |
| 6 MiB/s, 7 x 4 | 1,539/s; 18 ms | 1,562/s; 73 ms |
| 32 MiB/s, 3 x 4 | 4,723/s; 11 ms | 4,726/s; 11 ms |

Charging less CPU for a first call would have made the CPU cases at 5x pass. Real processes lose more there than the model does, so the model stayed.

## Failures of the first two searches

The first search failed 12 of 108 cases, most of them on goodput alone. Each line has flags for `simulate load`.

| Case | Result | Cause |
|---|---|---|
| `--limit cpu --reads --load-percent 500` with small rows | 67-81% goodput; 30-60% on real processes that share one core | Receiving and queueing the excess first calls takes the CPU. Only a limiter in the client would avoid it. |
| `--limit link --lock-timeout-ms 20`, with 1 MiB rows or a burst of small ones | P9: a holder's call ends as `UNAVAILABLE` | Its request or reply waits on the link for longer than the 260 ms grace period, and the coordinator cannot rule out that it is a victim. |
| `--compaction-percent 10` on disks below 10 MiB/s | 74-82% goodput; 97% at 6 MB/s since [small syncs shrink no window](byte-credits.md#a-limit-on-operations) | Windows collapse during each checkpoint, whose pieces exceed their delay target. |
| `--limit link --reads --row-bytes 65536 --load-percent 500` | 61-93% goodput at 60% utilization | Replies to clients take no credit and get no mark. Their queue probably shrinks the peers' windows, whose pauses then leave the link idle. |

After the later changes to the windows and marks, each line was run once more with its default seed. The first still fails (61% with 16-byte rows).
The second passes with 1 MiB rows, and so do the last two. One seed does not show that those are fixed.

A second search followed the changes for a hot shard and for the event log. Of 108 cases, 107 finished within its 12 minutes, none moved a leader, and 9 failed.
Case 74 has since been fixed; the others were not repeated. `simulate load search --runs 1 --seed N` runs one.

| N | Load | Result | Cause |
|---|---|---|---|
| 77 | One shard, 64 KiB rows, 1,000 IOPS | 49% goodput (72% before those changes), and no recovery in time | The operations are all used. Probably the capacity is overestimated, because deferred writes are charged in bytes only. |
| 36 | Disks, 256 KiB rows, 1,000 IOPS, for 5 s | 83% goodput; the median stays three times as long | The first two seconds have half the rate. The disk stays saturated afterwards, as it did before those changes. |
| 73, 87 | Link, 1 MiB rows | One replica copy each; 87 also has 67% goodput and a slow recovery | Not examined |
| 44 | Link, reads, a lock timeout of 20 ms | P9 | As in the second line above |
| 98 | CPU, reads, 5x | 76% goodput | As in the first line above |
| 14, 49 | One shard, 200-byte rows; CPU, 1 MiB rows | One commit a second below the goodput limit | Not examined |

On real processes (3-5 nodes on 8 cores of a shared machine with a load average near 60, 10 s of overload, one run), 13 of the script's 14 cases pass, with
no violation, election or `LOCK_LOST` in any. The exception is the first row above. Cycle p99 is 11-39 ms under disk caps, and 49-80 ms under link caps.
Two runs of earlier commits also missed the recovery or goodput limit in two and in three cases, and the second met the stall.

## A third round

The health score had added a new kind of failure: an overload made a node look slow, and moved its leaders. Seeds are those of `search`.

| Seeds | Cause | Change |
|---|---|---|
| 1019, 1021 | On a saturated CPU, a disk benchmark measured the wait for its event loop. | That wait is deducted. |
| 1125 | With 1 MiB rows, the syncs of equally saturated disks differed threefold. | Half the score, if the node's work would saturate its peers' disks too. |
| 1035 | A hot leader's event log took 600 ms for its own records. | Time per record. |
| 1035, 2024, 2040, 3006 | Lagging compactions put pieces of 200 ms before syncs and benchmarks. | An eighth of both scores while a healthy node has debt. |
| `--disk-slice-ms 100` | Ticks and time slices have the same period, so each sample fell in a stall. | The shortest sync of a tick. A slow disk with time slices is now harder to find. |
| 1125 | Long syncs of large rows counted as stalls, and the sync interval took 20 s to decay. | A stall must exceed what its bytes explain. |
| 2053 | All replicas began a checkpoint for the oldest segment at once. Debt reached 1, and commits fell from 3,300/s to 330/s. | They wait while the store has more debt than the log: 1,400/s at least, and 88% instead of 81%. |
| 73, 1152, 1400 | Whole 1 MiB values on a full link | [Fragments](fragments.md) |

Five changes were to the measurement, and not to the product:

- `--limit shard` left the other disks unlimited, so with seven nodes the three capped ones were slow nodes, and were rightly avoided. All are now equal.
  `measure-overload.sh` caps all links for the same reason. With one capped link it had 5-8 handovers, 52% goodput in one case, and 3.5 GiB on a node in another.
- A closed loop on a link exceeded the capacity by up to 60% until its clients had gathered at the slow node. It now warms up.
- Deferred writes are charged in operations too. Seed 1168 measured 478/s over 5 s, and sustains 229/s. A slow drain is compared with a closed loop of the same length.
- Seed 36 had three times its first latency after the overload, but as much at the normal load alone, once checkpoints had begun. A control run now shows that.
- Elections and replica copies also fail a case while its capacity is measured. That found the problem with time slices.

A lower bound for background pieces from the disk's recent throughput gained nothing on 1,000 IOPS (seeds 36, 77, 1168, 1197), and was not kept.

A search of 200 new seeds from 3001 then failed three, on a build that took the last two fixes while it ran:

| Seed | Result | State |
|---|---|---|
| 3006 | Handovers; 82% goodput with the disk 97% busy | The handovers are fixed. Probably the small syncs of an open loop waste more of each block. |
| 3047 | One replica copy, with 1 MiB rows on saturated CPUs | Passes since a follower that already lags must be silent for 1 s before it is left behind. |
| 3171 | 78% goodput with 1 MiB rows on a link, for 5 s | Not examined. Seed 2127 had 81% with reads of 256 KiB. |

On real processes, `link-writes-1000B-200%` gave 87, 74, 55, 96 and 79%. All but the last shared their cores with a search. On idle cores, a drain every 3 s gave 89%,
and a link allowance of 12 ms 88%. Both exceed the queue limit of `credit/window_test.go` with 32 senders of 8 KB values, and were not kept.

## The simulator's tests needed 14.5 GB on two cores

**Problem.** The tests of lagging nodes write rows of 120 KB, and each took 3 to 11 GB. A heap profile showed three owners, and no leak:

| Owner | One test with three replicas; with five | Change |
|---|---|---|
| The Raft logs of the simulated disks | 1.1 GB; not measured | `memstore` compresses entries, whose rows are padding. |
| Their retained logs | none; 1.0 GB | The same. Sizes and blocks are still computed from the original entries, so no schedule changes. |
| The nodes' entries in memory | 0.7 GB; 2.1 GB | None. They are within the product's budget, and a smaller one would change the tests. |

The garbage collector doubled all that, so the tests also have a soft limit of 2 GiB per core. Alone, it could not have helped: the live heap was too large.

**Measured.** The test with three replicas fell from 4.0 to 1.6 GB with the first change alone. With all, the largest tests together peak at 4.2 GB with `GOMAXPROCS=2`.
In a process of its own, no other test exceeded 2.9 GB. The whole test command was not run on a machine with 8 GB.
