# A recovered node showed `history-conflict`

**Found by** an independent model tester of the overrides. Two nodes returned after a forced quorum, and rightly showed `history-conflict`. When the recovered node
then restarted, it showed that state too. The manual advised emptying such nodes, although this one had the only current copy.

**Cause.** `listConflictingNodes` reported each conflicting peer of a replica without a leader, whichever side's branch excluded the other.

**Fix.** It omits a peer whose log the replica's branches exclude. The recovered replica shows `recovering`, and names that peer as awaited. Both sides still report the conflict
if each excludes the other, or if a survivor disputes a forced quorum, because only the operator can choose then. Only the report changes: the replica waits as before.

**Tests.** `recovered_replica_status_test.go`.

## An undone group served beside a restarted survivor

**Found by** an independent model tester of that fix. Two listed nodes were only suspended. They resumed after the survivor of a forced quorum had restarted, served the undone rows without a time limit, and no node showed a conflict.

**Cause.** Only a group with a leader stopped an undone one, and the survivor could not lead until those nodes answered without a conflict. The fix above had removed the survivor's report, which was the only one.

**Fix.** A replica with entries also stops a peer that one of its committed branches excludes, unless the exclusion is mutual. A replica reports the conflict for as long as the undone peer has a leader.

**Cost.** A node that forced a quorum by mistake now stops the original group even while it cannot lead. Emptying that node ends the stop.

**Test.** `TestResumedUndoneGroupStopsBesideARestartedSurvivor`. The Spin model of overrides has no suspension by a peer, and is unchanged.
