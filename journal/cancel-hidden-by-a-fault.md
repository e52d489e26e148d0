# A fault hid a cancel, and the work ran again

**Found by** a model's review of the fixes for cancels, and the last case by the first run of `spec/first_calls.pml`.

| Case | Cause | Fix |
|---|---|---|
| The shard that has recorded a cancel is silent until the resume ends. `RunTransaction` retries after `UNAVAILABLE`, and commits. | Nothing linked the retry to the canceled ID. | The Go client keeps the IDs of attempts that a fault has ended, by their age. A retry names them in `previous_txn_ids`. |
| The same after `ErrOutcomeUnknown`, and a lookup's "not committed". An independent model tester of that fix found it. | The client did not keep that ID. | It does. |
| The node of an idle timeout fails before any shard has it. The client gets a retryable error. | Only that node knew. | The Go client measures the idle time itself, and reports a fault after it as `ErrCanceled`. |
| `txn cancel` succeeds for a first call without a reserved ID, or with an expired one. Its reply is lost, and the call begins again. | The client cannot name the ID. | On a stream that uses reserved IDs, such a cancel is not confirmed until the client's second call. |
| A repetition is granted, and its shard fails before the log has that. The next leader confirms the cancel, and the repetition reclaims its lock and commits. | The grant did not wait for the command. | It waits. |
| The retry's first call has no row on the shard that has recorded the cancel. It commits. | Only the shards that a retry locked saw its IDs, and a grant elsewhere made the client drop them. | A cancel check, below. |
| Two transactions of a client have one age. A model's review of the client found it. | The second failure overwrote the first one's IDs, and any transaction with that age took them. | Entries are merged. `RunTransaction` passes the IDs directly to its next attempt, and an `AsyncTxn` keeps its own copy, so neither depends on an eviction. |
| A retry is rolled back before its first call, or its context ends, and the application retries again. | That retry had taken the IDs, and dropped them. | It returns them. |
| The same after `AsyncTxn.Cancel`. An independent model tester of that fix found it. | Its `ErrCanceled` counted as the report of an operator's cancel. | It counts like the end of a context. |
| The attempt's own context ends during the fault, or `AsyncTxn.Cancel` ends it. The same tester found it. | Only a fault's error recorded the attempt's ID. | The caller's cancel does too, unless the idle timeout has passed, which a shard records like an operator's cancel. |
| An operator's cancel races with the caller's own, and the node's reply arrives. The retry has no row on the recording shard, and commits. A reading of the previous fix predicted it. | Any reply counted as proof that no cancel was hidden, but the caller saw only its own. | After the caller's cancel, a grant, `CANCELED` or `INVALID_ARGUMENT` proves nothing, so the retry runs the cancel check. |
| The caller rolls back after the cancel, an `AsyncTxn` call has an invalid argument, or the body of `RunTransaction` panics. The retry commits, without any fault. A reading of the previous fix predicted the rollback, and a test of 25 ways to end an attempt on real processes failed in 8. | These ends discard the node's outcome or never ask for it. A panic also skipped the code that keeps the IDs. | `mayHideCancel` lists them. A rollback counts unless its reply is `ROLLED_BACK`, and a panic only if its validation is canceled, so ordinary retries name nothing. |

**The cancel check.** The client keeps the shards of an attempt's first call, one of which records a cancel. Before a retry whose first call omits some of them, a transaction of its own
locks one key on each in shared mode, with the same `previous_txn_ids`. That is the repetition of `spec/first_calls.pml`, so it needs no change of a node or a protocol.
An attempt needs no check if it never moved and its coordinator reported the fault, because that coordinator would have reported a cancel. So a retry can still avoid a shard that is down, unless its node has failed too.
Adding those keys to the retry itself was rejected: it would change the retry's first grant, and make its commit span more shards.

**The check and a lock limit.** An independent model tester of the check found that, with round trips of 150 ms, every no-wait retry failed as `UNAVAILABLE`. The call's watchdog had no stream during the check, and took 275 ms of it for silence.
The check now shares that watchdog, so its node gets the pings and enforces the remaining limit (`TestRespondingNodeEnforcesTheLockLimitOfACancelCheck`).

**Limits.** A retry finds the cancel only if it keeps its age. With `Begin`, another transaction of that age can take the IDs, since nothing tells it from the retry.
A gRPC client must follow the same rules itself.

**The idle timeout.** A shard recorded it, and a rollback, like an operator's cancel. So the client could not name an attempt that its caller had ended after the idle timeout without a reply: the shard would have refused
every such retry. That retry missed an operator's earlier cancel, and committed. A first fix read the detail of the node's reply, which helped only if a reply came. Since cluster version 8 those two causes have their own command, `RefuseResumes`,
which refuses claims but no retry, and the client names every attempt that may hide a cancel (`TestRetryAfterTheIdleTimeoutFindsOnlyAnOperatorsCancel`).

**No fix exists** without an age: such a retry sends the same bytes as new work, which must not be refused. `TestRetryWithoutAnAgeNamesItsFailedAttempt` is the expected failure.

**Cost.** A transaction that begins again, or is a retry after a fault or its caller's cancel, waits for one Raft round on each of its shards. A cancel check adds a round trip with such a round,
counts as a canceled transaction, and fails the retry as `UNAVAILABLE` while its shard is down. The client hashes every key of a first call.
A retry with the age of an attempt that its context has ended thus needs the shards of that attempt's first call, even the one that caused the timeout.
Marking an operator's cancel in the reply would avoid that, but was not tried: it changes the protocol, and earlier nodes send no mark.

**Tests.** `TestEveryEndOfAnAttemptReportsACancelOrRefusesTheRetry`, `TestCanceledAttemptEndsAsNeitherVictimNorLockTimeout`, `TestCanceledWorkIsNotRetriedAfterAnUnansweredResume`, `TestCanceledWorkIsNotRetriedAfterTheCallersOwnCancel` and `TestCanceledWorkIsNotRetriedOnAnotherShard` on real processes, client/cancel_check_test.go, client/hidden_cancel_test.go, client/rollback_test.go, client/failed_attempts_test.go with `TestRetryNamesTheAttemptsThatAFaultHasEnded`, `TestRetryNamesAnAttemptWithAnUnknownOutcome`, `TestRetryNamesAFailedAttemptAfterAnAsyncCancel`, `TestRetryNamesAnAttemptThatTheCallerHasCanceled`, `TestRetryNamesItsPreviousIDsOnEveryShard`, `TestFaultAfterTheIdleTimeoutIsACancel`,
`TestCancelIsConfirmedOnlyIfTheClientCanNameTheID`, `TestRepetitionIsGrantedOnlyOnceEveryLeaderKnowsOfIt`, and `spec/first_calls.pml`.
