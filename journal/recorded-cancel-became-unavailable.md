# A recorded cancel became UNAVAILABLE

**Found by** an independent model tester of the fixes for cancels.

**Symptom.** An operator or the idle timeout ends a transaction. Its node is killed during its next lock call, and also led that call's shard. The Go client gets `UNAVAILABLE`, runs the work again, and commits.

**Cause.** The resume found the cancel. It then asked the call's shard to confirm the end of the wait, and reported that shard's silence instead.

**Fix.** The lookup still ends the wait, but its result no longer replaces a recorded cancel.

**Open.** A call whose limit expires before the shard of the first grant has answered gets `UNAVAILABLE`. No node can know of the cancel by then.

**Test.** `TestRecordedCancelOutlastsASilentShardOfTheResumedCall`.
