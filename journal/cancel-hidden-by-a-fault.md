# A fault hid a cancel, and the work ran again

**Found by** a model's review of the fixes for cancels, and the last case by the first run of `spec/first_calls.pml`.

| Case | Cause | Fix |
|---|---|---|
| The shard that has recorded a cancel is silent until the resume ends. `RunTransaction` retries after `UNAVAILABLE`, and commits. | Nothing linked the retry to the canceled ID. | The Go client keeps the IDs of attempts that a fault has ended, by their age. A retry names them in `previous_txn_ids`. |
| The same after `ErrOutcomeUnknown`, and a lookup's "not committed". An independent model tester of that fix found it. | The client did not keep that ID. | It does. |
| The node of an idle timeout fails before any shard has it. The client gets a retryable error. | Only that node knew. | The Go client measures the idle time itself, and reports a fault after it as `ErrCanceled`. |
| `txn cancel` succeeds for a first call without a reserved ID, or with an expired one. Its reply is lost, and the call begins again. | The client cannot name the ID. | On a stream that uses reserved IDs, such a cancel is not confirmed until the client's second call. |
| A repetition is granted, and its shard fails before the log has that. The next leader confirms the cancel, and the repetition reclaims its lock and commits. | The grant did not wait for the command. | It waits. |

**Limits.** A retry finds the cancel only if it keeps its age, and locks a row on the shard of the canceled attempt's first grant before it moves. At first only its first call counted. A gRPC client must follow the same rules itself.

**No fix exists** without an age: such a retry sends the same bytes as new work, which must not be refused. `TestRetryWithoutAnAgeNamesItsFailedAttempt` is the expected failure.
A retry with other rows could ask that shard anyway. That is not built, because the shard has usually just failed, and would then hold up every retry that does not need it.

**Cost.** A transaction that begins again, or is a retry after a fault, waits for one Raft round on each of its shards.

**Tests.** `TestCanceledWorkIsNotRetriedAfterAnUnansweredResume` on real processes, `TestRetryNamesTheAttemptsThatAFaultHasEnded`, `TestRetryNamesAnAttemptWithAnUnknownOutcome`, `TestRetryNamesItsPreviousIDsOnEveryShard`, `TestFaultAfterTheIdleTimeoutIsACancel`,
`TestCancelIsConfirmedOnlyIfTheClientCanNameTheID`, `TestRepetitionIsGrantedOnlyOnceEveryLeaderKnowsOfIt`, and `spec/first_calls.pml`.
