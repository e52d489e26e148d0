# One node keeps the watermarks of an undone upgrade

**Found by** an independent model tester of recent fixes. Of these gaps in the [fix for a second upgrade](second-upgrade.md), the first is open.

**Symptom.** One node keeps the watermarks of the first upgrade and reports them to the others. All shards stop as `data-lost`, although nothing is lost.

| Trigger | Cause | Fix |
|---|---|---|
| The node did not run the earlier release after the return to the copies | Its directory cannot be told from an old copy that is mounted by mistake | None on that node alone. Ignoring its watermarks on the others' evidence would weaken the check for rolled-back disks, and was not attempted |
| Its first start of the second upgrade exits early, for example without its certificate | That start stored the new format before it checked the watermarks, so the next one skipped the check | The file is now removed durably before the format is stored |

**Workaround.** Delete `created_shards/*-watermarks.json` when returning to the copies, or restore `created_shards/` with them.

**Test.** `TestSecondUpgradeServesIfOneNodeHasNotRunTheEarlierRelease` is an expected failure for the first trigger. `TestSecondUpgradeServesAfterAStartWithoutCertificates` covers the second.
