# A failover ended the next holder of a prepared or fenced row

**Found by** an independent model tester of recorded histories. A leader was killed just after it had passed on a row of a two-shard commit, or of a victim. The next holder got `LOCK_LOST` in 12 of 12 runs of each case.

**Cause.** The row is freed at once, and the command that ends the prepare or fence is lazy. The next leader recovered the old holder, and refused the conflicting claim for good.

**Fix.** A claim that conflicts only with recovered holders waits for them, with its other rows reserved and its later requests behind it. It is tried again before each grant, and refused when the period for claims ends.
Only a claim whose token has not ended waits. Any other may precede the prepare, whose transaction could be waiting for the claimant.

**Rejected.** Freeing the rows only after the command is applied would add a Raft round to each handoff.

**Cost.** Such a claimant waits for the old holder's decision or lift: usually under 500 ms, and at most 5 s.

**Tests.** `blocked_claims_test.go` in `internal/harness/sim`.
