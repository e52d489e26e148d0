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
A leader that can still send has up to 1.15 s until its links are blocked, 0.7 s until it steps down, and the rest of its lease, so there is no margin. The simulator has no transport. Its fault `black-hole` stops the main lane, and the control lane a second later.

**Padding on 360 servers.** After a heal, 14 links to saturated nodes counted as blocked. Each node with a late link also padded every peer that had ever had a control frame, and a late answer made that peer do the same.
That is up to 7 MB per node in 2 s, by arithmetic. Above 16 nodes only links with frequent control frames are now padded: 1 instead of 15 in a test with 40 nodes. The effect on those machines is not measured.
