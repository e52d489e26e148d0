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

**What remains.** In the other three, links were blocked only after 2.6 s or never, and the slowest failover took 3.6 s. The probable cause is the limit of 8,960 bytes: TLS begins each connection with small records,
so every redial passes some tens of KB, which counts as progress. Such a link is very slow rather than blocked. The simulator has no transport, so it covers only the resulting partition.
