# Slow nodes

## Problem

On seven machines at 100,000 txn/s, one that sent 150 ms late was never avoided: the cycle p99 was 0.6-2.3 s, and 30 cycles took over 2 s. A cap of 50 Mbit/s
lost lock tables. With a 300 ms round trip to one of five local nodes, the median cycle took 11 s. Only a slow disk had [rules](slow-disks.md), and flow control made
even that worse: it lowered the whole cluster's rate until the slow disk's queue was short, which hid the disk from those rules.

## The score

| Question | Choice | Rejected, by reasoning unless a number is given |
|---|---|---|
| Who decides | The node tallies its peers' reports, and then acts like a draining one. | Each peer deciding for itself needs agreement on who moves what. |
| What is measured | Equal probes on the control lane, and 512 KiB benchmarks during congestion | The delay of real traffic: a hot shard makes each of its leaders slow in turn. Latency alone misses a capped link or disk, because credits keep their queues short. |
| Noise | The node's median of 11 samples, against its peers' upper quartile | A mean, which one pause moves |
| CPU | Late ticks, and the kernel's run-queue wait | Late ticks alone: Linux prefers a thread that has just woken. |
| The limit of a tenth | A permit from one registry node, assumed if that is silent | Gossip, which is more messages for a limit that safety does not need |
| Probation | A bad tick undoes 1 s of it, and only a completed one doubles. | A restart at each bad tick, with which 256 s would never end on a noisy machine |

The score replaced the slow-disk rules, the delay of returning leaders during congestion, and the credits' guess of a slow follower.
[simulated-overload.md](simulated-overload.md) has false verdicts that later changed it.

## What avoidance alone did not fix

Each row was measured by itself, on five local nodes unless it names the simulator.

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| Cycles took 50 ms for as long as the node was slow | Its late answer to a witness query counted as responsive, so the next intent waited for a lazy proposal. The simulator's 8 ms round trips had hidden that. | Expedite beside a slow follower | p99 67 ms | 13 ms, as without the fault |
| A disk of 8 MiB/s was found late (simulator, 10 seeds) | The benchmark's empty transfer waited in a queue, so its bytes seemed free. | The latency is the shortest transfer of the run. | 1.0-3.0 s | 1.0-1.4 s |
| A link at 4 Mbit/s, about a quarter of its traffic, collapsed | The transport took queued receipts for a failed connection, and repeated its frames through relays and redials. The engine sent 90 kB/s, and the link carried 500. | Arriving bytes, or a working control connection, are no stall. | 8,200-11,900 lost transactions | 1,100-1,750 |
| Its leaders still needed 12 s | 565 kB of lock tables went to both followers, transfers expired in the queue, and tables reopened. A partial TLS record also looked like silence. | Compress them to a quarter, send them only to the target, extend the transfer, and count raw bytes. Not measured apart. | 12 s | 2.9-3.7 s; none lost |
| With 300 ms to one node, killing another gave cycles of 4.7-5.4 s | The window had taken the longer round trip for a queue, and shrunk to 2 kB. Regrowing by half per round trip took 5 s, while each shard's backlog blocked its commits. | A slow follower that the quorum needs may overdraw its window by 4 MiB. | 16 and 39 late cycles | None; the longest took 0.9 s |

A handover of an avoided leader also needs no lease, and its request to campaign follows the lock table without waiting for an acknowledgment.

### What failed

- **Ending admission's congestion when the bottleneck's leaders move.** The backlog of a slow disk or link drained for seconds, and the guess was that windows regrew too slowly.
  With the change, 7 of 20 simulated runs missed the target instead of 3. The remaining nodes were at 98% CPU: the test had sized its processors for a quarter of the intended rate if rows were large.
  With that corrected, 24 of 24 pass. A cluster without spare capacity still needs longer than 3 s.
- **An overdraft only for fences.** It left 4-6 late cycles in three of four runs. Lease extensions waited behind the same backlog, so pins lasted 1-60 ms.
- **No grace period before clients move** is in the product, but showed no gain beyond the noise.
- **Ignoring the outages of a node's first second,** for a late starter that was once found flapping on real machines. No local run reproduced that verdict, so it was left out.

## Results

Five local nodes and their load shared five cores of a busy host, at 2,000 txn/s of `gollard` without its queues, and with 5% cycles. Each run had one fault of 13 s.
Cells have the p99 from 3 s on as a multiple of that before the fault, for short cycles / transfers, with one pair per run. The normal values were 4-39 ms and 7-80 ms.

