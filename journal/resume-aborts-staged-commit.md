# A resume with another call aborted a staged commit

**Found by** a developer who read the code after an independent model tester had shown [a resume with another primary](resume-with-another-primary.md).

**Symptom.** A resume with reordered writes claimed another shard first, so the staged commit lost its vote there. Its readers, of other clients, got `LOCK_LOST` without a fault.

**Fix.** Only the first coordinator stages a commit. A resume first tells it to stage nothing, and is refused if a call with another digest is already staged.

**Failed attempt.** The same check on the shards of the resume state missed the primary of a pipelined call, in 8 of 1,000 simulated runs.

**A second resume** with another call could still abort the commit once a correct one had taken it over: 1 of 1,000 runs. The first coordinator now keeps the digest after that,
and its reply marks the new owner's commit as staged, because a further resume on that coordinator replaces it before any check.

**A commit that only its primary has staged,** because it waits for a predecessor, was not protected either: 1 of 300 runs. The primary now compares the digests too.

**Cost.** One round trip for each resume, or 25 ms if the first coordinator has failed and none of the transaction's shards has. A coordinator that answers later than that is not protected.

**Tests.** `TestMismatchedResumeDoesNotAbortAStagedCommit`, `TestSecondResumeDoesNotAbortAStagedCommit`, `TestMismatchedResumeDoesNotAbortACommitThatItsPrimaryHasStaged`. `TestRandomMismatchedResumesAreSafe` now also checks P9.
