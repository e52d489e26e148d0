# New replicas counted as damage on a node that had once lost its rows

**Found by** an independent model tester of the operator's tools. Long after the repair, a drain moved replicas to the node, and `edgechase_disk_damage_total` rose by one for each.

**Cause.** `rows/LOST` was never removed, and made each shard without metadata damaged.

**Fix.** It applies only to the shards that the node opens at start-up, and is deleted when the last of them is replaced.

**Test.** `TestShardsThatALostStoreNeverHadAreNotDamaged`.
