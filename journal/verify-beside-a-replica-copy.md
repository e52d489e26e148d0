# `verify` counted a replica that was being copied as part of a quorum

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** One follower was killed for 6 s while the other was copied to an empty disk. The shard had no quorum, but `verify` reported its late cycles under P3.
- **Cause.** A node counted as a voter from the end of its fault. No record showed its recovery.
- **Fix.** A node writes to `events/recoveries.json` for how long each replica recovered after its start. A fault of another voter is a loss of the quorum during that time only.
- **Rejected on paper.** Inferring the copy from missing `certify` records would also have excused a stuck cycle after the copy.
- **Second fix.** A running follower that has fallen behind the log, as in a pause, also commits nothing during its copy. Its leader records that, because a follower whose snapshot is still queued does not know of it. The repair of a damaged follower needs no record: it keeps acknowledging entries.
- **The second fix excused too much,** as another model tester found. It also recorded learners, and `verify` took them for voters because of their later promotion. A cycle of 3.2 s passed beside one dead follower and a copy to a learner,
  although two voters committed. Only voters are recorded now. `TestRecoveriesOfLearnersAreNotRecorded` fails without that. Files that the earlier code wrote keep their learners.
- **Left open.** A follower that catches up from the log on a slow disk is not recorded. Excusing every lag would also excuse stuck replication, and excusing a slow sync would excuse a node that overloads its own disk. `TestVerifyExcusesAFaultBesideAVoterThatCatchesUpOnASlowDisk` is an expected failure.
- **`status`** said "1 of 1 shards serve" meanwhile. A shard whose leader has committed nothing for `timers.unavailable` now counts as unavailable.
- **Cost.** One poll of the replicas a second.
- **Tests.** `TestRecoveringReplicaIsNoPartOfAQuorum`, `TestLongRecoveryIsRecordedWithItsEnd`, `TestRecoveriesOfARunningNodeAreRecorded`, `TestLeaderThatCannotCommitIsAProblem`.
