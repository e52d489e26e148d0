# A resume lost a lock on the slow node that it had left

**Found by** a model developer, with `chaos --faults slow-round-trip --slow-delay 250ms`: one `LOCK_LOST` in three runs with one fault each.

**Cause.** The transaction held a row on the slow node, which also coordinated it. That leader has no lease for the first second at a round trip of 500 ms, so the claim took 1.7 s.
The old owner had learned of its successor from another shard, and remembered that for only 500 ms. It then told its own shard that the transaction had ended.

**Fix.** It remembers for `timers.coordinator`, the time that a resume may take. The models have no timers.

**Cost.** A shard that the successor never claims keeps the locks for up to 1.5 s longer.

**Test.** `TestLateClaimOfAResumeKeepsTheLocks`.
