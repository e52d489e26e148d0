# The evidence of a very long cycle stopped a shard

- **Found by** an independent model tester of deadlocks.
- **Symptom.** After a ring of 18,000 transactions with 1 KiB keys, the victim got no reply and its shard committed nothing more. `status` said healthy.
- **Cause.** The evidence was one Raft entry of 39 MB. Followers refused to reassemble a message over 32 MiB, a limit that only guarded an allocation. Heartbeats kept the leader, and `status` did not look at commits.
- **Fix.** Reassembly allocates for the bytes that have arrived, and has no limit. That also covers replica copies of such a record. A lock reply with a large certificate is fragmented too. `status` reports leaders that have committed none of their pending entries for `timers.unavailable`.
- **Rejected.** Several entries for one certificate need a new disk format, and delay the shard's later commits just as long.
- **Remaining.** With the largest keys and labels on four busy cores, a ring of 30,000 was broken, but elections followed and its victim got `LOCK_LOST`. One of 60,000 had no victim in 25 s, and then lost a third of its members. All shards kept committing in both runs. `TestEvidenceOfALongCycleIsProposedInBoundedEntries` is expected to fail. The answer of one shard to a pin request is one frame of at most 256 MiB: about 70,000 members on one shard, with the largest keys and labels.
- **Cost.** One more copy of each fragmented message.
- **Tests.** `TestMessageOfAnySizeIsReassembled`, `TestFragmentDoesNotAllocateTheSizeThatItDeclares`, `TestLeaderIsStalledWhileItsEntriesDoNotCommit`, `TestLeaderThatCannotCommitIsAProblem`.
