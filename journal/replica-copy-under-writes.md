# A replica copy repeated for as long as its shard was written

The [retained log](retained-log.md) has replaced the write budget that this entry describes, and its tests.

**Found by** an independent model tester of the storage. A shard of 1.5 GiB with 10 MiB/s of writes never regained its third replica.

**Cause.** Only 64 MiB of entries stay in memory, and nothing limited the writes during a copy, so the entries after it were gone when it ended.
The leader also kept them for only 3 s after the copy, and a damaged replica refused a copy that preceded its log on disk.

**Fix.** During a copy the shard may write 16 MiB at once, and up to 48 MiB in proportion to the copy's progress. A copy that has stopped for 1 s, or
that goes to an avoided node, limits nothing. The leader keeps the entries until the follower has caught up. A damaged replica replays from memory, and checkpoints at once.

**Cost.** The shard's writers slow down to 48 MiB per copy. A crash between a repair and that checkpoint costs another copy.
Keeping the entries on disk would avoid the first cost; it was not tried.

**Test.** `TestOneSnapshotSufficesUnderContinuingWrites`.

## The fix stopped all writes for most of a copy

**Found by** an independent model tester of the operator's tools: with long shared key prefixes, a shard committed nothing for 17 s of a drain.

**Cause.** The copy's size was estimated from table sizes, which count a shared prefix once. Its progress counted whole keys, so the budget was gone early.

**Fix.** The estimate uses the tables' raw key and value sizes, and the dirty rows. Beyond the estimate, each KiB of the copy still grants a byte.

**Tests.** `TestExportEstimateCountsSharedKeyPrefixes`, `TestWritesContinueAfterTheEstimatedEndOfASnapshot`.

## A copy that paused still repeated

A pause of over 1 s lifted the limit, so a copy that always paused never ended. After one wasted copy the limit now also holds during pauses, which the transfer's timeout bounds at 30 s.
A copy to an avoided node still limits nothing: that node cannot keep up afterwards either, so the shard would run at its speed for good. Test: `TestSnapshotsThatPauseEndUnderContinuingWrites`.

## Copies to an avoided node repeated without end

**Found by** a review of the fix above. Each wasted copy loaded the slow node, and kept the event loop from sending any other.

**Fix.** After a wasted copy, an avoided node gets the next only once the shard has written at most 48 MiB in an equally long interval, or needs it for a quorum.

**Rejected on paper.** Limiting the writes for one copy would hold a large shard to 48 MiB for as long as a slow disk takes to store it.

**Limit.** The replica stays behind while its node is avoided and the writes continue. A node that each copy makes avoided gets one per probation.

**Test.** `TestWastedSnapshotToAnAvoidedNodeIsRepeatedOnlyAfterTheWritesSlow`.