| Fault | Avoided after, s | Numbers | 1 KB rows | 8 KB rows |
|---|---|---|---|---|
| None, as a control | | 1.1 / 1.2; 1.2 / 1.3 | | 1.7 / 1.4; 1.6 / 1.3 |
| Sends 150 ms late (first pairs: seven nodes) | 1.0-1.1 | 1.2 / 1.1; 0.9 / 1.1 | 0.9 / 0.6; 1.1 / 1.1 | **4.7 / 3.6** |
| 300 ms round trip | 1.0-1.1 | **1.8 / 2.0; 2.0** / 1.1 | 1.1 / 1.2; 1.3 / 1.1 | **1.7 / 1.6; 1.8 / 1.6** |
| Link at 2 and 4, 8, or 50 Mbit/s | 1.3-2.7 | **2.4 / 1.7; 2.5 / 2.3** | 1.2 / 1.2; 1.3 / 1.1 | 0.9 / 0.8; **2.2 / 2.1** |
| A tenth of a CPU | 1.4-2.4 | 1.2 / 1.0; **2.1 / 1.8** | 1.1 / 1.1; 1.1 / 1.1 | **1.8 / 2.2;** 1.5 / **7.5** |
| Writes take 450 ms | 0.8-0.9 | **2.2 / 2.7;** 1.5 / 1.5 | 1.2 / 1.1 | 0.8 / 0.7; 1.4 / **2.0** |
| Flapping | 2.9-3.9 | 1.0 / 1.1; 0.9 / 0.9 | 1.1 / 1.1; 1.0 / 1.4 | **2.0 / 1.8; 6.3 / 7.9** |

The target of 1.5 holds with 1 KB rows. Elsewhere the control and the spread between repetitions are as large as the margin, so these runs neither show nor refute it. No cycle p99 exceeded 55 ms.
Two further runs were overloaded before their fault, with p99s of 0.5 and 7 s. Six more with 1 KB rows had no valid baseline for transfers; their cycle ratios were 0.9-1.7.

`verify` passed, except in three runs. At 2 Mbit/s, seven cycles were late. In two runs with 8 KB rows, calls of the final read ended as `UNAVAILABLE`; in the one examined, all loops were up to 0.5 s late.

| Other case | Result |
|---|---|
| `TestSlowNodeIsAvoided`: nine faults, rows up to 12 KB, 8 or 12 seeds each | All 80 within 1.5 times normal |
| Longest cycle until the avoidance, simulated, six seeds | At 150 ms: 1.4 s with 6 members, 1.2 s with 12, 1.6 s with 24. At 300 ms: 1.9 s with 6; two runs were late with 12, and five with 24. |
| The same on local nodes, fenced rings of 6, three runs | 0.9 s if sends are 150 ms late, and 1.1 s at a 300 ms round trip |
| Ten of 1,000 simulated nodes send 150 ms late, at 15,000 txn/s | Exactly their ten leaders move, and nothing fails. The longest cycle takes 0.9 s. The cycle p99 of each later second is 49-103 ms, against 47-146 before. |
| One disk of four at 8 MiB/s, under a flood of 8 KB or 256 KB rows | Avoided after 0.9-1.3 s. Bystanders then have a p99 of 16-157 ms (2-4 s before), and nothing is refused after the flood (14-18 s before). |
| Seven machines at 100,000 txn/s, one sends 150 ms late | Normal from 3 s on. One cycle took over 2 s. |
| The same with one at 50 Mbit/s | Normal from 5 s on. Before the transport's fix, 65,000 transactions were lost; after it, 36 in a run with both faults. |

## A link far below its traffic

On seven machines at 100,000 txn/s, a cap of 50 Mbit/s left 22 cycles over 2 s. The simulator ran `gollard` with its queues and chains on seven nodes, at 250 txn/s and about 130 waiters per shard.
With 56 shards, a node exchanges 9 Mbit/s with its peers in each direction. The capped link either shares its bandwidth among connections, or has one queue for them and the clients.

The queue was mostly Raft appends to the slow follower. An idle window has at least 64 KiB for each loop and peer, and needs two round trips to shrink, which by then take a second each.
After the verdict, redirects and repeated waits were twice the bytes of the lock tables. The rows add up, at 2 Mbit/s with equal shares:

| Change | Longest cycle, seed 1 | Avoided after |
|---|---|---|
| None | 4.1 s | 1.5-1.75 s |
| A window drops to its delivery rate after 40 ms of samples that are 40 ms late. | 2.5 s | The same |
| The first redirect to a node also ends its route on the control lane, and a benchmark run starts at the step that the last found long. Not measured apart. | 1.6 s | 1.0-1.25 s |
| An avoided coordinator repeats a carried wait only after 1 s. | 1.6 s; seeds 2 and 3 had 2.1 and 1.9 s | The same |

The last change shortened the slowest move only from 0.96 to 0.89 s.

