# `verify` counted a replica that was being copied as part of a quorum

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** One follower was killed for 6 s while the other was copied to an empty disk. The shard had no quorum, but `verify` reported its late cycles under P3.
- **Cause.** A node counted as a voter from the end of its fault. No record showed its recovery.
- **Fix.** A node writes to `events/recoveries.json` for how long each replica recovered after its start. A fault of another voter is a loss of the quorum during that time only.
- **Rejected on paper.** Inferring the copy from missing `certify` records would also have excused a stuck cycle after the copy.
- **Left open.** A copy that begins while the node runs, after damage, is not recorded.
- **Cost.** One poll of the replicas a second while any is recovering.
- **Tests.** `TestRecoveringReplicaIsNoPartOfAQuorum`, `TestLongRecoveryIsRecordedWithItsEnd`.
