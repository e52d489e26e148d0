# A leader whose heartbeats arrive, but not its entries

**Problem.** With a wrong MTU on one of three nodes, a third to a half of the shards committed nothing for minutes, in about half of all runs, and calls hung.
Heartbeats and pings have their own connection and are small, so the node kept its leaderships, and coordinators kept waiting for it.

| Option | Result |
|---|---|
| A leader steps down when its entries have not committed for 1 s | Not built. It cannot tell this fault from followers with a slow disk or a long input queue, where it would lose its lock table and add load. The node could also be elected again, and its clients' calls would still hang. |
| The transport stops the control lane when the main link's acknowledgments are 1 s late | Not built. On a full link, acknowledgments wait behind the other direction's frames. |
| **The transport asks the peer on the control path whether anything arrives, and stops the control lane if not** | Chosen. One rule turns the fault into a partition, so elections, `UNAVAILABLE` and the evacuation of clients need no change. |

The blocked link keeps its queue. Dropping it after 5 s, as for a dead peer, would let small frames pass, and the node would seem healthy until its next large one.

**A wrong guess.** A relay was expected to mask a fault between only two nodes. It did, but each new direct connection seemed to work and took the link back, so every large frame took 1.2 s, and sometimes the link was blocked.
A link now stays on its detour for 10 s. The first version also stayed on a detour through a node that failed next, and blocked a healthy link; a late acknowledgment now ends the detour.

**Measured.** Eight clusters of three nodes in network namespaces, with one bridge port at 1,500 of 9,000 bytes: all 96 shards committed 12 s after the fault.
`chaos --faults black-hole`, four nodes on four cores, 10 KB rows, ten faults, one run: no violation. In six faults, all elections began within 1.4 to 1.8 s. One fault was shorter than that.

**Failovers of up to 4.5 s.** The first guess was TLS, which begins each connection with short records, so that each redial passes some tens of KB. That was the lesser cause.
The main one was a leader that could not *receive* large frames. A follower that led nothing sent it only acknowledgments, so their link was never blocked, and the leader kept a quorum while no other coordinator reached it.

The same 15 faults of `chaos --faults black-hole --seed 1`, one run each, on a loaded machine:

| Change | The slowest four failovers, in ms |
|---|---|
| None | 4,457, 2,577, 2,410, 2,058 |
| Full TLS records alone | 4,120, 2,806, 2,411, 2,005 |
| Padding alone, and a blocked link also drops the control frames that it receives | 2,437, 1,960, 1,902, 1,819 |
| Both | 1,954, 1,942, 1,925, 1,869 |

Padding means that both ends of a link without progress exchange a large frame with each other peer. Blaming the receiver without that test was rejected: a sender with the wrong MTU would silence all its peers.

**What remains.** On six cores of their own, clusters of three and four nodes had 19 faults that lasted over 2 s and hit a leader. In 18, all shards had failed over within 1.54 to 1.97 s.
In the last, no frame was large for 3.5 s, and commits continued. Seven shards then began their elections within 1.85 s, and one after 2.4 s, with the fault just healed. On the loaded machine, 2 of 17 took 2.1 and 2.4 s.
A blocked link now also ends its detour, which had kept some blocked for seconds after the heal. With that, 24 of 24 such faults took 1.57 to 1.94 s, half of them with five replicas, and replicas had recovered 0.11 s after each heal.
A leader that can still send has up to 1.15 s until its links are blocked, 0.7 s until it steps down, and the rest of its lease, so there was no margin. The simulator has no transport. Its fault `black-hole` stops the main lane, and the control lane a second later.

**No timeout after the detection.** The [timeout extension](starved-machines.md) then added 1 s: in the simulator, a starved leader behind a black hole was replaced after 2.75 s.
A blocked link is already a second of evidence that is no stall, so both of its ends now report it to their replicas. Each step was found in the logs of the slowest faults of the one before:

