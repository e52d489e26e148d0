# A recovered node showed `history-conflict`

**Found by** an independent model tester of the overrides. Two nodes returned after a forced quorum, and rightly showed `history-conflict`. When the recovered node
then restarted, it showed that state too. The manual advised emptying such nodes, although this one had the only current copy.

**Cause.** `listConflictingNodes` reported each conflicting peer of a replica without a leader, whichever side's branch excluded the other.

**Fix.** It omits a peer whose log the replica's branches exclude. The recovered replica shows `recovering`, and names that peer as awaited. Both sides still report the conflict
if each excludes the other, or if a survivor disputes a forced quorum, because only the operator can choose then. Only the report changes: the replica waits as before.

**Tests.** `recovered_replica_status_test.go`.
