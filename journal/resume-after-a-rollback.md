# A resume committed after its transaction had been rolled back

**Found by** a model's review of the resume protocol. The simulator showed it in every run with delayed releases.

**Symptom.** A gRPC client gets `ROLLED_BACK`, resumes the transaction with a commit, and gets `COMMITTED`.

**Cause.** The reply did not wait for the releases, and a read-only shard took a release for a vote.

**Fix.** The shard of the first grant records the rollback as a cancel, and the reply waits for that. If the shard is silent, the reply is `UNKNOWN`, with `ROLLED_BACK` as its presumed outcome.

**What remains.** Other failures, such as a lock timeout, are still reported before their revocation, so a client that resumes after one can commit. That commit is whole, and holds all its locks.
`TestResumeDoesNotCommitAfterAReportedConflict` is an expected failure.

**No fix exists** under the API's other promises. A node must report such a failure by the call's limit even if it reaches no shard, and may die next. The shards then have the same state
as if it had died before the call, and a resume must succeed in that case. Only the client can tell the two apart. The alternative is `UNKNOWN` for every limit that meets a silent shard, which breaks clients that follow the rules.

**Cost.** A Raft round, and 30 bytes of disk for a day or two, for each `ROLLBACK` of a resumable transaction with locks. The locks end as early as before. `RunTransaction` sends no `ROLLBACK`.

**Tests.** `TestResumeDoesNotCommitAfterAReportedRollback`, `TestRollbackAnswersEachCallOnceAfterItsRevocation`, and `spec/mismatched_resumes.pml`.
