# Overrides ignored a learner's newer copy

**Found by** an independent model tester of the recovery overrides.

**Symptom.** Two voters were lost during a move. The third had lagged, and forced a quorum from its own log, although the learner had all commits.

**Cause.** The survey omitted learners, because an ordinary recovery must not wait for a log that no voter can reach.

**Fix.** A learner whose log is better than every voter's forces the quorum, and the voters wait for it. The twin is `--unsafe-accept-data-loss`: there the learner does so only if the voters
have provably lost commits and have no leader, because they could otherwise elect one meanwhile. A learner's committed position also counts as a watermark.

**Cost.** The learner's node needs the flag too. Until then the shard shows `data-lost`.

**Tests.** `TestForcedQuorumKeepsTheCommitsOfALearner`, `TestAcceptedLossKeepsTheCommitsOfALearner`. On real processes a learner is promoted within a heartbeat of catching up, so no test there holds that state.
