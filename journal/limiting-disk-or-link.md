# A disk or link that limits the cluster

**Problem.** Four nodes of two cores commit about 30,000 rows of 1 KB a second. With one disk of 30 MiB/s they kept 51%, and with one link of 200 Mbit/s 30%, although the
[balancer](leader-balancing.md) moved leaders away and [commits wait only for a quorum](lag-budget.md). A follower gets the same bytes as a leader, and its lag is bounded. Both devices were within the margins of [avoidance](slow-nodes.md).

**Design.** Such a node is now avoided. That moves its leaders and transactions, and leaves it behind. No new rule keeps two current voters: a commit needs a quorum without a backlog, and two replicas of a shard are never avoided.
[docs/slow-nodes.md](../docs/slow-nodes.md#slow-nodes) has the signals. The difficulty is to tell this node from any node of an even overload.

## What was tried

Each figure is one run of `scripts/measure-balancing.sh` with four nodes, on a machine with other work. Even runs had 25,000-37,000/s.

| Signal | Disk | Link | Otherwise |
|---|---|---|---|
| The lag behind most leaders, three times that of the peers, for about 1 s | 83% | 88% | **Four simulated even overloads avoided a healthy node,** because each node in turn lags alone. The link was caught only by the burst at the start. |
| The same for 2 s more (kept) | 88% | 24% | None of those avoids a node. |
| Also comparing only with peers that send as many bytes | | | A simulated slow disk was no longer avoided; dropped. |
| A margin of 4 ms for the benchmark of a saturated link (kept) | | Avoided in about half of the runs | A simulated link of 250 Mbit/s with rows of 120 KB goes from 40% to 100% of the offered rate. |
| A margin of 8 ms for the round trip, minus the waits for a CPU | | Not avoided | The peers' own round trips were 8 ms or more, and the ratio of 3 was rarely reached. |
| Only this node delays transactions for a link | | Avoided late, or not | Wrong guess: its peers do so too, for their links to it. |
| It has done so for 2.5 s, and its round trip is twice that of others (kept) | | Avoided after 4-7 s | |

With five nodes, six later runs kept 78, 80, 82, 83, 85 and 87% with the slow link, from the 15th second on. The rate recovered after 3 to 8 s. Each run had 590 to 960 leader changes, which were not examined.

Flow control hides a slow link well. In the steady state its lag is 30-100 ms and its round trip 22 ms against 8. Its benchmark takes 13-28 ms, of which the discount for CPU waits often leaves 1.
Once the node is avoided, its lag grows, and that keeps it avoided until it has caught up.

Moving replicas was tried earlier. A leader replaced the follower on a node that had lagged four times as much as any other. In the simulator, with one disk at 40% and 400 txn/s offered,
the rate stayed at 270-340, and the longest cycle rose from 0.1 to 1.1 s. The copies probably starve beside the backlog. It was removed.

## Results

`scripts/measure-balancing.sh` with five nodes and the final read, in two clusters at a time on an otherwise idle machine of 32 cores. Each run follows an even one on the same cores, of 32,800-35,100/s without a move.

| | Share of the even rate; 80% is required | Until the rate had recovered |
|---|---|---|
| Disk | 83, 88 and 84% | No second under half of it |
| Link | 80, 84 and **79%** | 7, 5-7 and 6 s |

The slow node led no shard at the end of any run, so these shares are what the other four carry, with the retained log for the fifth. That leaves no margin over four fifths.
More would need a node that keeps some leaders while it lags. Earlier runs had 105, 77 and 91% for the disk, and 83, 80 and 88% for the link; a share over 100% shows the noise of their even runs.

## The price

The lag of an avoided node has no bound. In the simulator, a second node crashed after one had been left behind for 8 s. The longest cycle took **8.8 s, which violates P3,** and a lock holder ended as `UNAVAILABLE`.
Before, that node would have halved the cluster's rate, and kept both promises. Slower nodes already had this limit. 
## Bounding the time behind

| Answer to a node that stays behind | After a second failure |
|---|---|
| Slow its shards down | Keeps P3 at all times. But two of twelve real machines had 50% steal time for minutes, and the whole cluster would run at their pace. |
| Demote it | Worse: the shard then waits for the dead voter, not just for the lag. |
| Rebuild its replicas on healthy nodes (the default) | Keeps P3 once a replica has been replaced. |
| Five replicas | Keeps P3 at all times, because three current ones remain. |

Rebuilds no longer starve as in the first attempt, because the avoided node does not limit the cluster. Without a delay, the same simulation had, with 20 small shards:

| Second crash, seconds after the avoidance | 0 | 1 | 2 | 3 | 4 | 6 | 10 |
|---|---|---|---|---|---|---|---|
| Replicas left on the slow node | 12 | 12 | 12 | 9 | 1 | 1 | 1 |
| Longest cycle | 1.7 s | 3.6 s | 4.8 s | 3.6 s | 0.08 s | 0.04 s | 0.03 s |

On five real processes at 8,000 txn/s, a node with a disk of 3 MiB/s lost 35 replicas within 6 s of its avoidance, and the rate held.

**That was too eager.** On twelve machines at their peak, a burst of steal time of 20 s moved 107 replicas, and the copies made a target lag too. A node must now have been avoided for as long as its replicas would take
to move, at an assumed 16 MiB/s and 4 MiB each at least, or for `timers.rebuild`. A target takes one at a time on each loop. The simulated node was then empty after 7 s. A node that is merely late also counted as behind, so the lag must exceed 1 s. This was not repeated on machines.
So the known issue remains for up to 5 minutes, plus the time to copy the shards, and in a cluster or zone without a spare node.
A first version also emptied a node whose disk was frozen for a few seconds; a follower must now make some progress. Replicas return after `timers.rebuild`, or every slow period would shrink the cluster for good.

**Tests.** `lagging_node_test.go` in the simulator, whose probes do not queue behind a full link. So only a unit test and the script cover the last signal.
