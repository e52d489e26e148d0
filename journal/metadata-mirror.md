# One damaged block stopped a sole copy

**Found** during the work on [storage damage](storage-damage.md), and listed as a limit since.

**Symptom.** One inverted bit in the block with a shard's newest checkpoint metadata stopped the shard if no other replica was intact, although all its rows were readable.

**Fix.** After each checkpoint or import, the store writes the metadata again to a file of its own, with a checksum. A start that cannot read the block uses that mirror, and counts the shard as partly damaged.

**Proof that a mirror is never outdated.** Only a commit or a conversion changes a shard's metadata. A commit first removes the mirror and syncs the directory, and writes the new one only after its ingestion is durable.
So a mirror that exists describes the last commit; after a crash it can only be missing or torn, and the shard then stops as before. A conversion changes only metadata of earlier versions, whose mirrors are ignored. Earlier releases, which keep no mirror, refuse the directory.

**Failed attempt.** Using the mirror for any read error made a replica whose tables were all truncated look partly readable. `TestOpenDeletesOnlyFilesThatCannotBeNeeded` showed that. All of the shard's tables must now open.

**Rejected on paper.** A second key in the same table would share the block after a compaction.

**Cost.** One directory sync per group of checkpoints, and one unsynced file per checkpoint.

**Test.** `TestOneDamagedBlockLeavesTheCheckpointMetadataReadable`. A real one-node cluster with such a bit stopped before the fix. After it, the node served reads and writes, also after another checkpoint and a crash.

**Not fixed.** The damaged block has the last key of its shard, so its range includes the records of all later commits, and each lookup's scan fails on it. Such a lookup is unknown, never wrong.
A point read would stop at the newer table, but a record's key has its log index, which a lookup does not know. Reading the intact tables apart from Pebble's iterator would need a second read path,
with its own handling of range deletions, and was not built. `TestLookupFindsACommitAfterDamageToTheMetadataOfASoleCopy` is an expected failure.

## A newer mirror hid rolled-back rows

**Found** by an independent tester of storage faults, with two constructed faults: `rows/` returned to an earlier copy except for `0.metadata`, and the old metadata block had an inverted bit.

**Symptom.** The shard served old values of rows with acknowledged newer ones, and accepted writes.

**Cause.** The proof above assumes that all files are from one time. The start took the mirror's checkpoint position without evidence that it belonged to the tables, so nothing noticed the gap in the log.

**Fix.** The mirror also stores what the manifest said about the shard's metadata key after the commit: the highest number of a table that covers it, and its sequence number.
It is used only if the table number is not lower now, and the sequence number is the same or 0, as a compaction into the last level leaves it. That also rejects an older mirror.
A start durably removes a mirror that does not match, and rewrites it if the metadata is readable, so later compactions cannot make it match.

**Rejected on paper.** A comparison with `COMMITTED`: commit numbers can restart lower after damage, they grow with other shards, and that file can be as new as the mirror. A table property: compactions drop it.

**Cost.** One pass over the list of tables per group of checkpoints, and one small read per shard at a start. A mirror of the previous release lacks both numbers, and is used unchecked until it is rewritten. A first version ignored it, which would have stopped an already damaged sole copy at the upgrade.

**Test.** `TestMetadataMirrorIsUsedOnlyWithTheTablesOfItsCommit`. The tester's real one-node cluster now stops the shard as `data-lost`.

**Not fixed.** With a sequence number of 0, only the table number is evidence. It accepts an older mirror, and a newer one if the manifest was copied during that very ingestion, just after a concurrent compaction.
An exact check needs a new mirror after each compaction, which was not built. `TestOlderMetadataMirrorIsRejectedAfterACompaction` is an expected failure.

## The mirror is gone

No evidence in the manifest survives every compaction, so the cause was removed: the second copy is now a key of the same table, and cannot come from another time.
That had been rejected above, because both copies would share a block. A third key with 4 KiB of zeros between them prevents that, also after compactions.
Mirrors of earlier releases are never read, and a start deletes those of readable shards.

**Gain.** No directory sync, file creation or list of all tables for each checkpoint; 7% of the row store's CPU time in `BenchmarkNodeTraffic`.

**Loss.** Damage to the index or filter block of that one table now stops a sole copy, like damage to its footer. So does a metadata block that is already damaged at the upgrade, unless the earlier release has written a checkpoint since.

**Tests.** `TestOneDamagedBlockLeavesTheCheckpointMetadataReadable` moves the first copy through a block, and `TestOlderMetadataMirrorIsRejectedAfterACompaction` covers both versions of the file.
