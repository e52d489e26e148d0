# `status` called single copies healthy

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a forced quorum, or the growth of a one-node cluster, without `cluster rebalance`, each shard had one replica on three nodes. `status` said healthy, and no alert applied.

**Cause.** Both compared a shard's voters only with its own desired replicas.

**Fix.** They use the count of `cluster wait`, which comes from the node list.

**Cost.** None.

**Tests.** `TestSingleCopyBesideOtherNodesIsUnhealthy`, `TestShardWithTooFewReplicasIsDegraded`.
