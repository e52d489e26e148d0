# A fault hid a cancel, and the work ran again

**Found by** a model's review of the fixes for cancels, and the last case by the first run of `spec/first_calls.pml`.

| Case | Cause | Fix |
|---|---|---|
| The shard that has recorded a cancel is silent until the resume ends. `RunTransaction` retries after `UNAVAILABLE`, and commits. | Nothing linked the retry to the canceled ID. | The Go client keeps the IDs of attempts that a fault has ended, by their age. A retry names them in `previous_txn_ids`. |
| The node of an idle timeout fails before any shard has it. The client gets a retryable error. | Only that node knew. | The Go client measures the idle time itself, and reports a fault after it as `ErrCanceled`. |
| `txn cancel` succeeds for a first call without a reserved ID, or with an expired one. Its reply is lost, and the call begins again. | The client cannot name the ID. | On a stream that uses reserved IDs, such a cancel is not confirmed until the client's second call. |
| A repetition is granted, and its shard fails before the log has that. The next leader confirms the cancel, and the repetition reclaims its lock and commits. | The grant did not wait for the command. | It waits. |

**Limits.** A retry finds the cancel only if it keeps its age, and its first call has a key on the shard of the canceled attempt's first grant. A gRPC client must follow the same rules itself.

**Cost.** A repeated first call, and now the first call of a retry after a fault, waits for one Raft round on each of its shards.

**Tests.** `TestCanceledWorkIsNotRetriedAfterAnUnansweredResume` on real processes, `TestRetryNamesTheAttemptsThatAFaultHasEnded`, `TestFaultAfterTheIdleTimeoutIsACancel`,
`TestCancelIsConfirmedOnlyIfTheClientCanNameTheID`, `TestRepetitionIsGrantedOnlyOnceEveryLeaderKnowsOfIt`, and `spec/first_calls.pml`.
