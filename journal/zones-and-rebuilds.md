# Zones and automatic rebuilds

## Problem

Two of six nodes dying stopped 54-107 of 400 shards. One dead node and a restart of the others stopped 240, until an operator acted.

## The first placement

Every node computes each shard's first membership from the configuration, so that function must never change for a cluster.
Deriving it from `nodes[].zone` would change it when a cluster gains zones or loses a node. `initial_zones` freezes the input instead.
The data directory and the peer handshake both check it.

A global greedy placement balances best, but callers ask for one shard at a time, and `Cluster` has no cache. The closed
form takes nodes a third apart in a ring ordered by zone. With 400 shards the busiest node has at most 201 replicas of 6 nodes in 3 zones
(ideal 200), 121 of 10 in 5 (120), and 2 of 1,000.

## Who rebuilds

| Option | Verdict |
|---|---|
| An elected node runs the operator's planner | Perfect balance, but it is a master and must hear from all nodes. Not built. |
| Each leader, with cluster-wide liveness and a hash for the target | Needs a second failure detector, and a hash ignores load. Not built. |
| Each leader, from its own heartbeats, asking a sample of nodes | Chosen. An answer proves liveness and reachability, and carries the load. |

The sample is 8 nodes of the best zones and 4 others, so small clusters ask every node. The rebuild only changes the desired
list, and the existing reconfiguration does the rest. A wrong suspicion thus costs a copy, and a partition needs no special case.

With one start per tick, 36 rebuilds on 6 nodes left one with 45 replicas for an ideal of 42. A new learner takes two ticks to
appear in its node's count, so a start every 4 ticks brought all within 2.

On 7 real nodes in 3 zones at 10,000 txn/s with `rebuild: 5s`, 134 replicas were rebuilt 19 s after the kill. The dead node's two
zone peers went from 132 and 134 replicas to 199 and 201. The shards were small, so pacing and not copying set that time.

## A dead zone

Waiting for the zone would keep every shard at two replicas, where any restart stops it. Rebuilding in the other zones costs
1.5 times their disk, and would leave the shards exposed to the next zone loss. So leaders also move a replica out of a shared zone.
They do not refill a returned node for balance alone: with local knowledge that can oscillate, and `cluster rebalance` does it exactly.

## Shards that must not start empty

Shards used to move only after the node list had changed, which told a wiped former member to ask every node. A rebuild breaks
that rule, and asking all of 1,000 nodes at every cold start is not acceptable. The observers' registries cover the case:
`TestReplacedInitialNodesDoNotStartAnEmptyShard` replaces and wipes all three initial nodes while the real group is cut off.

## Stopping a node

Refusing SIGTERM would only make systemd kill the node later, and would block a whole-cluster stop. The node logs a warning,
and `cluster check-stop` gives the same answer beforehand. Followers learn of an absent voter from the heartbeat.
