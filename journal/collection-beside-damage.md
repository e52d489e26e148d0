# One damaged value ended the collection of value files

**Found by** an independent model tester of the storage. A sole copy with one flipped byte kept 170 MiB of files for 10 MiB of rows.

**Cause.** No sweep ran while a shard had any damage, and only an import clears that.

**Fix.** Sweeps continue. An unreadable value counts as live, so only its file stays.

**A damaged table** of rows still ended each sweep, because every iterator fails at it. The shard now remembers the keys of the large values that it writes afterwards.
Later sweeps look those keys up, which does not reach the older table, and collect only the files that began after the damage was found.

**Rejected.** Merging the other tables without the damaged one exposes older versions of its rows, and a relocation would make them current.

**Remaining.** The files that exist when a sweep meets the damage stay, because the table may point to them. That repeats after each restart, and after 64 MiB of remembered keys. `TestValueFilesFromBeforeADamagedTableAreCollected` is expected to fail.

**Tests.** `TestDamagedValueFileDoesNotStopTheCollection`, and `TestDamagedTableDoesNotStopTheCollectionOfValueFiles`, which also restores the table and reads all rows.

The remaining case was fixed later: see [large shards](large-shards.md#reclaiming-space).
