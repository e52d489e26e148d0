# A lookup had no answer after 32 starts of its node

**Found by** an independent model tester of recorded histories. After a crash loop, `GetOutcome` stayed `UNKNOWN` 21 s after the transaction's begin.

**Cause.** A node knew only the last 32 [runs](foreign-history-lookups.md) of each node, and denies a commit only for a known run.

**Fix.** It also keeps those that ended within `limits.outcome_retention` of the latest start, up to 4,096. Such a run matches only IDs from within 5 s of its time, so the IDs of another history match hardly more often.

**Cost.** Up to 4,096 entries in `history.json` for a node in a crash loop. After a clock step, the lookups of those runs stay unknown.

**Test.** `TestRunsOfACrashLoopAreKeptForTheRetention`.
