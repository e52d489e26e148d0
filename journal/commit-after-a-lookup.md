# A commit after "not committed"

**Found by** an independent tester of the commit protocol: a lookup answered `LOCK_LOST` while the transaction's first lock call was delayed. The transaction then committed.

**Cause.** The primary replicated a refusal, but only pipelined commits checked it. An interactive transaction was assumed to have locked a row of its primary before any lookup.

**Fix.** Every commit checks the refusals of its primary. That costs one map lookup.

**Tests.** `TestLookupBeforeFirstLockExcludesInteractiveCommit`, and `pipeline.pml` with `INTERACTIVE`.
