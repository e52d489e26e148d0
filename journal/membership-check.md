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

**[Fixed later](starved-machines.md#a-link-of-1-mbits).** At 1 Mbit/s with one queue for all lanes, 11 of 40 seeds end a transaction as `LOCK_LOST`. The leader hears no heartbeat response for 700 ms, and steps down before its lock table has moved.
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
