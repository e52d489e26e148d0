# `cluster wait` published a list without running members

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two of five nodes were deleted from the file. `cluster wait` sent that list. The script also reported four stopped shards, but a reviewer found that its `status` check used the shortened list too, so that part is doubtful.

**Cause.** Only `remove-node` checked the replicas. The distribution of a list checked only its revision.

**Fix.** No command sends a list that omits a voter or desired node of a shard with a leader, or whose nodes all answer and lack some shard altogether.
Replicas without a leader do not count, because a node that was down still names removed members, and needs the list to find its group.

**Cost.** None.

**Test.** `TestNodeListWithoutAMemberIsNotSent`.
