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
