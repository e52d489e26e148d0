# Five replicas

**Problem.** After two of six nodes were killed, 45% of transfers failed. Five replicas keep a quorum, but a restarted one would still wait for all four others.

## A restart beside a dead voter

Any three reports lose commits. The skipped voter may lead or campaign, hold a response that the restarted replica has lost, and complete its quorum later.

| Option | Result |
|---|---|
| Every vote and acknowledgment lists the incarnations that its sender knows | Safe, but it adds bytes and a comparison to every message. Random incarnations have no order, so lists cannot be merged. |
| Counters instead, as in crash vectors | Needs a third round to choose the counter. Reasoned only. |
| The leader discards all responses whenever any peer restarts | No lists, but each restart stalls every shard for up to a heartbeat. Reasoned only. |
| Responses expire after an election timeout | Makes P5 depend on clocks, also of a paused leader. |
| **Each witness relays the restart to the skipped voter, once, before it responds to it again** | Chosen. The steady state pays nothing, and a dead voter is never asked. |

Relays pass only first-hand knowledge. With gossip, three witnesses that restart in turn could all forget the restart. Instead a witness that restarts either hears from the restarted replica, or skips it, and then has its responses discarded.

`spec/membership.pml` loses a commit or elects two leaders without relays, if a restart drops them, if a candidate keeps an old vote, if an unrecovered witness counts, or if a voter is skipped just after three have become four.
Five voters with two empty disks pass in 154 million states, with hash compaction (`-DHC4`, 6 GB, 35 minutes). The same search finds the dropped relays.

**Four voters.** After a demotion, two recovered witnesses of three suffice. Without that, five replicas would be worse than three after the loss of a zone, where three survive a further crash.
But four voters that were three can still have a quorum of two. Joint quorums for that promotion can deadlock: the learner may hold the best log, and cannot campaign. So replicas remember in memory how the four came about, and skip nobody if they do not know.
Groups of four issue no restart tokens, because a start could skip the holder.

**A leader without rows.** One of 700 random runs hung. Such a leader waited for its first commit before it handed over, but its quorum needed snapshots. With three voters, the one intact follower completes the quorum.

## Zones

A shard should be in as many zones as possible, and have at most two replicas in each. `ZoneMap.CountMissingZones` measures both, for the planner, the rebuilds and `status`. The first placement of three replicas is unchanged.

## Cost

Five nodes and the generator on 10 cores with one disk, 400 shards and 1 KB rows, beside other work. Three alternating runs each:

| | Three replicas | Five replicas |
|---|---|---|
| `gollard` at 10,000 txn/s: CPU time per commit | 587-597 µs | 625-631 µs |
| Transfers, p50 | 7.8-9.2 ms | 11.0-14.1 ms |
| Transfers, p99 | 29-38 ms | 40-66 ms |
| Disk bytes per commit | 12.0-12.1 KB | 17.8-17.9 KB |
| A closed loop of `uniform` on 6 cores, for 10 s: commits a second | 13,400-17,100 | 9,700-11,300 |
| Its CPU time per commit | 252-315 µs | 398-466 µs |

At a fixed rate the CPU time understates the cost, because busier nodes batch more. At saturation, five replicas cost 40-85% more per commit.

## Evidence

- `chaos --nodes 6 --zones a,b,c --replicas 5` with `kill-two`, `kill-zone`, `partition-zone`, `partition`, `empty-two-disks` and `restart-beside-dead`, 1,500 txn/s: 30 faults passed `verify`. The longest failover took 0.87 s.
- `TestClusterChangesToFiveReplicasAndBackUnderLoad` ends no transaction.
- In 4,000 simulated runs, 941 replicas skipped a voter. The seeded bug `no-relay` is reported as P5 in a script; 20 random seeds do not find it.
