# One decision for a restore

## The problem

Two restores of the same input both took run 1. One was canceled, and canceled shards 1 to 399 before shard 0. The other had meanwhile moved shard 0
to *loading*. So 399 shards served as empty, and no repetition could move them. Commit and abort were decided in different places, and only by the client.

## Options

| Option | Result |
|---|---|
| A random run number for each caller | Not built. A repetition must be able to continue another caller's run, so callers would share one anyway. |
| Cancel shard 0 first, in the client only | Not enough: the gRPC API and the previous client could still cancel the others first. |
| A driver on shard 0's leader | Not built. It needs a new API, and cannot finish without the caller's rows. |
| **Shard 0 is the decision record, and the node checks each step against it** | Chosen. The API and the stored phases stay, so an interrupted restore of the previous release continues. Each step without rows costs one more round trip. |

The client's choice of steps moved to package `restoreplan`, which the simulator runs as a coroutine.

The simulator found a bug in the first version within 700 seeds. A caller that lost the race canceled its own run 2, which overwrote *ended* of run 1 on shard 0.
Other callers of the winning input would then have reported a failure.

`cluster up`, `cluster wait`, `status` and `/readyz` all report an unfinished restore. Replacing and rebalancing nodes do not wait for one, because it may need them.

## Outcomes

A backup has no commit records, so a lookup in the restored cluster found none and answered "not committed". Copying the records would not help imports or
existing backups. Each shard now stores the time at which its restore ended, and answers "unknown" for older transactions. The existing retention floor
was not used: it has a granularity of 4.3 s, and would cover new transactions too. Both rely on the source's clock not being ahead of the target's by more than the backup's age.

## A canceled request that is still in flight

One Ctrl-C split the decision in 6 of 51 imports into 400 shards. The request for *loading* had passed its check of the other shards, and the cancellation
overtook it on shard 0. The repair for clusters of the previous release, from *canceled* to *loading*, then applied to shard 0 too. It now excludes that shard.

The simulator missed this twice over. Its client stopped only between calls, and the final repetition repaired the split before any check. The client now stops
during a call, and no run may be seen both *canceled* and *loading*. Without the fix, seed 63 failed, of the first 400.
