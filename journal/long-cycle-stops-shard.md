# The evidence of a very long cycle stopped a shard

- **Found by** an independent model tester of deadlocks.
- **Symptom.** After a ring of 18,000 transactions with 1 KiB keys, the victim got no reply and its shard committed nothing more. `status` said healthy.
- **Cause.** The evidence was one Raft entry of 39 MB. Followers refused to reassemble a message over 32 MiB, a limit that only guarded an allocation. Heartbeats kept the leader, and `status` did not look at commits.
- **Fix.** Reassembly allocates for the bytes that have arrived, and has no limit. That also covers replica copies of such a record. A lock reply with a large certificate is fragmented too. `status` reports leaders that have committed none of their pending entries for `timers.unavailable`.
- **Cost.** One more copy of each fragmented message.
- **Tests.** `TestMessageOfAnySizeIsReassembled`, `TestFragmentDoesNotAllocateTheSizeThatItDeclares`, `TestLeaderIsStalledWhileItsEntriesDoNotCommit`, `TestLeaderThatCannotCommitIsAProblem`.

## Longer cycles were broken late or never

With the largest keys and labels on four busy cores, the victim of 30,000 members got `LOCK_LOST` after elections, and 60,000 had no victim in 25 s.

| Cause | Fix |
|---|---|
| Each edge's pin reply had its key three times, and its label: 210 MB for 60,000, within one pin | Above 2,000 members, shards abbreviate keys and labels of over 48 bytes to a prefix and a hash, except the victim's. |
| The evidence was one Raft entry | It is proposed and stored in parts of 4 MiB. |
| Each step of a trace decoded and encoded all members so far. That took 22 ms a step, and 5 s in all. | A trace keeps its older members encoded, and a jump has at most 2,048. |

Abbreviation alone left 60,000 unbroken after 12 s. With all three, on three real nodes and twelve saturated cores, their victim got `DEADLOCK` without an election:
after 2.7 s if the waits arrived in random order, and 4.6 s if the chain grew at one end. Each figure is one run.

- **Remaining.** Both exceed 2 s. A chain that grew at one end is walked edge by edge ([long-cycles.md](long-cycles.md)). The certificate is still one entry, of about 160 bytes a member.
- **Cost.** Such certificates and errors lack the full keys of the other members, which the event logs have. The proof compares their 64-bit hashes. The peer protocol and the keys of stored evidence change.
- **Tests.** `TestEvidenceOfALongCycleIsProposedInBoundedEntries`, `TestCertificateOfAVeryLongCycleDoesNotGrowWithItsKeys`.
