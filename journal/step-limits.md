# Pipelined calls within the limits ended as INVALID_ARGUMENT

- **Found by** an independent model tester of the clients.
- **Symptoms.** Overwriting or deleting 50 rows of 100 KB exceeded the limit on returned values, although the call returned none. Steps on 5,001 held rows counted as 10,002 locks. Steps that wrote 5 MiB ended their transaction, where the Go client promises a `*LimitError`.
- **Causes.** Shards returned the value of every locked row. The coordinator counted every row of the steps as a new lock. The client checked the steps without their transaction.
- **Fix.** A lock request marks the keys that need no value; the shard still records their dependency on a provisional writer. The coordinator finds held rows in the grant log, and neither counts nor logs them again. `Txn.CommitSteps` checks the totals.
- **Cost.** One byte per lock request. With four, the timing of `TestSlowLeaderMovesBesideADeadReplica` shifted, and one of the late cycles that span its move ended 3.0 to 3.25 s after the fault instead of before. That is not fixed here: such cycles take 1.7 to 2.7 s in each of eight seeds, with and without this change. A pipelined call of a holder scans its grant log once. With over 1 MiB of keys that log is incomplete, and the node assumes that its omitted grants match.
- **Test.** `TestStepsMeetOnlyTheDocumentedLimits`.
