# A resume with a part of its state committed a second time

**Found by** a model's review of the resume protocol. The simulator showed it in every run.

**Symptom.** A transaction locks two rows in two calls, and commits a write of one. The other row's shard votes, and loses its leader. A resume with only that row's reply
as its state then commits a write there too, or gets `ROLLED_BACK`.

**Cause.** Any sequence of grants was a valid state, so two resumes needed no common shard. A read-only vote has no entry, and only the primary knew of the commit.

**Fix.** Each reply ends with a checksum of the ID and all replies so far. A valid state is therefore a prefix, and has the first grant.
A read-only shard that a prefix can list without the primary votes only once its log has the end of the locks.

**No fix exists** for the reads of omitted last replies, which the commit does not validate. That state equals the one of a client whose replies were lost.

**A twin.** A resume on a handle that is in use got that handle's failure, which denied its commit. It now gets `UNKNOWN`. A resume without grants already did.

**Cost.** 4 bytes for each reply. Such a vote takes a Raft round with a sync instead of a heartbeat. One field in peer protocol 6. States of earlier releases are refused.

**Tests.** `TestResumeWithAPartOfItsStateDoesNotCommitAgain`, `TestResumeAcceptsOnlyTheFirstRepliesOfItsTransaction`, `TestResumeOnAUsedHandleDeniesNoCommit`, `TestResumeWithoutGrantsDeniesNoCommit`, and `spec/mismatched_resumes.pml`.