| Case | Longest cycle before | After |
|---|---|---|
| Simulated, 400 shards, 100,000 txn/s, 25 Mbit/s with equal shares | 0.70 s | 0.27 s |
| The same with 150 ms of delay instead | | 1.1 s |
| Simulated, 56 shards, 3.5 Mbit/s with one queue | 1.8 s | 1.2 s |
| Five local nodes, 40 shards, 4,000 txn/s, 2 Mbit/s; three alternating pairs | 1.9, 2.4, 1.6 s | 1.5, 1.5, 1.4 s |
| The same with 400 shards and 2,000 txn/s without queues | 3.6, 3.1, 3.7 s | **3.2, 3.9,** 1.9 s |
| Five local nodes, 100 shards, 6,000 txn/s, 3 Mbit/s | | **2.8 s** |
| Seven machines, 50 Mbit/s | 22 cycles over 2 s | **13, of up to 2.7 s** |

The simulated rows predate the limits on the window rule below. The simulator is too optimistic: it has no TCP, and its processors were not near their capacity.

**What failed.** The first window rule applied to every window. On a link full of 1 MiB values, it cut windows that carried 100-byte entries from megabytes to 256 bytes, and goodput fell from
30-33 to 27-33 commits a second. It now skips windows with large values or fragments, or with under 4 KiB in flight. A lane for the handover was not built: behind one queue, lanes gain nothing.

## A slow leader beside a dead replica

Simulated, five nodes at 2,000 txn/s, with a 300 ms round trip. A leader that stayed had cycles of up to 4.1 s, and its shards' commits collapsed. After a move, cycles take at most 0.6 s.
The move needs the slow node for the last commits, the table, the vote and the opening entry. That entry now follows the new leader's first append without waiting for its answer, which cut the time
from the table to its opening from 1.2 to 0.9 s. The longest cycle that spanned the move took 1.5-2.3 s in 12 seeds, and over 2 s in five.

A slow disk stays. With syncs of 100, 200 and 450 ms, the longest cycle was 0.4-0.8, 1.2-2.0 and 3.2-4.8 s without a move, and 1.3-1.6, 2.2-2.5 and 3.8-4.3 s with one, which also lost more transactions.

## Verdicts, and calls that failed

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| A node that runs a tenth of the time was sometimes found late | One timer per tick meets a random phase of each pause. | The mean of five timers, while ticks are late | Up to 3.2 s in 40 seeds | 1.6 s; the median stays 1.3 s |
| A flapping node was often found only after its third outage | Its score, already a sum, was summed again for up to a second. | Two ticks suffice. | 2.9-3.9 s | 2.1-2.8 s in eight local runs, and 4.3 s in one |
| No-wait calls of the final read ended as `UNAVAILABLE`, with 8 KB rows | A late loop answers no ping, and the grace period is 260 ms. | Repeated heartbeats carry a notice that counts as an answer. | In 2 of 8 runs | In none of 4 |
| A commit was lost at a failover of its primary | Its claim looks for the commit on disk, and the repeated request overtook that. | The request waits for the lookup. | A scripted case fails | It passes |

`TestSlowNodeIsAvoided/two_Raft_peers` failed for none of 24 seeds before these changes, and for none of 72 with those for the link. The node was avoided after 1.3-1.5 s. Nothing was changed for it.

## Reruns

Five local nodes, on cores that other programs saturated. The rows of seven machines were not rerun.

| Case | Result |
|---|---|
| 2 Mbit/s, 400 shards, 2,000 txn/s | **Two of four runs fail,** with 4 and 5 late cycles of up to 4.9 s. In a passing one the verdict took 1.45 s. The tables closed 1.5-2.1 s later, and reopened within 0.4 s. |
| A round trip of 500 ms | One [lost lock](late-claim-after-a-replaced-owner.md) in three faults. After its fix, three runs with 14 faults pass. |
| `--faults slow-round-trip --overlap` | Three runs pass. |
| Rings of 7 to 64 beside a round trip of 300 ms | Two runs with 9 faults pass `verify` without their fault schedule. No change explains that, so the limit stays. |

A table closes only when its proposals are applied, and on a full link those wait in both directions. Nothing was built for that: the table would have to describe entries that are not yet applied.
`TestCyclesAreBrokenInTimeUntilAVerySlowNodeIsAvoided` is the expected failure, for 5 of 6 seeds at 1 Mbit/s and 2 of 6 at 500 ms.

## Still open

- **A link far below its traffic still violates P3** for cycles that close in its first second. On seven machines the verdict took 1.4 s, and the last move up to 1.8 s more; that time was not traced.
  A short queue even delays the verdict, because the round trip then barely exceeds its limit: 1.8 s in one local run. There, shards with uncommitted entries also waited behind the tables of the others.
  Untried: a verdict from the delivery rates that the peers' windows have measured, and a table that is proposed behind its uncommitted entries.
- **The move beside a dead replica** would save a round trip if the old leader's vote followed the table, valid only for a candidate that has it.
- **One of four flapping runs still lost a transaction.** It had just been granted a row of a deadlock victim when that shard's leader paused. Probably the new leader still had the victim's fence.
- **The notice of a late loop** comes 150-250 ms after its last iteration, so it can just miss the grace period, and it reaches only Raft peers.