| Change | Four nodes, 8 to 11 faults, in s | What was left |
|---|---|---|
| None | 1.59-2.21 | |
| Followers skip their timeout | 1.44-2.15 | The appends of a leader that cannot receive restart those timeouts. |
| The leader steps down after two more ticks | 1.40-2.06 | `HandlePeerExit` had always expired a *copy* of the election's state. Its one pre-vote ran, but a refused one was repeated only after the whole timeout. |
| It expires the state itself | 1.34-2.14 | A successor counts the lease from the last append, and the only candidate was on an avoided node. |
| The leader steps down at once | 1.33-2.04 | The delay of such a candidate counted from the last contact, so it undid the skip. |
| It counts from the skip | 1.40-1.92; all but one within 1.65 | |

The copy also made the killed process of a starved leader fail over in 1.75 s instead of under 0.5 s. A shorter `blockTicks` was rejected, because a detour needs that time.
The price is that a black hole of 1.0 to 1.5 s now loses the lock table. A link of 1 Mbit/s with a drop-tail queue and eight times that traffic was never blocked, in three runs with real TCP.

Two cases remain. A leader that has extended its *lease* was replaced that much later, by up to 1 s, until [a later change](#an-extended-lease). And a node that leads all shards, and cannot receive, keeps committing until something large is sent to it; `chaos` counts that time too.

**Padding on 360 servers.** After a heal, 14 links to saturated nodes counted as blocked. Each node with a late link also padded every peer that had ever had a control frame, and a late answer made that peer do the same.
That is up to 7 MB per node in 2 s, by arithmetic. Above 16 nodes only links with frequent control frames are now padded: 1 instead of 15 in a test with 40 nodes. The effect on those machines is not measured.

## A fault that returns

A wrong MTU that returned 1 s after its repair went undetected for over 12 s, in a third of the runs of a test with simulated sockets. Traces of the padding showed three causes:

| Cause | Correction |
|---|---|
| The rate limit of 2 s discarded requests, and a link's sender made its own only in the first 400 ms. One exchange at the moment of the repair thus cancelled all padding of the next fault. | Both ends request padding with every query that shows no progress. One limit of 500 ms replaces the two of 2 s. |
| The request for the peer's padding was itself a large frame. It was 110 ms late when the fault had stalled its connection, in 2 to 16 of 100 runs. | It is a small packet on the control path. |
| Padding made the first query due, and that query ended a working detour. With a fault between two nodes, each direction could stall the other again. | A detour ends only when a report shows that the frames have not arrived. |

A second rate limit for blocked links (197831c5) had only moved the window: a fault of 400 ms with a repair of 140 or 250 ms failed in all four directions.
The price of the single limit is up to 40 KB/s on each link with heartbeats, while another link of that node makes no progress.

## An extended lease

A successor waits for the lease from its last contact with the leader, which the blockage ended only after a second. With the longest extension, failovers took 2.27 to 2.52 s in the simulator.
On starved cores one took 2.44 s, although its elections had begun after 1.33 s. That is the probable cause of an earlier one of 2,025 ms beside 10% steal time.

| Option | Result |
|---|---|
| A leader that steps down releases its lease | Not built. It changes the rule on which P1 rests, its message is suppressed, and a long pin would still hold the lease. |
| A leader with a long lease steps down sooner | Not built. It would lose lock tables on the slow links for which the extension exists. |
| The transport suppresses the control lane sooner | Not built. Leases without an extension would lapse, and the appends of a leader that cannot receive renew the wait too. |
| **After 400 ms without progress, a leader with at least half the longest extension sends that voter nothing** | Chosen: 1.75 to 1.95 s in the simulator. To the voter it is a loss of messages, so no safety rule changes, and the models cover it. |

Each part has a test that fails without it. With heartbeats suspended but not entries, a leader that cannot receive took 2.20 to 2.30 s. Without the last heartbeat, which extends the voter's timeout,
a black hole of 950 ms ended the term, and an early candidacy delayed failovers to 2.34 s.

A review found one more source of heartbeats: a leader confirms its leadership through its fastest follower alone, and that path ignored the suspension. One snapshot of a tag every 100 ms thus renewed the lease,
and the failover took 2.30 s again. `spec/leases.pml` now has the suspension (19 million states), beside lost heartbeats, demotions and handovers. It checks P1 and P6, not these times.

**Long round trips remain.** Detection, the pre-vote, the vote and the first commit each add round trips. `chaos --faults black-hole` with three nodes, failovers over 1.5 s, in s:

| Round trip between nodes | Before | After |
|---|---|---|
| 180 ms, on saturated cores, both builds at once | 1.94-3.20, median 2.59 | 1.86-4.60, median 2.25 |
| 300 ms, on four cores | 2.39-4.37, median 2.93 | 2.34-4.37, median 2.63 |
| 300 ms, on saturated cores, both builds at once | 2.40-4.60, median 2.80 | 2.35-4.84, median 2.88 |

So real processes show little gain there. These runs also had 3, 1 and 12 P3 violations before, and 1, 5 and 0 after. Those examined closed in a fault's first 1.6 s. The failover of 4.60 s at 180 ms was a planned move to the faulty node, which had begun with the fault.
The simulator shows up to 3.2 s for that case, and the rest is not explained.

## An independent check

Real processes on four cores of their own, at 200 transactions a second with rows of 10 KB. `verify` passed each run, and every load ended. Failovers that a heal cut short are left out.

| Fault | Failovers | Time, s |
|---|---|---|
| A bridge port at 1,500 of 9,000 bytes, with real TCP | 24 | 1.30-1.41 |
| The same, 0.1 to 1.2 s after the repair of one of 0.3 to 0.8 s | 15 | 1.31-1.41 |
| `black-hole`, four nodes, with the change feed | 24 | 1.30-1.73 |
| `stalled-rows`, three nodes | 18 | 1.25-1.69 |
| `stalled-row-syncs`, three nodes | 12 | 1.22-1.57 |
| `black-hole` and `stalled-rows`, five replicas in three zones | 9 | 1.24-1.43 |

128 faults of `cut-link`, 300 ms apart on six nodes with five replicas, caused no election.
A reported failover of 3,681 ms for `slow-link` was none: for a slow node, `chaos` reports the time until it leads nothing, and its shards serve meanwhile.
A drop-tail link at an eighth of its traffic does pass some entries, and is not blocked. Its heartbeats are lost for seconds, and its leaders had moved only after 8.6 to 13 s; `TestTransactionsSurviveADropTailLinkFarBelowItsTraffic` is its expected failure.

## Padding on narrow links

During a black hole, every node has a blocked link, and so pads all its peers every 500 ms. On 16 nodes, a healthy one sends 600 to 685 KB/s. If that fills its link, its other links are late, and request more padding after the repair.
`chaos --nodes 16 --shards 32 --faults black-hole --fault-duration 10s --workload uniform --param value_bytes=2000 --rate 100 --duration 30s` with `--link-mbit-s`, on a busy machine:

| Mbit/s | Padding | Runs whose load ended | Their median latency |
|---|---|---|---|
| 3 | Every 500 ms | 0 of 3, within 75 s, 2 minutes and 4 minutes | |
| 3 | Every 2 s, as before | 1 of 2 | 5.0 s |
| 3 | With a backoff to 4 s on nodes with many working links, under 180 KB/s | 1 of 2 | 10.2 s |
| 3 | None | 2 of 2 | 0.2 and 0.9 s |
| 10 and 20 | Every 500 ms | 1 of 1 each, and `verify` passed | 0.6 and 0.1 s |

The backoff was rejected. It did not prevent the collapse, and a false stall would have delayed the detection of a real black hole by up to 4 s on fast networks too.
Without a fault, the same load at 3 Mbit/s passed, with ten links blocked falsely. One slow node of 12, at 2 Mbit/s, was left after at most 6.1 s with the interval of 500 ms, and 7.5 s with that of 2 s.
