# One node keeps the watermarks of an undone upgrade

**Found by** an independent model tester of recent fixes. This gap in the [fix for a second upgrade](second-upgrade.md) is open.

**Symptom.** One node keeps the watermarks of the first upgrade and reports them to the others. All shards stop as `data-lost`, although nothing is lost.

| Trigger | Cause | Possible fix, not attempted |
|---|---|---|
| The node did not run the earlier release after the return to the copies | Its directory cannot be told from an old copy that is mounted by mistake | None on that node alone |
| Its first start of the second upgrade exits early, for example without its certificate | That start stores the new format before it checks the watermarks, so the next one skips the check | Remove the file durably before storing the format |

**Workaround.** Delete `created_shards/*-watermarks.json` when returning to the copies, or restore `created_shards/` with them.

**Test.** `TestSecondUpgradeServesIfOneNodeHasNotRunTheEarlierRelease` is an expected failure for the first trigger. The second has no test.
