# A rebase applied uncommitted entries, or never began

**Found by** an independent model tester of the recovery overrides, the first form as a lead from the code.

| Symptom | Cause | Fix |
|---|---|---|
| The only replica with rows applied the end of its log, which a later leader had replaced. A transaction that was reported as aborted could appear | It applied its whole log, because its stored commit index lags by up to a checkpoint interval | Replicas store where their last 32 terms ended. The leader sends those positions, and the replica applies exactly the entries that they prove committed |
| `--unsafe-accept-data-loss` did nothing if the leader had no rows and both followers lagged | The rebase waited for a commit of the leader's term, which needs a follower | The replica continues as the only voter, in a [branch](replicas-after-an-override.md) beyond every log, and so needs no commit |

**Rejected on paper.** Applying only through the stored commit index would undo up to 38 s of commits that the copy holds. Rebasing to the leader's applied position without a commit would apply later entries to rows that lack earlier ones.

**Cost.** About 4 bytes per stored term in each state record of the Raft log.

**Tests.** `TestRebaseAppliesExactlyTheCommittedEntries`, `TestAcceptedLossContinuesALeaderWithoutRowsOrQuorum`.
