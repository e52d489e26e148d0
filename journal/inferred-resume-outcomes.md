# A resume inferred a wrong outcome

**Found by** an independent model tester of recorded histories, with a gRPC client whose resume differs from its committed call.

| Trigger | Answer |
|---|---|
| The shard has an intent floor | `LOCK_LOST` |
| A revocation is applied just after the prepare's commit | `LOCK_LOST` |
| The resumed commit has no writes | `COMMITTED`, which reads as "nothing was written" |
| An operator cancels the resume (found by reading) | `CANCELED`, to the operator and to later resumes |

**Cause.** A shard keeps no record of most votes. It took a revocation to mean that there was none, and an end without one to mean a read-only vote.

**Fix.** No definite answer rests on that inference any more. Every resume that fails gets `UNKNOWN`, unless a shard has recorded a cancel. So does a resumed commit without writes.
The inferred result is the presumed outcome, which is true for a client that has repeated its call. An operator's cancel of a resume in progress is not confirmed.

**Rejected.** Repairing each source of revocations: there are five, and three floors.

**Cost.** Go clients from before `presumed_outcome`, and gRPC clients that ignore it, get `UNKNOWN` for each failed resume, also of a lock call. No node can tell them from a client that has omitted its commit.

**Tests.** `TestRefusedResumeHasOnlyAPresumedOutcome`, `TestResumedCommitWithoutWritesHasOnlyAPresumedOutcome`, `TestCancelOfAResumeIsNotRecorded`.
