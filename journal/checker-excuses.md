# The checkers excused more than the promises do

**Found by** a model's review of the documents and the history. None of these hid a failure in 5,500 simulated runs that `verify` and the oracle both checked afterwards.

| Excuse | Now | Test |
|---|---|---|
| A replica counted as down for 5 s after its fault, so a fault of a second one excused their shard's cycles until it ended. | Only overlapping faults count for a cycle. | `TestOnlyUnreachableMembersExcuseACycle` |
| A slow node excused cycles of over 6 members for 3 s. | It excuses nothing. | The same |
| A cycle without a victim of its own had 2.1 s, for the clock tolerance. | From 2 s on it is unverified. | `TestExcusedCyclesAreCounted` |
| `LOCK_LOST` passed after any operator's cancel and a resume, or a crash that might have lost a resume's record. | The cancel must have failed, and a record or the history must show the resume. | `TestOperatorCancels` |
| The oracle let any fault excuse any late cycle, lost lock or no-wait conflict. | The fault must hit a coordinator or a shard of the transaction. | `TestOracleAcceptsOnlyFaultsOfTheTransaction` |

The third row is the likely reason why `verify` once passed a run in which the oracle found a cycle of 2 s ([simulated-scale.md](simulated-scale.md)): such a
cycle is in no lifetime that the run printed. That run was not repeated, so this is an inference.

The first form of the oracle's rule had one false alarm in 1,500 runs. A crashed leader writes no `table_close`, so its shard seemed to have a leader.

## Excuses for open bugs

The oracle accepted a snapshot that continuous resumes kept from opening, and a no-wait conflict with a holder whose resume had failed. Both are violations again, and `simulate` exits with 1.
The finding is marked as a known issue, so that `go test` shows a random run with nothing else as an expected failure (`TestKnownIssueFailsARunAndHidesNoOtherFinding`).
Of 4,000 runs, one met the first, two the second, and one the [lookup after a restore](changed-tests.md). There was no other finding.

## False alarms

- **P9 for a resume on a partitioned node.** An attempt had a field for that node, but the history's encoding dropped it, also in the simulator (`TestFailedResumeNeedsFaultOfItsNode`). `bench` did not set it either (`TestHistoryNamesTheNodeOfAResume`).
- **P9 for a no-wait call behind a fence.** The shard now answers `LOCK_NOT_AVAILABLE`, so no excuse was added (`TestNoWaitCallBehindABlockedFenceIsAConflict`).
- **P6 under drift.** The simulator had declared drifting clocks aligned. Without that claim, `verify` reports no violation (`TestClockDriftIsNoViolationOfLeadership`).
