# Two resume states with a common prefix broke serializability

**Found by** an independent model tester of the fix for [partial states](partial-resume-state.md), with a gRPC client.

**Symptom.** One resume lacks the last reply, and a second one has it. Without a fault, both commit. After a failover in between, the second commits a read of a row that another transaction has overwritten.

**Cause.** The first resume votes, and reclaims, only for its own locks. The second took that vote, or the reclaimed token, to cover the others too.

**Fix.** Each reply names the generation that has sent it. A shard replicates the state's checksum with each new owner, and refuses a state that is not that one, followed by replies of that owner or of later ones.

**Failed attempt.** The first version recorded the checksum with each vote. It was dropped unfinished, because the second symptom involves no vote.

**Cost.** 2 bytes for each reply of a resumed transaction, and one more command in the entry of each claim. It is new in data format 6, as is a last field of archived restrictions.

**Tests.** `TestResumeMustContinueTheStateOfTheLastOne`, `TestResumeStateNamesWhereEachOwnerHasContinuedIt`, and `spec/forked_states.pml`.
