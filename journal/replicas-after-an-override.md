# A replica that an override had left behind rejoined with its old log

**Found by** an independent model tester of the recovery overrides, in the first two forms. The others are twins, found in the code and reproduced in tests.

| Symptom | Cause |
|---|---|
| A voter or learner that was down during `--unsafe-accept-data-loss` kept its old rows, and commits that relied on its acknowledgments were lost | The Raft library acknowledges its commit index without comparing an entry, because Raft never undoes a commit |
| After an empty restart beside a former member, a returning voter brought the old rows back | The empty rows took the position of the newest membership, which the old log also had |
| The same after all rows were lost, when an original disk returned | The empty or rebased rows took a position of the old log |
| Two recoveries from the same copies, or one with `--unsafe-lost-nodes` alone, repeated terms with other entries | The term rose by a fixed amount, and only if a loss was noticed |
| A former member that was down removed the recovered voters | Its undone membership was newer than theirs |

**Fix.** Every override that may undo a commit begins a [branch](recover.md). Replicas compare branches and committed positions before they exchange cookies, and one that has diverged stays stopped.
An acknowledgment carries the term of its entry if that is an earlier one. Rows that no log produced get a position that no log has.

**Rejected on paper.**

| Option | Reason |
|---|---|
| A new history ID | `--unsafe-lost-nodes` cannot know whether it undoes anything, and would then refuse every intact voter that returns. |
| Only a check of the committed position | Two continuations of one copy have equal positions. `BUG_NO_BRANCH_ID` shows it in Spin. |
| Emptying the diverged replica | It may hold the only copy of acknowledged commits. |

**Failed attempt.** The first version lost the acknowledged term in the queue that waits for a sync. `TestAcknowledgmentOfAnUndoneCommitIsNotCounted` found that.

**Cost.** Directory format 6 and peer protocol 6. `--unsafe-lost-nodes` causes one election and one membership entry per shard. A node with a diverged replica must be emptied.

**Tests.** `accepted_loss_test.go` and `TestRowsThatReturnAfterTheirAcceptedLossAreStopped` of replication, `returning_replicas_test.go` of placement on real processes, and `spec/overrides.pml`.
A tester then found [five gaps](gaps-in-branches.md). The cluster simulator has no overrides; the replication package's own simulation runs them.
