# Leaving a zone that is cut off

## Problem

A node reported isolation only if no other node answered it. The nodes of a zone that was cut off still answered each other, so clients without shard affinity stayed, and a third of their transactions failed.

## Options

| Option | Judgment |
|---|---|
| A node must reach a majority of the nodes | It needs links to half of a large cluster. Not built. |
| A node must reach the leaders that its transactions need | One shard without a leader would move every client. Not built. |
| With three or more zones, only answers from other zones count | Chosen. One zone then has no quorum of any shard, and four queried nodes in two zones suffice. |

The client resumes, and looks up lost commits, in another zone, because the other nodes of the same one may not have noticed yet. A client that knows only isolated nodes dials another.
Without zones, a minority of two or more nodes still reports no isolation.

## Result

Six local processes in three zones on four cores, `chaos --faults partition-zone --no-shard-affinity`, `uniform` at 3,000/s. `verify` passes.

| Rows | Partitions | Lost attempts | Longest transaction |
|---|---|---|---|
| 1 KB | 5, of 1-12 s | 0 of 134,961 | 0.88 s |
| Small | 3, of 8-10 s | 0 of 104,331 | 0.75 s |

On seven 8-core machines with a round trip of 3 ms, at f27eb63, a zone of two was cut off once for 10 s, under 50,000/s with small rows. Commits fell to 85% for one second, and one attempt of 1.25 million was lost.
The longest transaction took **2.26 s,** against a target of 2 s for leaving the zone. It was not traced, and the run was not verified.
