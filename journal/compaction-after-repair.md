# No compaction after a repair

Found by an independent tester of the storage, on c9b2b480 and an earlier binary.

**Symptom.** Tables of one follower were truncated under 3.2 MB/s of overwrites. After the snapshot had replaced them, its table count only rose.
About 30 s later its debt slowed the shard's writers to 0.3-0.5 MB/s. No row was lost.

**Cause.** A compaction that meets [damage](storage-damage.md) is suspended until the import removes the table. It then fails with its corruption error, because Pebble 2.1.7 reports
a cancellation only if there is no other error. `RecordError` makes its inputs below level 0 a problem span for 5 minutes, and automatic compactions avoid those keys, which now belong to the intact copy.
The listener cannot replace the error, and no interface removes a span.

**Fix.** While Pebble has a problem span, the store compacts each group of level 0 manually from the usual depth of 6. Manual compactions ignore problem spans.
This covers all shards, since a span can also stop the picks of others. Without a span, the same groups are compacted as before.

A shard that is still damaged is compacted once, which suspends that compaction, and is then omitted. Omitting it from the start would have left its depth in the debt of all writers.
The wait for a manual compaction now ends within 250 ms once its shard awaits a repair, not after 10 s.

**Cost.** For 5 minutes after such a repair, a compaction of level 0 starts up to a second later, and also moves one table of each further level. Other compactions of the span still wait.

**Test.** `TestCompactionsContinueAfterARepair` fails without the fix. It also damages the shard again within the span, and requires compactions of another shard.
On three real nodes, the tester's load kept 3.2 MB/s after the repair.
