# A stalled disk blocked node list changes and revocations

**Found by** an independent model tester of the operator's tools. With one node's data volume frozen, `cluster drain` of that node and `add-node` waited for their
timeout. From then on that node also kept serving a client whose certificate was revoked.

**Cause.** The node's main loop wrote each new list to the data directory before it used it. That loop also polls the certificates, and handles SIGTERM and fatal errors.

**Fix.** The writes run in order on other goroutines, and the loop waits at most 500 ms for one. The record of the watched node, which that loop also wrote, is among them. A failed write was already tolerated, for a full disk.

**Cost.** A node that crashes with such a write pending, and also gets an older cluster.yaml, starts with the older list.

**Test.** `TestStalledNodeListWriteBlocksNoCallerAndKeepsItsOrder`. The tester's script freezes a real volume.
