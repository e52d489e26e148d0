# A stale learner forced a quorum without the surviving voter

**Found by** an independent model tester of recent fixes.

**Symptom.** Two voters ran again with empty disks. A learner that had missed commits started with `--unsafe-force-quorum` before the third voter, and served its old copy. Committed rows read as absent.

**Cause.** A learner ends its round of queries once a quorum of voters has reported, and the two empty nodes were that quorum. That shortcut predates [learners that force a quorum](overrides-and-learners.md).

**Fix.** The shortcut does not apply if the flag may force a quorum.

**Cost.** Such a learner waits for every node that is not listed, as a voter does.

**Test.** `TestStaleLearnerAwaitsAnUnlistedVoterBeforeForcingAQuorum`. The Spin model of overrides has no learners, and is unchanged.
