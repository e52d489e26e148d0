# Pipelined calls that wait had no memory bound

- **Found by** a review of the documented limits.
- **Symptom.** Each call keeps its steps and writes, up to 16 MiB, while it waits. Only `max_open_transactions` limited their number.
- **Fix.** Each event loop counts them by class. Above 256 MiB, a class that has over 1 MiB of them begins no transaction. A steady load on a stalled row thus stops growing, and other classes continue.
- **Second fix.** Transactions that were already open could still add their calls. Refusing one would end a holder, and not reading it would hide its cycle. Such a call now writes its steps to a file, keeps its keys, and takes all its locks. It then loads the steps in the window that repeated reads use, and requests its rows again. Until the file is written, it counts as a commit of its stream, which bounds the writes in progress.
- **Rejected.** Dropping the values and asking the client for them again would not bound clients that do not know that protocol.
- **Result.** 1,500 open transactions sent 1 MiB each for one held row to a real node. It was killed at 1,280 MiB before; now it peaks at 545 MiB, and all commit. One run each.
- **Remaining.** The keys were [bounded later](waiting-keys-memory.md). The files may take half of the free disk space; beyond that, or after a disk error, the call ends as `UNAVAILABLE`. `TestHolderWaitsAlthoughItsCallExceedsHalfOfTheFreeDisk` is expected to fail.
- **Cost.** Such a class gets `OVERLOADED` where it used to wait. A call in a file costs a write and a read, requests its locks twice, and does not prepare ahead.
- **Tests.** `TestClassWithExcessPendingStepsBeginsNoTransaction`, `TestPendingStepsOfEarlierHoldersAreBounded`, `TestSpilledCallsLoadTheirStepsInAWindowAndCommit`, `TestWaitingPipelinedCallsBeyondTheMemoryBudgetCommit`.
