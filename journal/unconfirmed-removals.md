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

**That was not enough.** An undone voter that returned with its replica elected a leader with an empty voter, if the third voter was a recovered one, which reported no loss.
The logs show no fork: the undone one is longer, has the later terms, and has dropped the entries that differ. The memberships do. A majority of a membership stores its successor,
so a later one cannot exist if none of its voters has a successor. The recovered voter now asks the others for that, and then withholds its report (`undone_membership.go`).
That equals the loss of messages, so it can only delay a group. All voters must agree, because one rolled-back disk beside a lagging voter would otherwise stop a healthy shard.

**Limit.** The undone voter can still lead in these cases. A restart forgets an unconfirmed removal, until a peer repeats it.

| Case | Reason |
|---|---|
| A recovered voter is silent | No fix exists. The others hold what they would after a true move, with one voter behind and one emptied, which must serve. `TestUndoneVoterDoesNotLeadWhileARecoveredVoterIsDown` is the expected failure, and `TestVoterThatMissedAMoveReportsToAnEmptiedOne` its counterpart |
| Two undone voters return | They may need no recovered voter. Their leader looks like the true successor of former members with old disks, which it must remove (`TestRemovedReplicasStayStoppedUntilTheirGroupHasALeader`) |
| Two recovered voters are in the undone membership | Not attempted: every ordinary move of one replica would pass through the check |

**Cost.** The shard stops until the operator acts. A replica that has missed its true removal stays on disk until its group has a leader, and shows `history-conflict` if an override undoes its commits first.
A voter that has missed the replacement of all other voters waits five heartbeats, if no leader tells it. If those all run on old disks, the shard can stop until one is emptied.

**Tests.** `unconfirmed_removal_test.go`. On six real processes, with copies of the directories in place of the earlier release's override, all 36 replicas were deleted without the fix.
With it they stayed, and the procedure returned the last commit in 6 of 7 runs. In the other, the nodes were killed directly after the move, and the returned voter led two shards, which matches the limit above.
Five of the good runs waited 2 s before that kill. `TestVoterThatAnEarlierReleaseHasUndoneDoesNotLead` fails without the second fix, which has not run on real processes. The Spin model of overrides has no memberships, and is unchanged.

## The procedure did not continue a single kept replica

**Found by** an independent model tester of that fix. After the procedure the shard had no leader, and the emptied nodes showed `data-lost`. Accepting that loss started the shard empty and deleted the kept copy in 5 of 8 runs.

**Cause.** The kept replica dismissed the membership, but was one of three voters. Its branch stayed unused, so the other voters kept following the dismissed membership and never joined.

**Fix.** If the voters with entries are no quorum when a membership is dismissed, the best log forces one. Requiring `--unsafe-force-quorum` was rejected, because that flag also acts on all other shards of the listed nodes. Former voters without a replica, which never revoke, no longer keep the survey in its first round.

**Cost.** As after any forced quorum, the listed nodes leave the shard's desired list.

**Test.** `TestSingleKeptReplicaContinuesAfterAnAcceptedLoss`.

`status` also advised `--unsafe-lost-nodes` for such a replica, which alone leaves it stopped. It now names the procedure; see `TestStatusAdvisesTheProcedureForAnUnconfirmedRemoval`.
