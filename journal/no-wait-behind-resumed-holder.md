# A no-wait call conflicted with a resumed holder that had ended

**Found by** the simulator, whose oracle then excused it. Without the excuse, it showed in 7 of 2,000 runs.

**Cause.** The answer "ended" about a resumed holder may come from an earlier owner, so the shard reported a conflict at once.

**Fix.** The shard keeps the request, and asks the current owner again every 5 ms, until the row is free or the grace period has passed.

**What remains.** A resume that fails before the shard has its claim leaves the previous owner's copy open, and that one answers: 1 of 6,000 runs. The failure's reply would have to wait for every shard of its locks, also a silent one.
The oracle reports that as a known issue.

**Tests.** `TestNoWaitCallWaitsForTheReleaseOfAResumedHolder`, and the expected failure `TestNoWaitCallWaitsForTheReleaseOfAFailedResume`.
