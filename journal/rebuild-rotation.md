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
