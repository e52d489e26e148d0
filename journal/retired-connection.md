# A client found no usable node while it was connected to one

**Found by** an independent model tester of the clients.

**Symptom.** With `MaxNodes: 1`, a stall of one node and then its failure, new transactions were `UNAVAILABLE` until an open one on the other node ended.

**Cause.** The other node's connection was retiring as surplus, and its address could not be dialed while it was open. The same held if the first node became isolated.

**Fix.** A pool without a working node that is not isolated dials the addresses of its retiring connections again, except those of draining nodes.

**Cost.** None.

**Tests.** `TestSurplusNodeIsUsedAgainWhileATransactionIsOpenThere`.
