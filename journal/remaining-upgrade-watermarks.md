# One node keeps the watermarks of an undone upgrade

**Found by** an independent model tester of recent fixes. Of these gaps in the [fix for a second upgrade](second-upgrade.md), the first is open.

**Symptom.** One node keeps the watermarks of the first upgrade and reports them to the others. All shards stop as `data-lost`, although nothing is lost.

| Trigger | Cause | Fix |
|---|---|---|
| The node did not run the earlier release after the return to the copies | Its directory cannot be told from an old copy that is mounted by mistake | None that keeps the check for rolled-back disks; see below |
| Its first start of the second upgrade exits early, for example without its certificate | That start stored the new format before it checked the watermarks, so the next one skipped the check | The file is now removed durably before the format is stored |

**Why the first stays.** The watermarks are true: the commits of the first upgrade are gone, and only the operator's intent makes that no loss. Compare an accident in which the other machines
are restored from images, which start the earlier release, and this node gets an old volume. Every directory, event log and watermark file is then the same as here, and acknowledged commits are lost.
This node's watermarks are the only evidence. Any rule that serves here, such as ignoring them if a majority has run the earlier release, serves there too. Only the operator can tell the two apart.

**Workaround.** Delete `created_shards/*-watermarks.json` when returning to the copies, or restore `created_shards/` with them.

**Test.** `TestSecondUpgradeServesIfOneNodeHasNotRunTheEarlierRelease` is an expected failure for the first trigger. `TestSecondUpgradeServesAfterAStartWithoutCertificates` covers the second.
