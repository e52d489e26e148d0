# A shard whose only rows lagged could not be restarted

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two replicas lost `rows/` while the third was behind their truncated logs. The shard stayed unavailable, `status` did not show `data-lost`, and `--unsafe-accept-data-loss` did nothing.

**Cause.** A leader without rows counted every follower with rows as a source of repair, even one that needed a snapshot first. An emptied third replica had the same effect.

**Fix.** Such a follower no longer counts. With the flag, the leader asks the one with the best log to apply all of it, and to store its rows as the checkpoint at the leader's position.
It then leads and repairs the others. Log positions never move back, so Raft and its models are unchanged. [A later fix](rebased-rows.md) replaces this step.

**Cost.** One more peer message.

**Test.** `TestAcceptedDataLossContinuesFromALaggingCopy`.
