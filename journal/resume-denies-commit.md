# A resume with another call got a wrong outcome

**Found by** a developer who read the code after an independent model tester had shown [a resume with another primary](resume-with-another-primary.md).

**Symptom.** After the first owner had committed, a resume with other steps or a rollback got `LOCK_LOST`, and one with other values got `COMMITTED`.

**Cause.** The resumed call named the only shard whose commit records counted, the first refusal ended the resume, and a commit record has only the ID.

**Fix.** A refusal says whether the shard may have voted: the lock has ended without a revocation, or the vote is recorded. The resume waits for all shards of its locks, and then reports an unknown outcome.
A commit carries a digest of its call, and the primary confirms only that call.

**Failed attempt.** The first version took a victim's release for a vote in 30 of 1,000 simulated runs, because its revocation was only proposed, or absent. Such a refusal now follows the pending commands, and a victim's release always revokes.

**What remains.** A resume that omits its commit altogether, and then ends before a shard answers, still gets a failure. Only `UNKNOWN` for every failed lock call could avoid that, which would break correct clients.

**Cost.** A hash of each commit that can be resumed, 9 bytes in its entry, and up to 32 KiB for each replica. A correct resume needs a lookup if the digest is gone, or after a vote of its pipelined call. A refused one waits for its slowest shard.

**Tests.** `mismatched_resumes_test.go` in `internal/harness/sim`, whose random runs send such resumes, and `spec/mismatched_resumes.pml`.
