# Five gaps in the branches of overrides

**Found by** an independent model tester of [that fix](replicas-after-an-override.md), on real processes. The third and fourth were regressions of it.

| Symptom | Cause | Fix |
|---|---|---|
| A former member returned after a recovery, and all recovered replicas were deleted | Its undone membership had the higher term, and a node without a replica kept no branches | A membership is stored and sent with its branches, and ignored if those are incompatible. A slot without entries starts again from a peer with entries |
| The three voters of an undone membership served beside the recovered group, and `status` was healthy | The two groups shared no member, and only witnesses compared branches | A leader announces its branches to all other nodes. A replica that a group with a leader excludes neither joins nor leads |
| A skip that found no quorum put its intact replica in conflict, and each new learner too | A branch without entries was binding, and empty replicas adopted it | Such a branch yields to a log that has passed its term. A follower adopts nothing that excludes its leader |
| After two skips and a forced quorum, a plain restart showed `data-lost` | Each skip added 1,024 terms, so the undone watermarks were above the forced term | A skip without a known loss adds 8. Watermarks are also kept by branch, because an unknown earlier loss has the same effect |
| `--unsafe-accept-data-loss` waited for a listed node if the others had no rows | Every silent member counted as a possible copy | A listed one does not |

A replica that drops a branch takes the peer's term, or it could repeat that peer's terms. `BUG_YIELD_KEEPS_TERM` shows that in Spin. A checkpoint holds only the branches of its entries, so a dropped one does not return.

**Limits.**

- Listed nodes that return with a quorum of their own serve until the recovered leader reaches them. No fix exists: before that, they cannot tell this from a restart beside dead nodes. `TestVotersOfAnUndoneMembershipServeNothingBeforeTheFirstContact` is the expected failure.
- An override of an earlier release left no branch, so an undone membership with an equal or higher term looks exactly like the removal of a replica that was down. It [stops the replicas](unconfirmed-removals.md).

**Cost.** A shard that was ever overridden sends one more message a second, and has one more watermark per branch.

**Tests.** `branches_test.go` and `TestAcceptedLossOfAllRowsSkipsAListedNode` fail without the fixes. The tester's five scripts pass with them.
