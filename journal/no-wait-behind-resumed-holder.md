# A no-wait call conflicted with a resumed holder that had ended

**Found by** the simulator, whose oracle then excused it. Without the excuse, it showed in 7 of 2,000 runs.

**Cause.** The answer "ended" about a resumed holder may come from an earlier owner, so the shard reported a conflict at once.

**Fix.** The shard keeps the request, and asks the current owner again every 5 ms, until the row is free or the grace period has passed.

**A failed resume** left the previous owner's copy open until the shard had its release, and that copy answered: 1 of 6,000 runs. The first coordinator hears of each resume, and now passes
that on to the previous owner. An owner that knows of a successor has the shard ask again. That costs a message for each resume after the first.

**What remains.** The previous owner does not know if the first coordinator is down or slow, or if a shard of the resume has no leader. The failure's reply would have to wait for every shard of its locks, also a silent one.
A resume that differs from its commit can also end without releasing anything. The oracle reports both as a known issue.

**A canceled resume** kept its locks for 580 ms without a fault, until the liveness sweep, although the shard had its claim and its release. The simulator showed it in 1 of 3,000 runs
once the oracle classified only the cases above. A script that cancels at 60 instants of a resume did not show it, but the run's trace did.
A snapshot's hold deferred the claim's change of owner, so the release began to revoke the transaction under its first owner. The hold then ended, and a revocation releases nothing after a change of owner.
A pin can defer a claim in the same way. The release now starts again under the new owner, which costs nothing otherwise, and the oracle no longer classifies this case.
The tests are `TestReleaseFollowsAClaimThatAHoldHasDeferred`, and `TestCanceledResumeReleasesItsLocks`, which replays that run.

**Tests.** `TestNoWaitCallWaitsForTheReleaseOfAResumedHolder`, `TestNoWaitCallWaitsForTheReleaseOfAFailedResume`, and the expected failure `TestNoWaitCallWaitsForAFailedResumeThatTheFirstNodeHasMissed`.
