# Rebuilds stopped after a zone died

An event loop starts one target search per 400 ms, and gave that turn to its first shard that was due. A shard that has been rebuilt
into a shared zone searches for the dead zone once per `timers.rebuild`. After `timers.rebuild` / 400 ms shards, the first was due again,
and the later ones never had a turn.

The shards now take turns in rotation. A priority for silent replicas was not chosen: their searches can also fail and repeat, which
would starve other shards in the same way.

Six local processes in three zones, 120 empty shards, `timers.rebuild` of 3 s, one zone killed, one run each:

| Order | Rebuilt after 10 s | 25 s | 40 s |
|---|---|---|---|
| First that is due | 26 | 32 | 32 |
| Rotation | 44 | 120 | 120 |

The pace is unchanged, so 400 shards per loop need 160 s even if they are empty.

## With rows and load

Six nodes in three zones and `gollard` at 1,000 txn/s shared two cores, with 400 shards, 1 KB rows and `timers.rebuild` of 5 s. One zone was killed. One run each:

| Rows | Emulated disks | Copied | All shards have three voters after | Cycle p99 / max | Commit p99 | Attempts lost |
|---|---|---|---|---|---|---|
| 400,000 | 125 MiB/s | 415 MB | 69 s | 56 / 91 ms | 39 ms | 0 |
| 1,000,000 | 6 MiB/s | 1,029 MB | 113 s | 81 / 312 ms | 62 ms | 1 |

The times were polled every 4 and 8 s. `verify` passed, commits kept the offered rate, only the dead zone's 133 leaders were replaced, and each survivor ended with 299-301 replicas.
In the second run all four disks reported being the bottleneck throughout, so credits set the pace. In the first the rebuilder did, at 1.7 shards a second per loop.
