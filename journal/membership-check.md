# A second check of demotions, five replicas and file copies

**Problem.** Their authors had written all their tests. A model that had written none of them listed the promises of the manual, and tried to lose a commit through each.

| Promise | Faults on real processes |
|---|---|
| Beside a demoted voter, a restart with any disk needs no operator | A restart while the demotion is pending; pauses around its delay; the voter's return with an old or empty disk; a rollback to the disk of a clean stop; the death of all nodes |
| A former voter decides no election | It wakes beside a rolled-back voter while the third is paused. |
| Five replicas serve without any two machines or a zone, and survive two bad disks | Those; restarts of the witnesses of a paused voter; 5 to 3 and back, a drain and `replace-node`, each beside two faults |
| A plan of `recover` that announces no loss has none | Beside a learner; interrupted, with a survivor's restart |
| The move of a lagging node's replica costs no commit | Old disks of the source and a bystander, an empty one of the target, and the death of all nodes |
| A copy passes on no damage, and survives its sender | Flipped, truncated and deleted files of the sender; kills and pauses of either side; a full disk; data of the seventh release |
| A backup omits no row | Three node deaths; damage on four replicas of five |

Each transfer wrote two accounts and a row of its own. After each fault, every acknowledged transfer had to exist, no failed one, and each balance had to be the sum of those that exist. `verify` ran afterwards.
No run lost a commit or gave a wrong row. Three runs of `chaos --overlap` added one-way and partial partitions, and copies on capped disks: 78 faults and 94 demotions passed `verify`.

## Bugs

| Bug | Fix | Rejected |
|---|---|---|
| Four voters forgot in a restart of all that they had been five. A crash beside a dead one then stopped 6 of 12 shards. | The leader commits the membership again (`REPEATED_MEMBERSHIP` in the model). | Storing the flag needs another format, and a copy would have to carry it. |
| A copy that did not fit filled its receiver's disk. The abort waited for the blocked write, so the files stayed. | The import ends at a reserve of free space, and the receiver backs off. | The size in the offer is an estimate, and unknown for the first seconds. |
| A promoted learner with the only log never campaigned if it still named its leader. | It uses the committed membership once that leader is silent. | |
| Found by another check: a node that had missed its removal deleted the last copy on the word of another former member. | It stops, passes the membership on, and deletes its data only for a log that has committed that. | Ignoring the word lets old disks serve. A seal would outlast a later addition of the node, and pass nothing on. |

