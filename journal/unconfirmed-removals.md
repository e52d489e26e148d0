# An undone membership of an earlier release deleted the recovered replicas

**Found by** an independent model tester of the [branches](gaps-in-branches.md), and listed as a known issue since.

**Symptom.** A shard had moved, and an override of an earlier release continued it on its former nodes. A node that had been down returned, and still knew of the move. All recovered replicas were deleted.

**Cause.** That override left no branch, and a replica obeyed any newer membership from any node. The two cases cannot be told apart: the same message tells a replica that was down of its true removal.

**Fix.** They need not be told apart to keep the data. A replica with entries is destroyed only if the membership is in its log, is of a branch, or comes from a group that has a leader and has committed it.
Otherwise it stops, passes the membership on, and asks the new members. An operator who lists all of those as lost and accepts a loss continues from it, in a branch that supersedes the membership on all nodes.

| Rejected on paper | Reason |
|---|---|
| Ignoring the membership, or serving on while the replica has a leader | Former members with old disks would serve old rows. |
| Closing the replica, and keeping its files | Its entries would pin the shared log. |
| Emptying the returned node as the way out | The membership spreads to every node without a replica. |

**Failed attempts.** The first version trusted any sender with a branch, and then any with a leader. If the undone members started empty, the replicas were still deleted in the moment before
their branch had a base. A membership that predates its group's branch now confirms nothing.

**Limit.** An undone voter that returns with its replica can elect a leader, if its membership has no majority of empty voters. That group is then indistinguishable from a true successor.
`TestVoterThatAnEarlierReleaseHasUndoneDoesNotLead` is the expected failure. A restart forgets an unconfirmed removal, until a peer repeats it.

**Cost.** The shard stops until the operator acts. A replica that has missed its true removal stays on disk until its group has a leader, and shows `history-conflict` if an override undoes its commits first.

**Tests.** `unconfirmed_removal_test.go`. On six real processes, with copies of the directories in place of the earlier release's override, all 36 replicas were deleted without the fix.
With it they stayed, and the procedure returned the last commit in 6 of 7 runs. In the other, the nodes were killed directly after the move, and the returned voter led two shards, which matches the limit above.
Five of the good runs waited 2 s before that kill. The Spin model of overrides has no memberships, and is unchanged.
