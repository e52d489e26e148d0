# An override during a restore

An independent tester of the recovery procedures found both bugs on real processes.

## How it showed

1. A node died during the load, later the other two, and the first continued with `--unsafe-force-quorum` or `--unsafe-accept-data-loss`.
   The command, which was still retrying, printed `restored 400000 rows` with about 210,000 in the cluster, and refused a repetition (4 of 4 runs).
2. After an interrupted import, an override started one shard empty. Each repetition failed with "a restore or import of other rows", so the other shards never served.

## Cause

The plan assumed that a shard's state and rows only advance. An undone shard is still *loading*, so nothing showed the loss. For the same reason,
one ended shard did not prove that all had their rows, and no step led from an earlier state back into a run that had begun to load.

## Fix

- Each reply has the leader's history key, the one that watermarks use: it changes with each branch and each empty start. The caller reads all keys before its first row,
  compares them in each reply and once more before any shard ends, and the leader refuses to end under another key. The command then fails, and a repetition finishes.
  It does not load again by itself, because a library caller's input may be readable only once, and a second, empty pass would report success.
- A caller ends shards only after it has sent all rows itself. It skips shards that have ended.
- A repetition reserves shards that are behind the run, also after the decision is *ended*. If shard 0 is behind, another shard that is loading proves the decision.

The key is a new field of two peer messages, so the peer protocol is at version 7. A first version kept the protocol's number by putting the key into unused fields, which would have let nodes
with different rules share a cluster. A client of an earlier release sends no key. A tester of this fix showed that its import still reported success,
so a shard with a branch now ends no restore without a key (`TestRestoreDoesNotEndWithoutAHistoryKeyAfterAnOverride`).

Counting each shard's rows was the alternative. It was not built: it reads all data once more, and needs a new peer message.

## Cost

Two more reads of each shard's state. The slower of two concurrent callers sends all its rows, where it used to stop at the first ended shard.

## What remains

An emptied shard has no record of the restore, so it serves until the repetition. If no other shard is still in the restore, the loss looks like
one after a finished restore, and a repetition is refused. The simulator runs the key checks, but applies no override during a restore.

`TestShardEmptiedDuringARestoreRefusesReads` is the expected failure. Only other shards know of the restore, and no fix was built:

| Rejected on paper | Reason |
|---|---|
| An emptied shard reads the other shards' states before it serves | This would work while one of them is still in the restore. It needs a stored state for "not yet checked", which a later leader must find, so a format change. It must also wait for every shard, because shard 0 can be empty too, so one stopped shard would block the override for all others. |
| The recovery reports carry the state | Their senders have just restarted, and may not have applied the start or the end of the restore. The voters of one shard could start from different states. |
| A node refuses transactions while one of its replicas is in a restore | The emptied nodes may have no such replica, and a lagging one would refuse them after the end. |
| Every emptied shard refuses transactions | Without a restore, nothing would end that state. |

## Tests

`TestRestoreFailsIfAnOverrideUndoesItsRows`, `TestRepeatedRestoreLoadsAnUndoneShardBesideEndedOnes` and `TestRepeatedRestoreLoadsAnEmptiedShard` in `internal/operator/placement`;
`TestShardDoesNotEndARestoreUnderAnotherHistoryKey` in `internal/harness/e2e`.
