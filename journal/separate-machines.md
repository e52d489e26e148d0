# Separate machines

Both target rates hold: 120,000 txn/s on 32 server cores and 240,000 on 64. **The p99 lifetime of 25 ms is missed:**
57 and 112 ms at best, on a network whose own round trip has a p99 of 9-22 ms. After a machine dies, throughput is back
within 1.25 s; the p99 of unaffected cycles, 53 ms at best, misses 50 ms for the same reason.

[Repeated at 54e7d06](#repeated-at-54e7d06), those three p99 values were 44, 85 and 41 ms, but 240,000 txn/s caused refusals.

## Setup

Virtual machines with 8 cores (AMD EPYC) on shared hosts, one node or one generator each, and one generator per 60,000 txn/s.
400 shards x 3 replicas, fsync and event logs on, no TLS. Traffic passes through a single-threaded user-space tunnel that takes
0.5-0.65 of a core. Steal time was up to 1.9 cores per machine, and the same work took up to twice the CPU on one machine as
on another. Every row is one run with a fresh seed. Lifetimes are those of 2-6 member cycles.

```sh
edgechase cluster init --hosts HOSTS --shards 400 --listen-host 0.0.0.0 --insecure --output-dir .
edgechase node --config cluster.yaml --id I --data-dir DIR
edgechase bench --config cluster.yaml --rate RATE --duration 60s --seed SEED --part I/N --start-at TIME --history I.history
edgechase verify --data-dir COLLECTED_EVENT_LOGS --history 1.history --history 2.history
```

## Throughput against machines

60 s each, at ba8e849 or 42be497. The round trip is that of a UDP echo between two servers during the load, as a range over the
servers. A rate *holds* if no attempt ends as `OVERLOADED`.

| Offered txn/s | Servers x cores | Result | Lifetime p50 / p99 / max, ms | Commit p99, ms | CPU per commit, µs | Round trip p50; p99, ms |
|---|---|---|---|---|---|---|
| 120,000 | 5 x 8 | holds | 21 / 57 / 132 | 53 | 152 | 3.1-6.3; 9-21 |
| 120,000 | **4 x 8** | holds | 27 / 91 / 261 | 75 | 142 | 3.2-4.0; 12-14 |
| 120,000 | 3 x 8 | all commit, after 0.04 refusals each | 18 / 158 / 613 | 120 | 114 | 2.2-3.2; 9-10 |
| 120,000 | 3 x 6* | 97% commit | 16 / 249 / 494 | 251 | 116 | 3.6-6.2; 9-20 |
| 120,000 | 4 x 4* | 98% commit | 24 / 207 / 391 | 199 | 110 | 2.9-6.1; 7-18 |
| 120,000 | 3 x 4* | 98% commit | 19 / 265 / 888 | 258 | 98 | 2.0-3.4; 7-12 |
| 240,000 | **8 x 8** | holds | 32 / 112 / 309 | 91 | 128 | 5.4-7.0; 14-22 |
| 240,000 | 6 x 8 | 99% commit | 29 / 194 / 624 | 189 | 110 | 4.7-6.0; 15-23 |
| 240,000 | 4 x 8 | 93% commit | 39 / 319 / 687 | 280 | 115 | 4.2-4.7; 11-20 |

\* Nodes confined with `taskset`; the tunnel ran on the other cores. Seven servers were not tried at 240,000.

`verify` passed on every row but the last, whose final read was refused; it found no violation there. There were about twice
the nominal waiters (106,000 on 5 x 8, 257,000 on 8 x 8, and steady), because a 300-deep chain drains at one commit latency per member.

## Roofline

With coordinators on the members' first shards, a 2-member cycle takes about eight one-way hops: two to four for the probe,
four for the replicated fence, and one for the release. Each further member adds one or two to the probe.

| 5 x 8 cores, 120,000 txn/s | p50, ms | p99, ms |
|---|---|---|
| Round trip, mean over the servers | 4.5 | 13 |
| Four round trips | 18 | 53, if their delays are fully correlated |
| Measured, 2 members | 17 | 46 |
| Measured, 2-6 members: detect, decide, release | 9.3, 7.1, 3.2 | 35, 24, 13 |

So the lifetime is the protocol's hop count times this network's delay. A log sync takes 0.4-0.7 ms, and the loops are 48% busy.
A node's profile has no peak: message handling 27%, Raft and apply 20%, system calls 13%, client calls 7%, scheduler 6%.
On loopback the same code has a p99 of 11-12 ms ([transport.md](transport.md)). No faster network was available.

What is left is the fence's replication round, two of the eight hops. It cannot be dropped without weakening the promises
([model-checking.md](model-checking.md)), and 25 ms would need less than half of today's lifetime.

A later correction: these victims held one row and had no fence ([resolution.md](resolution.md#early-syncs-02b9b78)). Deciding took up to
one hop to the resolver and two for the pins, which matches the measured 7.1 ms.

## Options tried

14 s each, at 120,000 txn/s. None was kept: no gain exceeded the difference between two unchanged runs.

| Option | 5 x 8: p50 / p99, ms | 3 x 8: p50 / p99, ms |
|---|---|---|
| Unchanged | 27 / 80, and 22 / 64 | 26 / 159 |
| Peer writes, replies and calls paced at 1 ms (35-40% fewer packets) | 21 / 59 | 19 / 147 |
| All three at 2 ms (60% fewer packets) | 24 / 96 | |
| Replies and calls at 2 ms | 21 / 83 | 20 / 159 |
| The same, and peer writes at 0.5 ms | 26 / 97 | |
| That, with 3 loops, `GOMAXPROCS=6` and `nice 10` | 29 / 97 | |
| 3 loops and `GOMAXPROCS=6`, to leave cores to the tunnel | | 31 / 361 |
| `nice 10` | | 20 / 215 |
| Replies and calls at 2 ms, with `GOGC=2000`; with `GOMAXPROCS=12` | | 26 / 208; 21 / 177 |
| CUBIC instead of BBR | 27 / 85 | |
| Idle-priority busy loops, so that no virtual CPU halts | 38 / 137 | |

Wrong guess: *the packet rate causes the delay.* With 60% fewer packets the echo still took 2.9-3.6 ms (p99 9-10), and on an
almost idle cluster 1.9-3.5 ms (p99 6-8).

The repeated starts exposed a bug: one node took 18 s to start and had 3 GB resident, because the runtime cleared the whole
huge-page reservation ([bugs.md](bugs.md)).

## A machine killed at peak

120,000 txn/s for 30 or 40 s, with the fault after 13 to 28 s and no restart. Recovery is the start of the first 250 ms interval with
at least 95% of the offered rate. The p99 is over the whole run's cycles that `verify` counts as unaffected.

| Fault | Servers | Recovery, s | Unaffected p99, ms | `verify` |
|---|---|---|---|---|
| Power loss | 7 | 1.0 | 53 | passes |
| Machine destroyed | 7 | 1.25 | 59 | no violation; aborts that need the lost event log are unverified |
| `SIGSTOP` | 6 | 1.25 | 92 | passes |
| `SIGKILL`, with an earlier run still using the machines at first | 5 | 1.25 | 218 | passes |

Until the new leaders open their tables, throughput is about 70%; then it peaks at 200,000-230,000 txn/s. In seconds 4 to 8
the lowest second has 112,000-113,000 commits, which is 95-97% of the rate before the fault. The final reads matched in all four
runs. The coordinator timeout does not show in throughput, so it was not shortened. Four servers have little reserve, so a
cluster that must keep its lifetimes after a loss needs more than five of these machines.

## Repeated at 54e7d06

The same method on other machines, one run of 60 s per row. Steal time was up to 0.6 cores per server. The old commit was
not run on these machines, so the differences from the tables above are not a measured gain or loss.

| Offered txn/s | Servers x cores | Result | Lifetime p50 / p99 / max, ms | Commit p99, ms | CPU per commit, µs | Round trip p50; p99, ms |
|---|---|---|---|---|---|---|
| 120,000 | 5 x 8 | holds | 14 / 44 / 90 | 52 | 145 | 2.6-4.9; 8-15 |
| 120,000, `extra_rows=1` | 5 x 8 | holds | 28 / 66 / 115 | 52 | 147 | 3.1-4.5; 8-15 |
| 240,000 | 8 x 8 | all commit, after 0.017 refusals each | 27 / 85 / 203 | 100 | 126 | 4.2-7.5; 12-21 |
| 240,000 | 9 x 8 | all commit, after 0.0007 refusals each | 28 / 79 / 246 | 89 | 137 | 5.4-7.4; 15-18 |
| 120,000, one power loss after 29 s | 7 x 8 | holds | unaffected: 13 / 41 / 98 | 54 | 171 | 3.4-4.4; 8-14 |

`verify` passed on every row. The commit p99 is that of the slowest generator.

- **25 ms is still missed.** A victim that holds rows on two shards needs a fence, which doubles the median.
- **240,000 txn/s did not hold** by the definition above. In both runs the same single machine logged overloaded event loops.
- After the power loss, throughput recovered in 1.0 s, and the longest affected cycle took 1.1 s. Seconds 3 to 8 had
  113,000-115,000 commits each, which is 94-96% of the offered rate.

## Fault check of b02381d

A model that wrote none of the product repeated the [independent check](independent-check.md) after the handling of long
cycles changed. Nine servers and four generators of 8 cores ran 400 shards with TLS for 300 s: `gollard` at 120,000 txn/s with
`extra_rows=1`, `audit record`, rings of 2-150 members at 500 txn/s, and rings of 151-1,000 at another 500. The least round
trip was 3 ms. The run was made and checked once. **`verify` and `audit check` passed, with nothing unverified.**

| Promise | Evidence |
|---|---|
| P1, P2, P4, P7 | `verify` checked 203,615 victims against 212 million records. For P1 and P4, the audit checked 12,534 of them from outside |
| P3 | No unbroken cycle. Unaffected cycles: p50 29 ms, p99 174 ms, maximum 1,240 ms |
| P5, P6 | 36.3 million commits and 11.9 million keys read back. The audit checked 168,433 writes and 352,854 hold intervals |
| P8, P9 | A declared fault explains each of the 181,221 `LOCK_LOST` and 371,597 `UNAVAILABLE` outcomes. Every `bench` transaction committed, some after retries |

| Members | Cycles, including those under faults | Lifetime p50 / p99 / max, ms |
|---|---|---|
| 2-6 | 196,580 | 29 / 156 / 6,225 |
| 7-99 | 6,498 | 57 / 421 / 983 |
| 100-299 | 353 | 180 / 600 / 1,045 |
| 300-499 | 42 | 235 / 436 / 436 |
| 500-999 | 82 | 324 / 706 / 706 |
| 1,000 | 60 | 371 / 1,240 / 1,240 |

All 16 lifetimes above 2 s began at the 4/5 partition or the power loss of all nodes, and ended within 0.6 s of that fault's
end. The slowest ring of 1,000 closed 1 s after the last node had restarted. Faults ended another 139 cycles without a victim.

| Fault | Last failover, from the injector's command |
|---|---|
| Power loss, isolation, one-way partition and pause, each of one node for 5-7 s | 1.2-1.3 s |
| Clock +20 s and -20 s; one disk at 20 IOPS for 12 s. Neither excused anything | None |
| Full disk for 16 s | None; leaders handed over |
| 4/5 partition for 6 s | 1.3 s |
| Power loss of all nodes | 0.5 s after the last node had started |
| A node killed, its event log copied, its machine destroyed, and an empty one started 43 s after the kill | 1.5 s |

`edgechase_disk_full{store="event_log"}` became 1 within a second of filling the disk and 0 within a second of freeing it,
and `status` showed `disk-full`. The row store was full too, so the event log's state was not observed alone.

Beside 106,000 waiters, `status` took 0.07 s, `locks top` 0.37 s, `txn show` on a deep chain 0.31 s, `deadlocks list` 0.18 s
and `deadlocks show` 0.09 s. As at 54e7d06, `status` counts a planned handover as an outage: one of 94 further calls listed 13
shards as unavailable and exited with 1 while leaders returned to a restarted node. The seven handovers examined took 14-40 ms.

Not covered: partitions between clients and servers, overlapping faults, packet loss, added delay, frozen, corrupted or
rolled-back disks, and mixed peer protocol versions.

## Fault check of ad744dd

The same check, load and machine sizes, with new seeds, by a model that wrote none of the product. The least round trip was
2 ms. The faults were those above, and the empty machine started 48 s after the kill. In addition, a byte of
`pebble.concatenate` in `rows/OPTIONS-*` was changed before each restart after a power loss. The run was made and checked once.
**`verify` failed with 9,184 violations of P9.** It found no others, and nothing was unverified. `audit check` passed, but it
excuses every abort up to 2 s after any fault.

| Promise | Evidence |
|---|---|
| P1, P2, P4, P7 | `verify` checked 199,095 victims against 213 million records. For P1 and P4, the audit checked 11,529 |
| P3 | No unbroken cycle. Unaffected cycles: p50 36 ms, p99 196 ms, maximum 1,543 ms, for one of 53 rings of 1,000. All 22 lifetimes above 2 s began at the 4/5 partition or the power loss of all nodes, and ended at most 1.3 s after that fault |
| P5, P6 | 36.3 million commits and 11.9 million keys read back. The audit checked 147,314 writes and 310,058 hold intervals |
| P8 | No violation among 187,532 `DEADLOCK`, 195,312 `LOCK_LOST`, 527,369 `UNAVAILABLE` and 946,935 `OVERLOADED` outcomes. Every `bench` transaction committed, some after retries |
| **P9** | **When the empty node 9 started, healthy nodes 5 and 6 lost the lock tables of 15 shards.** Nine of these have no replica on node 9. The 100 listed violations are all `LOCK_LOST` on those 15 shards, 0.9-2.8 s after the start |

Single event loops stalled: loop 3 of node 6 wrote no record for 611 ms, and loop 2 of node 5 for 750 and then 226 ms. The
election timeout is 600 ms, and all 15 shards were on these two loops. Other loops of both nodes kept running, no overload was
logged, and UDP probes between the eight surviving servers had no gap above 0.4 s. In the 97 s examined, those servers' loops had
ten gaps above 150 ms, on six nodes. All began 0.16-1.11 s after node 9's start, while its 134 replicas were recovering.

Why the loops stalled is not established. One untested hypothesis is memory growth from snapshot exports: a node may run 20 at
once, its heap uses huge pages, and on a generator's machine the first write to a huge page took 7-10 ms (medians).

- **The damaged options file is fixed.** All ten starts succeeded, nine of them together, and each wrote an intact file.
- **`status` still exits with 1 during planned leader moves.** Of 642 calls, 20 overlapped a move or the 100 ms after it, with no
  fault active and all nodes `ok`. None listed an unavailable shard, but eight exited with 1 for a lagging replica on 1-6
  shards. In the code, `startLeading` clears each follower's `isCaughtUp`, and only a later tick sets it. Three other calls listed
  1-5 moving shards as unavailable: while leaders left the slow disk and the full disk, and while node 9 was unreachable.

Beside 112,000 waiters, `status` took 0.09 s, `locks top` 0.49 s, `txn show` 0.34 s, `deadlocks list` 0.13 s and
`deadlocks show` 0.08 s. While the destroyed machine was absent, each took 3.0-3.4 s.

Not covered: as for b02381d, except for that one damaged file.

## Fault check of ac28c11

ac28c11 limits concurrent snapshot exports. A model that wrote none of the product repeated the check of ad744dd on new machines,
with the same load, seeds, faults and fault times, except that the empty machine started 51 s after the kill instead of 48 s.
The least round trip was 2 ms. The run was made and checked once. **`verify` and `audit check` passed, with nothing unverified.**

| Promise | Evidence |
|---|---|
| P1, P2, P4, P7 | `verify` checked 199,412 victims against 212 million records. For P1 and P4, the audit checked 11,870 |
| P3 | No unbroken cycle. Unaffected cycles: p50 34 ms, p99 197 ms, maximum 1,239 ms, for one of 56 rings of 1,000. All 27 lifetimes above 2 s began at the 4/5 partition or the power loss of all nodes, and ended at most 0.5 s after that fault |
| P5, P6 | 36.3 million commits and 11.9 million keys read back. The audit checked 153,928 writes and 323,916 hold intervals |
| P8, P9 | No violation among 187,493 `DEADLOCK`, 188,150 `LOCK_LOST`, 681,665 `UNAVAILABLE` and 969,676 `OVERLOADED` outcomes. Every `bench` transaction committed, some after retries |

| In the 3 s after the empty node started | ad744dd | ac28c11 |
|---|---|---|
| Longest gap between the records of one event loop, on the other eight servers | 750 ms | 97 ms |
| Such gaps above 150 ms | 10 | 0 |
| Lifetime of cycles of 2-6 members, p50 / p99 / max, ms | 44 / 607 / 1,227 | 29 / 89 / 161 |
| The same in the 3 s before the start | 29 / 61 / 81 | 25 / 43 / 57 |
| Start of the first `status` call that no longer showed node 9 as recovering | 2.5 s | 2.8 s |

This is one run per commit, on different machines. It is consistent with exports causing the stalls, but does not establish how.

All ten starts with a damaged options file succeeded. Five of 625 `status` calls exited with 1 for a lagging replica while all
nodes were `ok`, 3-5 s after a fault had ended. After the power loss of all nodes, nodes 1, 2 and 7 logged overloaded event loops,
node 7 until 15 s after its start.

Not covered: as for ad744dd.
