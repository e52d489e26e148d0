# A resume that omitted its commit reported a failure

**Found by** a developer who listed the ways in which a resume can differ from its call. The simulator's client had an excuse for it.

**Symptom.** A client sends a commit, and resumes with `RESUME`, a lock call or `ROLLBACK`. A silent shard, a cancel, the call's limit or a reused generation ends the resume. The reply says that nothing was committed, although the commit succeeds.

**Cause.** Only the shards know of the commit. Until they had answered, the new owner trusted the resumed call.

**Fix.** Such a reply is `UNKNOWN`. The failure is in the new field `Reply.presumed_outcome`, which the Go client uses, because it always repeats its call.

**Rejected.** Waiting for the shards would break the limit of a call, and cannot help a resume that is refused before its claims.

**Cost.** Older Go clients, and gRPC clients that ignore the field, get `UNKNOWN` for these resumes, also for a lock call.

**Tests.** `TestResumeDeniesNoCommitBeforeItsShardsAnswer`, `TestResumeWithASilentShardDoesNotDenyTheCommit`, and `spec/mismatched_resumes.pml`.
