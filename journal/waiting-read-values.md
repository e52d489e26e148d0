# Waiting calls kept the values that they had read, without a budget

- **Found by** an independent model tester of the server.
- **Symptom.** 2,000 valid `GetMany` calls for three rows of 1 MiB and one locked row took each node in turn to 2 GiB.
- **Cause.** A call cloned each granted value, and nothing counted those bytes while it waited for its next key. The replies of pipelined calls also bypassed the deferral for clients that do not read.
- **Fix.** Each event loop counts them. Above 64 MiB a call discards its values but goes on locking, so the detector sees the same waits. With all its locks it reads again, in a window of 16 MiB, because one release can complete thousands of calls. A pipelined call cannot read prepared rows again, so over the budget it prepares only after its last lock. It also waits for space for its reply before it commits.
- **Rejected.** Delaying the next lock request would hide a cycle. Refusing the call would end a holder.
- **Cost.** While a loop is over its budget, its calls with over 1 KiB of values on several shards read twice.
- **Tests.** `TestWaitingCallsStoreBoundedValues`, `TestPipelinedCallDoesNotCommitWhileItsReplyHasNoSpace`.
