# Balancing leaders by load

## Problem

Every node led an equal share of the shards, so the cluster ran at the pace of its slowest machine. With five nodes of two cores, one that lost a core left 56% of the
even rate, and a dead one 88%. On 400 machines, a leader with 65% steal time lost its lock table: its wait for a core was 9 ms per slice, and [avoidance](slow-nodes.md) needs 20.
A hot shard shared its event loop with all its neighbors.

## Design

[docs/slow-nodes.md](../docs/slow-nodes.md#balancing) has the rules.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who decides | One planner per node | One per event loop. Each would see the same difference in counts or cores, and together they would overshoot. |
| Many sources, one target | An offer, which the target checks against what it has already accepted | A share of the difference for each source. On 28 nodes one shard is a quarter of a loop. |
| Transport | Messages of its own | Fields in Raft heartbeats: 80 copies of one report, and a wider interface |
| After a restart | Counts even out, and ties go to the initial leader | A preferred leader, which would take shards back to a slow node |
| Rebuild timer | Heartbeats carry each member's silence | A field in the lock table's image, which a failover lacks |

No protocol changed: a move is the planned handover that existed. So there is no new model. The simulator's fault `uneven-cpu` excuses nothing.

## What a load is

The first guess was that utilization is about proportional to the rate. It is not, because a loop with less work makes smaller batches. These are four nodes of two cores
under a closed loop of 1 KB rows, without moves, as means of one second:

| | Commits/s | Cores in use | Loop busy | Queue delay |
|---|---|---|---|---|
| Even, any node | 31,000 | 65-83% | 68-98% | 0.3-11 ms |
| One node has one core: that node | 16,000 | 96-100% | 89-98% | 6-23 ms |
| The others | | 61-74% | 61-80% | 0.1-0.6 ms |

So half the rate costs 15 points of utilization, and the noise of an even load is as large for a second or two. The wait in the run queue was useless: it varied from 4% to 140% of a core on equal nodes.

| Signal and trigger | Even load | One node at half speed |
|---|---|---|
| Busy share, plus up to 50 points for the delay. The gain of the best move starts relief. | **637 moves in 24 s** on five real nodes; 1,100-1,460 a minute on twelve machines with 2-60% steal time | Simulated: 87% |
| Busy share alone | No move, simulated | **72-76%:** the others looked 95% busy at three quarters of their rate |
| Busy share, plus 6 points for each doubling of the delay, averaged for longer. The excess over the peers' mean starts relief. | No move | 87% |

The least loaded of four equal peers is nearly always well under the source, and a moved shard's cold cache then loads its target, which passes others on.
In a replay of the recorded even load, the cumulative sum reached 0.77-1.2 against the best peer and 0.44 against the mean, without the delay. With the chosen signal it reached 0.48, and relief starts at 1.
The replayed loss of a core reached 1 after about 2 s.

| Further finding | Change |
|---|---|
| Half of 10,000 txn/s on one shard raised its loop only from 52% to 68%, and nothing moved. | Counted work is a reason of its own. |
| Idle nodes moved leaders when other programs made their loops late. | A loop without requests ignores all loads. |
| Steal time comes in bursts, after each of which the counts would even out again. | A relieved node takes nothing back for 10 s. Not measured by itself. |
| A simulated leader with 65% steal time left after 2.3 s, because its saturated loop hid its demand. | Steal time over 25% raises a load: 0.8 s, together with faster averages. |
| Two sources each filled a returned node, and then corrected each other. | The node with more leaders goes first, in steps of a quarter of the difference. |

## Results

`scripts/measure-balancing.sh` ran a closed loop of 4,000 clients with 1 KB rows and 400 shards, on nodes of two cores. Each cell is one run. The rate of one cluster varied by a third from second to second.

| Case | Nodes | Share of the even rate | Limit | Notes |
|---|---|---|---|---|
| Even | 4; 5 | | | No move |
| One node has one core | 4 | 79% | 87.5% | Other programs disturbed the last 8 s |
| One node has one core | 5 | 28,300/s against 24,600/s | 90% | Separate clusters, whose noise exceeds the effect. The node led 11-33 shards. |
| The same, and another node every 10 s | 4 | **68%;** 51% without moves | 87.5% | With at most 8 offers in a round |
| One disk of 30 MiB/s; one link of 200 Mbit/s | 4 | **52%; 30%** | | Other programs took CPU time throughout. The link caused 150 moves without a lasting relief. |
| Half of 15,000 txn/s on one shard; then on another | 5 | | | 78 of its 79 neighbors had left after 7 s; all after 4 s |

In the simulator, with five nodes, one at half speed leaves 87% and a moving one 79%. A leader with 65% steal time hands over after 0.8 s, with 10 and with 24 nodes for 10 shards, and no transaction fails.
On 1,000 simulated nodes with 20 shards, nothing moved without a fault, and the reports added 0.02 packets per commit.

Slowing one of five nodes within one cluster, between two even phases, removes the noise between clusters. On a quiet machine of 32 cores, with phases of 14 s, three runs of 3946d802 kept
**93, 95 and 91%** of 30,500-33,200/s. In the last, a dead node left 98%, so the nodes may not have been the limit. One run of 0fdc673b before them kept 69% of 24,700/s.

A follower receives and writes the same bytes as a leader, so a slow disk or link needs [another remedy](limiting-disk-or-link.md).
For the same reason the balancer replaced none of package `health`, whose verdict also moves open transactions and relays.

## Moves on twelve machines

Those machines moved 11 leaders a second at 120,000 txn/s, and 16 during the initial load. The moves were not yet counted by reason, which `balancer_moves_total` now does.

| Question | Evidence |
|---|---|
| Do the moves at the peak gain anything? | Probably. Nodes led 0 to 63 shards, the fewest where the health score was worst, and the loops of most were 50-60% busy. Eight simulated nodes with moving steal time made 66-107 moves in 24 s: 78-97% for relief, the rest for count, none for work. |
| Do those during the initial load? | No. All loops were 4-7% busy. The nodes with 20-39% steal time gave their leaders away, and later got them back. Only the lag, which added up to 50 points, can explain a load of 72% there. |
| Is it the bursty work of large batches? | That was the first guess. A test with 12 nodes of 5 loops and two batches per shard and second moved nothing, and neither did five real nodes on busy cores. |

So the lag no longer adds to a load. It had also moved 83 leaders off a slow disk and 35 off a slow link without a gain. **The effect on separate machines is not measured,** and no local run has reproduced their moves.

## Moves beside other features

A build in which every leader moves as often as it may made about 10 moves a second. Each of these `chaos` runs of 20 s passed `verify`, on busy cores:
`gollard` with snapshots and listings; `gollard` in three zones with `kill-zone`, `empty-disk` and `stop`; `ledger` with increments, snapshots, kills, pauses and partitions;
`counter` with kills; `hot-account`, pipelined, on two shards; `rings` of up to 100 members. Restores, drains and bursts of dense graphs were not run with it.

## A slowness that moves

In the simulator, the rate falls for 0.8 s after a change before the peers look idle, relief starts at 1.3 s, and the rate is back at 2.2 s. These are means of four seeds, whose spread is 2 points:

| Change | Share |
|---|---|
| None | 78.0% |
| Loads averaged with a weight of 0.7 instead of 0.4 | 78.1% |
| Relief from a sum of 0.6 instead of 1 | 78.6% |
| The queue delay averaged with 0.5 instead of 0.2 | 78.8% |
| A relieved node takes shards back after 2 s instead of 10 | 79.9% |
| A target takes twice the load in a round | 79.9% |
| **After 5 s, and four times the load for relief only** | 80.3% |
| That, and 0.4 for the queue delay | 81.0% |

Five real nodes of two cores kept 76, 77 and 93% before; the last had a disturbed even run. With the last row they kept 86-92% in six runs, but three even runs beside other work moved 31 to 97 leaders, against 0, 0 and 153.
So the trigger stays as it was. That kept 87, 92 and 89%. Six shorter even runs, with either weight, moved none. The real runs include other changes to the engine, and the effect on separate machines is not measured.

## Still open

- A slower processor without steal time shows only as load. If its only shard saturates it, that shard looks hot by itself, and stays.
- Shards do not move between the loops of one node. A hot shard's neighbors go to other nodes.
- A new leader's row cache is cold.
