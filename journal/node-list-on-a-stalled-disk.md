# A stalled disk blocked node list changes and revocations

**Found by** an independent model tester of the operator's tools. With one node's data volume frozen, `cluster drain` of that node and `add-node` waited for their
timeout. From then on that node also kept serving a client whose certificate was revoked.

**Cause.** The node's main loop wrote each new list to the data directory before it used it. That loop also polls the certificates, and handles SIGTERM and fatal errors.

**Fix.** The writes run in order on other goroutines, and the loop waits at most 500 ms for one. The record of the watched node, which that loop also wrote, is among them. A failed write was already tolerated, for a full disk.

**Cost.** A node that crashes with such a write pending, and also gets an older cluster.yaml, starts with the older list.

**Test.** `TestStalledNodeListWriteBlocksNoCallerAndKeepsItsOrder`. The tester's script freezes a real volume.

## The cost is not fixed

Another tester pointed out that it breaks the promise never to return to an older list. `TestRestartWithAnOlderFileKeepsAListWhoseWriteHasStalled` is an expected failure.
It was not reproduced on real processes.

A stall and a crash do not suffice: a node learns a list only from its cluster.yaml, which still has it at the restart. That file must also return to an older version.
The node then has the file and the record of one that was down during the change. Memberships are in the Raft logs, and it refuses to start a move for a command with another list.

With neither copy, nothing on the node has the newer list. So a local fix must refuse a list that it cannot record, which is the bug above, and would also keep a full node from being drained.
Fetching the list from a peer needs a new message, and a node that reaches no peer would still start with the older one.
