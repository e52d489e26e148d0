# A resume wrote under a lock that it had released

**Found by** a developer who read the code after an independent model tester had shown [a resume with another primary](resume-with-another-primary.md).

**Symptom.** A transaction commits without writes, or rolls back. Another one overwrites its row, and the shard's leader fails. A resume with a write then reclaims the lock and commits over the later value. The simulator showed it in every run.

**Cause.** A vote and a rollback replicate nothing, because a correct client repeats only the vote, or never resumes.

**Fix.** Each Raft entry lists the tokens that have ended since the previous one, so the log has every release that a write has followed. A resume of such a token may only repeat its vote.
Tokens are consecutive, so replicas keep ranges, about one for each open transaction. The vote of a pipelined call now waits for its revocation, because a second primary could otherwise commit the transaction again.

**Rejected.** A revocation for each vote would add a record for most transactions. A hash of each value in the resume state would make every reclaim read its rows.

**Cost.** 18 bytes for each entry and about one for each transaction, and a few map operations on each replica; two new commands in data format 5. A pipelined call after an earlier read takes one more Raft round, and holds its rows that much longer unless it is staged.
A staged commit that has released an unwritten row is not resumed after a failover of its primary.

**Tests.** `TestResumeDoesNotWriteUnderAReleasedLock`, `ended_tokens_test.go`, and `spec/mismatched_resumes.pml`.
