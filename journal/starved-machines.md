# Leaders on starved machines

## Problem

Hosts take up to 65% of a virtual machine's time, and then also stop it for hundreds of milliseconds. Among 400 leaders, some are always in that state.
A stall of 500 ms was a failover, which loses the lock table and ends a few transactions without a fault (P9). One run on 400 machines had six such violations.
In another, with 360 leaders for 100 s, a loop was late by over 400 ms seven times, and once by 1.25 s.

`simulate scale --steal-percent 65 --stall-ms 600` models that. Steal time slows a machine's tunnel too, and stalls stop both.

## The election timeout

| Option | Result |
|---|---|
| A longer `timers.election`, for all or for large clusters | Not built. Every failover pays for it, also on dedicated machines. |
| Extend the lease of a starved leader | Not built. It needs a committed entry first, and a failover in one direction would wait for both extensions in turn. |
| Extend the timeout after any late tick | Not built. A second failure after a pause, and any busy test machine, would fail over late. |
| **Heartbeats and their responses announce a longer silence** | Chosen. No lease depends on it, so it applies from the next heartbeat. |

A node announces 1 s while its steal time is over 25% or it is slow for its CPU or round trip, and a leader with late heartbeats also its lease extension.
The price is a failover of 1.7 s instead of 0.7 s if such a machine loses power. The crash of a process is as fast as before.

**Wrong guess: a successor would wait for any lease extension anyway.** That wait overlaps its election and first commit, whereas a longer timeout precedes them.
Under even overload, long pins alone extended a lease by 1 s. After that leader's crash, its shard opened in 2.07 s instead of 1.38 s (`TestEvenOverloadLeavesNoMemberBehind`, P3). With that corrected, 40 seeds of the test had no P3.

A stall that comes before any steal time still causes a failover. With stalls of up to 1.2 s, which can begin at once, 4 of 5 simulated runs had one.

## A link of 1 Mbit/s

Its leader used to step down before it had handed over. Each row is the seeds of `TestTransactionsSurviveUntilAVerySlowNodeIsAvoided`:

| Change | Seeds with a step-down | With `LOCK_LOST` |
|---|---|---|
| None | | 11 of 40 |
| The timeout follows the lease extension | 0 of 30 | 5 of 30 |
| A shard does not expire a transaction whose resume waits for its primary | 0 of 30 | 0 of 30; one seed had both after other changes |
| A slow node announces the longest extension | 0 of 40 | 0 of 40 |

**Wrong guess: the step-down was the only cause.** A resumed commit claims its primary first. That was on the slow node, and took 3 s to answer. Meanwhile the other shards
expired the same node as the transaction's coordinator. They now learn of the resume at once, and keep its locks for up to `timers.unavailable`.

## Handovers of a starved loop

Dense graphs beside a node with a tenth of its CPU time had cycles of 2.4-3.7 s, although it was avoided after 1 s. Half of its shards then stayed closed for another 1.4 s.
A table is moved once its last entries are applied, and their acknowledgments waited behind the appends for the node's other replicas.

| Change | Simulator: longest cycle | The soak with `gollard` at 6,000, `dense` at 300 and `slow-cpu`, once each |
|---|---|---|
| None | 2.4 and 2.7 s | |
| A handover proposes one urgent entry, whose acknowledgment overtakes that queue | 1.2-1.9 s in eight seeds | One cycle of 2.11 s |
| Avoidance does not wait for the retry delay of an earlier handover | | Passes, with 1.99 s |

In that late cycle, one shard of 100 left 0.6 s after the others. That a failed attempt of the balancer delayed it is an inference, and a unit test shows only that it could.
The node is still avoided only after 1.35 s, which is what leaves no margin.

## Still late: very slow machines

A leader whose machine suddenly loses 65% hands over after 0.4-0.65 s, by the balancer's fast relief. Before that existed it took 1.5 s, by avoidance, because its tunnel saturates before its loop.

`simulate scale --nodes 24 --shards 10 --rate 1000 --packet-us 300 --faulty-nodes 1 --steal-percent 65 --stall-ms 400 --faults power-loss,partition` has machines with a third of the measured speed.
It violates P3 in about a third of the seeds, and never P9. In six traces, a leader with over 40% steal time stayed for a second or more. Each change below removes one such cause, and ran on seeds 1 to 18:

| Cause | Change | Seeds with P3 | Mean of the longest cycle, s |
|---|---|---|---|
| | None | 7 | 1.80 |
| The balancer waits for a moment without a resolution, which a starved resolver never has | Relief behind a packet queue cancels resolutions | 5 | 1.52 |
| After a heal, a target must be healthy for 3 s | That, and 0.2 s for a starved leader | 6 | 1.84 |
| A starved replica wins an election, stays for the reclaim period, and runs the sweeps of other shards | The first, and it campaigns last | 6 | 1.75 |

Any change redraws the whole run, and the standard error is about 0.2 s. So that comparison showed no gain.

## After a heal

`simulate scale --shards 100 --rate 30000 --row-bytes 1000 --packet-us 110 --steal-percent 65 --stall-ms 400 --faults power-loss,partition --seed 2` has 1,000 nodes of the measured speed.
At fd5b668a, before the balancer's fast relief, **it failed with 22 P3 violations,** of up to 3.6 s, and the oracle found a `LOCK_LOST` without a fault. All followed the heal. In the two that were read, pins waited for one leader until it had handed over.
It took 20 minutes, and was not repeated with the changes below. An earlier run with `GOMEMLIMIT=14GiB` never finished its checks.

`TestCyclesAreTimelyAfterAHealBesideStarvedLeaders` forces that case, so its variants differ only once the steal time begins. Seeds 0 to 11:

| Changes, with more nodes than shards | Seeds with a violation | Mean of the longest cycle, s |
|---|---|---|
| None | 7 | 2.35 |
| Relief cancels resolutions, and a starved leader's target needs 0.2 s of health | 3 | 1.91 |
| **Also: it hands over as an avoided node does, and its transfer lasts 1 s longer** | 3 | 1.72 |
| Also: fast relief during a surge of the rate | 2 | 1.71 |
| Also: a starved node gets a health score during a surge | 3 | 1.84 |

Before the third row, a transfer through a queue of 400 ms expired, and the leader reopened its table. The third row ran on a later commit than the others.
Simulated clients leave their backlog on a former leader, which the Go client does not.

## Moving before the queue

Two traces of that test showed the remaining cause. A partition halves the load, so the starved leader has no queue, and the balancer no reason to move it. After the heal, its reports,
its offer and the acceptance all wait in a packet queue of hundreds of milliseconds, and the rate surges. The table left 2.3 and 2.5 s after the heal. Every variant above only made that exchange cheaper.

One of those seeds also had a P9. A stall of 315 ms and that queue kept the leader's coordinator silent for over `timers.coordinator`, so another shard expired one of its transactions.
That transaction later staged its commit, and lost it. A reader that had begun after the heal lost its read. The P9 on 1,000 nodes was not traced, and that run was not repeated.

With more nodes than shards, a leader now hands over at 40% steal time, whatever its load. Heartbeat responses already say whether a follower leads a shard, so that needs no exchange.
A follower with 30% counts as occupied too. A reclaim period, a rebuild or a large table defers the move only until the leader's packets queue.

| Longest cycle after the heal | Seeds | Before | After |
|---|---|---|---|
| The steal time begins 1 s before the heal | 12 | 1.2-2.4 s; P3 in two seeds, P9 in one | No violation |
| It begins at the heal | 12 | Not run | No violation; at most 1.3 s in both rows |
| All three replicas are starved | 1 | Not run | **3.8 s** |
| The very slow machines above, in any phase | 18 | P3 in 5 to 7 | **P3 in 2** |

The last two rows predate the deferral for a reclaim period. So do six seeds on 60 nodes of the measured speed, with 20 shards and changing steal time. They had no violation before or after,
and the longest cycle of the whole run fell in five of them, from 0.7-4.1 s to 0.4-0.6 s.

| Variant that failed | Result |
|---|---|
| A target must have no timeout extension | That lasts for 5 s after 25%, and excludes too many followers. The very slow machines had P3 in 4 seeds. |
| A target's moving average must be under 30% | When both lose time together, the leader's average reaches 40% first, and it moves twice. |
| A starved follower also campaigns last | With two such followers, a failover took 66 ms longer. |

Not built: a longer `timers.coordinator` for a starved coordinator. A shard often has had no answer from it yet, so each coordinator would have to announce that to every shard.
