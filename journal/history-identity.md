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

## Limits

- Data from before format 3 shares one reserved ID. Two histories that both predate it cannot be told apart.
- If all replicas of a shard return at once, both histories can serve until the next gossip message.
- The other shards of a new cluster wait for shard 0's first election. That delay was not measured.
