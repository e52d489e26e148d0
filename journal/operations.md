# Changing the nodes of a running cluster

## Problem

Machines must be added, drained, replaced and restarted under load, with no lost commit and, when planned, no aborted
transaction. There is no master that could hold a plan, and the operator's command can die at any point.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the plan lives | A plan file, a metadata Raft group (both reasoned only), or nowhere | Nowhere. The goal is the node list, and each group replicates its desired replicas. A repeated command plans from those: a drain of 200 copies, interrupted after 3 s, resumed with 139. |
| How nodes learn the list | The operator copies files; an overlay in the data directory (reasoned only); the node rewrites its `cluster.yaml` | The last. An overlay is lost with the disk, exactly when a stale list is dangerous. The cost is a writable configuration directory. |
| How clients learn it | Discovery in the protocol (reasoned only), or the file | The file, or `SetAddresses`. Advertised addresses are wrong behind a proxy. |
| Planner | Greedy assignment; greedy with single exchanges; augmenting paths | Draining one of five nodes took 241, 241 and 240 copies; 240 is the minimum. Leaders use the same search. Minimality is tested for seven cases, not proved. |
| When a move frees its slot | Once the preferred leader serves, or once the replicas are in place | The former waited 3 s per batch for leader eligibility. Adding a sixth node took 21.5 s, and 8.3 s with the latter (one run each, the first on a busier machine). |

## A second group after a wipe

If a shard had left all its initial nodes and those restarted empty, they agreed that the group was new. A scripted test
showed two leaders in one term. Making every node a witness at every first start would close this, but then no shard of a
new cluster serves until all nodes run, and 1,000 nodes open a full mesh. Instead shards move only after the node list has
changed, and a changed list makes all nodes witnesses of an apparently empty group.

A second test showed that one wiped former member recovered forever if the other initial nodes were gone. It now also
queries one node per tick.

All initial nodes of a shard, started with empty disks *and the original `cluster.yaml`*, have exactly the
inputs of a first start. A leader therefore now sends its membership once a second to the listed initial nodes that have
left its group, and at once when their link resets. That is at most three messages a second per shard.

Three drained initial nodes of a six-node cluster with 12 shards were wiped and started with the original file, five times
per binary. If the other nodes had not restarted since the move, they still knew the former members, and neither binary
opened a second lock table. After such a restart, 01f11a8 opened 6 to 12 in every trial, and the new code none.

**Still open:** this is a race that the leader wins, because a new group waits a lease before it serves. It is lost if the
leader is unreachable. Closing it takes an explicit bootstrap step, which would change how every cluster is first started.
The runbook warns of it.

## Shutdown

A drain gave up after 1 s without a completed handover and exited with status 0. A lock table above 8 MiB is not handed
over, so its holders were aborted with no warning. The drain now continues while any follower would accept a leadership,
and an expired timeout is an error that counts what it aborts. The limit stays, because the entry shares a link with heartbeats.

## Runs

Separate processes and configuration files, 400 shards, `gollard` at 5,000 txn/s plus `slow-holders` with 8 s holds, on a
shared 32-core machine with load averages of 30 to 150. `verify` passed with both histories in every row.

| Procedure | Time | Outcomes | Longest cycle |
|---|---|---|---|
| TLS. Add a sixth node, drain and remove another, restart all five | 8.3 s; 11.4 s; per node up to 7.9 s to stop and 4.6 s until healthy | 565,523 `COMMITTED`, 2,697 `DEADLOCK` | 36 ms |
| The same, earlier | 21.5 s; 13.7 s; 11.1 s and 4.6 s | 514,339 and 2,453 | 262 ms |
| Replace a killed node: same address; new address; new ID | 6.9 s; 5.7 s; 28.9 s | also 4,601 retried attempts | 250 ms |
| Drain, while the target and another node are killed and restarted | 17.7 s | also 1,672 retried attempts | 55 ms |
| 1,000 txn/s. Drain three of six nodes, wipe them, start them together | 6.1 s | 67,979 and 334 | 85 ms |
| Both overrides, then remove two lost nodes of five | 15.4 s for the removal | also 20,763 retried attempts; no commit happened to be lost | 546 ms |

One more run of the first row was void: a port was taken, so one node did not start, and the commands refused to proceed.

With 20 million rows on five nodes, one run each, at load averages of 65 to 85:

| Start | Listening | `/readyz` |
|---|---|---|
| All nodes, after a clean stop | 0.84 s | 1.06 s |
| All nodes, killed right after the bulk load (273 MiB of log) | 1.19 s | 1.90 s |
| One node, killed at 20,000 txn/s | 0.85 s | 1.19 s |
| One node, wiped at 20,000 txn/s (240 snapshots, 379 MB) | 0.07 s | 2.63 s |

No snapshot was sent twice and no leader stepped down. Leaders are back about 3 s later. The largest cost of opening
storage was a read buffer that grew by doubling. Allocating it once took a 145 MiB log from 402 ms (285 to 548) to
260 ms (224 to 354), as medians of five alternating runs.
