# A stopped or damaged replica retained its node's Raft log

**Found by** two independent model testers. A replica with one inverted bit in its log, beside a dead node, kept `raft/` above `raft_log_mib`, and a healthy shard
fell to 0.2 MiB/s. A node without `rows/` slowed the healthy majority to a fifth during its repair.

**Cause.** Segments are released oldest first, and a replica that cannot checkpoint released none. Entries that did not continue the checkpoint were never copied forward.
A running replica without rows rewrote its entries every 3 s, and stopped doing so once they had left the memory. Its node reported the size as debt.

**Fix.** Near the limit:

- A replica that is not yet admitted drops entries that precede its checkpoint or conflict with it, as its admission would. Its recorded loss stays. Entries after a gap are copied forward.
- A running replica without rows drops the entries that all members hold. Only a leader with rows reports that index, so a shard in which nobody has rows keeps its whole log for restored files.
- Such a shard keeps in memory all that it has read at start-up, and copies it forward. Before, only a sole replica did.

**Cost.** After such a drop, putting back the replica's old row files no longer repairs it; a snapshot does.

**Beside a dead member.** A replica without rows keeps the entries that a member lacks, because they are the second copy of acknowledged commits. At first it had no place
for them but the Raft log, which then exceeded its limit. They now move to its [retained log](retained-log.md).

**Tests.** `TestStoppedReplicaReleasesALogThatEndsBeforeItsCheckpoint`, `TestReplicaWithoutRowsKeepsItsLogWithinTheLimit`,
`TestShardWithoutAnyRowsKeepsAndRelocatesAllEntries`, `TestReplicaWithoutRowsKeepsTheEntriesThatAMemberLacks`.
