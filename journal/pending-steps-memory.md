# Pipelined calls that wait had no memory bound

- **Found by** a review of the documented limits.
- **Symptom.** Each call keeps its steps and writes, up to 16 MiB, while it waits. Only `max_open_transactions` limited their number.
- **Fix.** Each event loop counts them by class. Above 256 MiB, a class that has over 1 MiB of them begins no transaction. A steady load on a stalled row thus stops growing, and other classes continue.
- **Remaining.** Transactions that are already open can still add their calls. Refusing one would end a holder, and not reading it would hide its cycle. A fix needs a protocol in which the node drops the values and asks for them again, or a file for them; neither was built.
- **Also remaining.** Partly received requests of streams have no common bound. To wait for credit still leaves 4 MiB per stream in gRPC, and to end streams would abort healthy transactions in a mere overload.
- **Cost.** Such a class gets `OVERLOADED` where it used to wait.
- **Tests.** `TestClassWithExcessPendingStepsBeginsNoTransaction`. `TestPendingStepsOfEarlierHoldersAreBounded` and `TestPartlyReceivedRequestsOfStreamsAreBounded` are expected to fail.
