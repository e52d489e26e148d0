# Leaders on slow, frozen and full disks

Commits need any two disks, but a pin waits for its leader's event log. On separate machines, one disk at 20 IOPS therefore
kept cycles alive for 5.8 s, and a frozen or full one ended its leaderships only after 6 or 9 s, with their locks
([machine-faults.md](machine-faults.md)). The rules below replaced this, until [one health score](slow-nodes.md) replaced them.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to leave | A shorter `timers.disk_stall` (reasoned only), or a planned handover | The handover. A step-down loses all locks, and would do so on every node in a shared stall. |
| What is slow | An absolute limit (reasoned only), or a comparison with the followers | The leader's median against their peak. One long sync cannot move a median, and in a shared stall the peak rises 0.5 s before it. The values travel in heartbeat fields that were 0, so the wire format is unchanged. |
| Event loop delay, which is part of every measured sync | Measure in the writer goroutines (reasoned only), or count the heartbeat round trip like a follower's sync | The round trip. It passes the same inbox, and works in the simulator. |
| Ratio | 4, or 2 plus 100 ms | The latter. With 4, one `chaos` run at a load average of 98 took up to 2.45 s to move the leaders, and had 19 P3 violations. The run below had a load average of 41, so the ratio's own gain is not measured. By arithmetic it is 0.7 s if the followers' peak is 400 ms. |
| Two slow replicas of three | Move to the fast one, or stay | Stay. With two of five disks at 5 IOPS, staying gave a longest cycle of 3.4 s and no other abort. Moving gave 11.0 s, 1,929 `UNAVAILABLE` and 333 handovers: a shard does not serve while a handover waits for several slow syncs. That variant also passed one shard back and forth between the slow nodes. One run each. |
| An abort record that is not durable, the only local sync that a handover awaited | Wait; wait 100 ms (1dd56be); skip it if the disk is slow | Skip it. The old leader still reports the deadlock after its sync, and the new one reports `LOCK_LOST` after `timers.disk_stall`. With the timeout, a draining node could have exited before it reported. The models in `spec/` already allow a handover at any stage of the certificate. |
| When to return | At the limit for leaving (reasoned only), or at a quarter of it and after 10 s | The latter, because a saturated disk speeds up once its leaders have left. |

## One failing disk

Five nodes, 400 shards, `gollard` at 3,000 txn/s with 2% cycles for 16 s, on 8 cores that other work kept busy (load
average 46 to 77). One node had ext4 on a loop device, which for 10 s was capped with the blkio controller, frozen with
`fsfreeze`, or filled. A sync there takes fewer operations than on the separate machines: at 20 IOPS, the longest cycle was
only 1.75 s before and 0.76 s with the first version. The faults were not declared to `verify`. Each cell has three runs, alternated.

| Fault | Commit | Last leader gone, s | Longest cycle, s | `LOCK_LOST` | P3 violations |
|---|---|---|---|---|---|
| 5 IOPS | 01f11a8 | never | 3.72 to 4.11 | 0 | 162 to 167 |
| | ac62af1 | 1.04 to 1.32 | 0.79 to 1.13 | 0 | 0 |
| Frozen | 01f11a8 | 5.14 to 5.30 | 5.19 to 5.26 | 1,265 to 2,856 | 96 to 113 |
| | ac62af1 | 1.23 to 1.56 | 1.04 to 1.16 | 0 | 0 |
| Full | 01f11a8 | 7.49 to 8.39 | 5.67 to 6.84 | 948 to 3,591 | 134 to 163 |
| | ac62af1 | 2.58 to 3.35 | 1.05 to 1.27 | 0 | 0 |

A full disk serves normally until a log's preallocated space ends. After a step-down, the election and a lease follow.

`chaos --faults slow-disk,stalled-disk,full-disk` at 3,000 txn/s passed with 14 undeclared faults and 5,331 victims. The
longest failover took 1.39 s, and the longest cycle 1.28 s.

One frozen run of the first version, at the load average of 98, failed. Its leaders left in 1.3 s, but 2.7 s after the thaw
another node lost 17 leaderships, and `verify` inferred a pause: 1,493 `LOCK_LOST` and 21 P3 violations.

## When no leader may move

| Case | Handovers and elections | Aborts other than `DEADLOCK` |
|---|---|---|
| All five disks at 10 IOPS for 20 s | 0 | 0 |
| All five frozen for 4 s, before and after | 0 | 0 |
| 45,000 txn/s on three busy cores and a shared disk, about 5 times capacity; two runs | 0 | Only `OVERLOADED` |

## Injecting the faults

| Option | Verdict |
|---|---|
| Loop devices, cgroups, `fsfreeze` | Used above. They need root. |
| FUSE | Needs a mount helper, and changes the behavior of all I/O. Not built. |
| `RLIMIT_FSIZE` | Gives `EFBIG`, not a delay or `ENOSPC`. Not built. |
| Seccomp user notification | Chosen: no privileges, and the ordinary binary. It is not part of `--faults all`, which keeps earlier seeds repeatable and other systems working. |

## Limits

- A disk that serves no write is not measured. An idle node gets its leaderships back, and gives them up again when load returns.
- If only the event log's disk is slow, leaders probably return and leave again about every 14 s. That was not measured.
- With the node's own log file on the frozen file system, a log line would block its event loop, which is a pause. The handover therefore logs nothing.
