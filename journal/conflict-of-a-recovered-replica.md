# A recovered node shows `history-conflict`

**Found by** an independent model tester of the overrides. Two nodes returned after a forced quorum, and rightly showed `history-conflict`. When the recovered node
then restarted, it showed that state too. The manual advised emptying such nodes, although this one had the only current copy.

**Cause.** `listConflictingNodes` reports each conflicting peer of a replica without a leader, whichever side's branch excludes the other.

**Not fixed,** and no fix was tried. The manual now names the nodes to empty. The status could show the recovered replica as `recovering` instead.

**Test.** `TestRecoveredReplicasReportNoConflictAfterARestart` is the expected failure.
