# A replaced owner got a vote

**Found by** an independent model tester of the fixes for resumes.

**Symptom.** A pipelined call waits on a shard where the transaction holds nothing. A resume with another call commits or rolls back. The wait ends, and the first call commits too, in 30 of 30 runs.

**Cause.** A request without writes for an ended lock counted as a repeated vote, before the shard checked the owner. The lock's end was the successor's.
The simulator's client canceled the first call before its wait could end, and the Spin model had no repeated vote.

**Fix.** A shard that has replicated a later owner refuses every new commit request of an earlier one, unless that is staged. Three related cases are closed too:
an owner could commit after a refused resume had reported `LOCK_LOST`; a resume with another token denied a prepare; and a resumed commit without writes reused the vote for a pipelined call.

**Cost.** None for a resume that repeats its call. No format changes.

**Tests.** `TestReplacedOwnerGetsNoVoteAfterItsSuccessorHasEnded` and the three tests after it, `TestReplacedPipelinedCallDoesNotCommit`, and `spec/mismatched_resumes.pml`.
