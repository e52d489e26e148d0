# A forced quorum ignored a pending membership

**Found by** an independent model tester of the operator's tools.

**Symptom.** All nodes crashed during a rebalance, and a voter and the new node were lost. After `--unsafe-force-quorum` a few shards had no leader, and the flag was consumed. No row was lost.

**Cause.** The flag looked only at the newest committed membership, in which the survivors were a quorum. They elected a leader, and committed the promotion of the lost learner that their logs held.
The twin is a pending removal of a survivor, which can never commit.

**Fix.** The survivor with the best log also forces a quorum if the skipped nodes leave none in one of that log's last two pending memberships. The other survivors cannot commit meanwhile, because
adjacent memberships differ by one voter. Watermarks still stop such a shard, and the forced log holds every commit if the survivors' disks are intact.

**Cost.** Such a shard has one voter until the other survivors have caught up.

**Tests.** `pending_membership_override_test.go`. The Spin model of overrides has no memberships, and is unchanged.

## A listed node that ran with an empty disk counted as a survivor

**Found by** two independent model testers of that fix. If the lost learner or the lost voter already ran with an empty disk and the other stayed dead, the shards still had no leader.

**Cause.** The emptied node answered, and so counted toward the pending quorum. It awaited the dead node, and never joined.

**Fix.** A listed node without entries does not count while it still awaits a witness and a possible voter is skipped. Never counting it was rejected: one that can join could elect the other survivor while the best one forces a quorum.

**Tests.** `TestForcedQuorumCoversAPendingPromotionBesideAnEmptiedNode`, and `TestPendingPromotionForcesNoQuorumIfTheEmptiedNodesCanJoin` for the rejected rule.
