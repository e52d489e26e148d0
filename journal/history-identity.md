# History identity

## Problem

A cluster that starts without its volumes, and without the evidence beside `cluster.yaml`, cannot tell that from a first
start. Recovery compared logs by term and index only. Each such start raised the terms, so the empty history won, and
overwrote each volume that returned.

## Options

Only the last was built. The others were rejected on paper.

| Option | Result |
|---|---|
| Each first leader chooses an ID | Several can be elected before an entry commits, so a healthy group could hold two. |
| One ID per shard | With six nodes, two shards share no node, and could serve different histories. |
| Any foreign node stops the cluster | One wrong volume would become an outage. |
| A cluster part from shard 0, and a shard part that the voters agree on before the first election | Chosen. Only a foreign node that has joined a group suspends others. |

Raft messages and snapshot chunks already need a cookie from a report, so only queries and reports carry the ID, and the
commit path is unchanged. The check precedes `learnMembership`, because a foreign removal would destroy the replica.

## What Raft's check missed

The first version guarded only replicas. Tests on real processes then found two ways across, both through epoch numbers, which each history counts from 2.

| Fault | Evidence | Fix |
|---|---|---|
| A returned node learned routes from the second history, and kept them because their log indexes were higher. A transaction then waited for an epoch that never came. | 3 of 4 runs with volumes of this version timed out after 30 s. Volumes of the releases passed. | `LeaderInfo` has the cluster part, and a node routes only within its own history. |
| A client resumed a transaction of the second history after all volumes had returned. The original shard restored its locks, because the epochs matched. | Reproduced in `TestTransactionDoesNotContinueInAnotherHistory` with the check removed. | The first resume state has the cluster part: 9 bytes per transaction. |

A random first term would also separate epochs, but tokens leave 24 bits for it, and every Raft message would grow.

## Limits

- Data from before format 3 shares one reserved ID, so two histories that both predate it cannot be told apart. Two remedies were rejected
  on paper. A new ID at the upgrade would also refuse a legitimate disk from before it, such as that of a node that was down. Comparing
  commit indexes finds only shards whose second history has a higher term and a shorter log. [A later fix](histories-without-an-id.md) combines both.
- If all replicas of a shard return at once, they learn of the other history from the gossip that a reconnection triggers. A new leader first waits
  400 ms for earlier leases, and in `TestReturnedShardDoesNotServeBesideAnotherHistory` it never serves. Across a partition both histories
  serve, each to its own nodes only. Waiting for all nodes would close that, but one dead node would then stop every restart.
- A node without replicas follows the first history that it hears of. If its volume returned first, 16 of 16 reads through it timed out afterwards while `status` said healthy.
  It now reports the conflict, and needs a restart. Storing that history would keep a wrong one across restarts too; rebinding would have to drop all routes and open transactions.
- The other shards of a new cluster wait for shard 0's first election. That delay was not measured.
