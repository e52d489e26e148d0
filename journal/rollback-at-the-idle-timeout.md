# A retry was canceled without an operator

- **Found by** an independent model tester of the fix for [rollbacks that hid a cancel](cancel-hidden-by-a-fault.md), of which this was a regression.
- **Symptom.** After a rollback within one round trip before `IdleTimeout`, the retry with that age ended as `CANCELED`, in 5 of 5 runs.
- **Cause.** The node's idle period is one round trip longer than the client's. The client saw no timeout, so it named the attempt, which a shard had recorded like a cancel.
- **Fix.** The client takes the reply's detail as the answer to which came first. Without a reply it still names the attempt, which can refuse the retry but repeats no canceled work.
- **Test.** `TestRetryDoesNotNameARollbackThatArrivedAfterTheIdleTimeout`.
