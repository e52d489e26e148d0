# A client redialed an isolated node without a delay

**Found by** an independent model tester of the clients' fixes.

**Symptom.** With one node isolated and the other avoided, a client held over 1,000 sockets and used most of a core. Its transactions committed.

**Cause.** The failover to avoided nodes made such a node a target of evacuations, but the pool still found no usable connection. It replaced each evacuated connection at once, and evacuated the replacement.

**Fix.** Both rules accept an avoided node.

**Cost.** None.

**Tests.** `TestIsolatedNodeIsNotDialedAgainAtOnceBesideAnAvoidedOne`.