**[Fixed later](starved-machines.md#a-link-of-1-mbits) in the simulator, but not with real TCP.** At 1 Mbit/s with one queue for all lanes, 11 of 40 seeds end a transaction as `LOCK_LOST`. The leader hears no heartbeat response for 700 ms, and steps down before its lock table has moved.
That is a partition to all who observe it. A longer timeout would delay every failover.

## Random faults that find a missing relay

The earlier random tests did not find `no-relay`, for two reasons. Their faults came at random times, and their oracle needed the loss itself, which takes further faults.
`TestRandomFaultsAtTransitions` injects a fault at the event that changes a membership, a role or a recovery, and fails once a quorum *would* elect a log without a commit. It found that bug in 6 of 20 seeds with five voters.

## Changed tests

| Test | Result |
|---|---|
| `TestCrashBesideADeadReplicaLeavesTheShardServing` | Stricter. Its old case remains as an expected failure. |
| `TestRebuildWaitsUntilItIsPossible`, `TestStoppedReplicaReleasesALogThatEndsBeforeItsCheckpoint` | As strict: an exact count, and the same case without demotions |
| `TestHolderThatMayHaveBeenRemovedReturnsNoToken` | It fails without its rule. But no test failed without three others: for a holder that may be skipped, against a former voter, and for taking over relays from a report. Each now has one. |
| `checkAdmissions` | It exempted a group of four or more whatever its witnesses' state, and refused a legal skip of a pending voter. It now counts the recovered witnesses of each quorum. It also forgot the source of a recovery, whose next restart with a token it then refused. |
| `TestSnapshotFillsTheLinkWithoutALongQueue` | The short links have their bound of 50 ms again. The link of 20 ms, which the replaced test lacked, reaches 74% and 72 ms; its limits are now 70% and 80 ms. |
| `TestRetainedLogEndsWithAnInterruptedCopy` | Its assertion is a plain one in `TestRandomRetainedLogFaults`. |

## A last check of two failures, half-broken networks and upgrades

A model that had written none of these features repeated each requirement on real processes. The commit is 677d49f0, unless a row says *earlier*:
that build lacked the last two steps of [blocked links](blocked-links.md), the rule that an obsolete copy waits for rows, and the direct queries of `status`. Each run is one run.

| Requirement | Evidence | Holds |
|---|---|---|
| A wrong MTU fails over within 2 s | `chaos`, before a rebase: 1.36-1.92 s with three and four nodes. Twenty nodes are [below](#twenty-nodes). | Not then for a fault that returned after 1 s, or with an extended lease; [both are fixed](blocked-links.md#a-fault-that-returns) |
| So does a frozen `rows/`, or one that blocks syncs | 1.60 s; 1.24-1.56 s, earlier | Yes |
| No call hangs | Every load of those runs ended, and `verify` passed. | Yes |
| `recover` prints its plan, can be repeated, leaves other shards serving, and survives returning nodes | The process tests of `placement`; two recoveries under load, below | Yes, after [two fixes](recover.md#costs-and-limits) |
| It removes the old voter, mixed histories and the empty shard of a restore; old flags name it | The same tests, and those of `node` | Yes |
| A crash beside a node that is dead for 15 s | `chaos --faults restart-beside-dead`, three times, before a rebase; `TestCrashBesideADemotedNodeNeedsNoOperator` | Yes |
| Five replicas: two machines, a zone, a restart beside a dead node, 3 to 5 and back | `chaos` with six nodes in three zones, before a rebase; the process tests; the [cost](five-replicas.md) | Yes |
| Rolling upgrades and `timers` | Below, and the process tests | Yes |
| `status` names a version mismatch | Not above 16 nodes, and the wrong nodes after a rollback | [Now](cluster-version.md) |
| Load balancers, name servers, redials, `timers.session`, intermediate authorities, another shard count | All seven network reproductions exit with 0, and the tests of `dial`, `pki` and `explain` pass. | Yes |
| The cancel before an idle timeout, and the metadata mirror | Both have plain tests. Only the mirror's was run. | By reading |
| An independent attempt to lose a commit | The one above, and this one | Yes |

### Upgrades

Each cluster used TLS, and had two consumers of the change feed that restart from their cursors. It went to the build `nextversion`, and was finalized. `verify` passed each time, with nothing unverified.

| Cluster and load | Beside the upgrade | Attempts |
|---|---|---|
| Four nodes on six cores; 1,500 `ledger` clients in a closed loop, at 12,000-21,000 a second; earlier | One node back and forth | All 1,198,625 committed |
| The same on shared cores; earlier | Four kills, one of them at `finalize-upgrade`, and three pauses | All 723,596 committed |
| Four to six nodes; `gollard` at 1,500 | Two `add-node` with the old binary, one of them racing the finalization; rebalances; two `recover` after two kills each, the first with mixed binaries, the second beside a finalization; `remove-node` | 733 `LOCK_LOST` and 543 `UNAVAILABLE`; every transaction committed in the end |
| Twenty nodes; `gollard` at 1,500; earlier | Three kills, a pause, one node back and forth, and the old binary on an empty disk | Only commits and deadlocks |

### Twenty nodes

`chaos` polls the nodes in turn through one proxy, which adds up to 1.3 s to its failover times here. The times of the lock tables' records are exact.
By those, 16 of 18 black holes took 1.34 to 1.57 s. The others took 1.85 and 2.04 s, and began about 1 s after the previous heal: that fault's repeated padding had used up the rate limit.
A test with simulated sockets confirmed it, and repeated padding now has a limit of its own. All 18 faults then took 1.31 to 1.63 s on the same four cores (197831c5). On shared cores at a load average of 110, 14 took 1.41 to 2.63 s.

### Lost data and wrong answers

| Known issue | Why it remains |
|---|---|
| A rolled-back disk beside another bad one; a hidden pause, drift or false sync | The assumptions *Disks*, *Clock rate* and *Syncs* |
| Lost nodes that return with a quorum | `recover` assumes that they are stopped; [attempts](recover.md#the-remaining-rows-of-lost-data-and-wrong-answers) |
| `recover` with an old node list | [An attempt, and the proof](overrides-on-former-members.md) |
| The process of a replaced machine | [Four fixes, and what they leave](duplicate-node-id.md). No assumption excludes it, although an earlier entry said so. |
| A hidden cancel; a resume after a failure | [Attempts](cancel-hidden-by-a-fault.md); [attempts](resume-after-a-rollback.md) |
| A marker value of the first releases | [Two attempts](marker-values-after-upgrade.md) |
| A lookup in another history | [A fix, and why none is complete](foreign-history-lookups.md) |

**Also seen.** With real TCP at 1 Mbit/s, a drop-tail queue and eight times that traffic, the slow node's leaders stepped down before they had moved, in 3 of 3 runs before and after these changes.
Up to 251 attempts ended as `UNAVAILABLE`, and 2 as `LOCK_LOST`. No link was blocked, and the simulator's case of that rate passes. The cause was not examined.
