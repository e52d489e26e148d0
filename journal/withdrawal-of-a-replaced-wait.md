# A withdrawal was never answered

**Found by** a random simulator run with unreliable links: a resumed transaction stayed open on its coordinator after its client had left.

**Cause.** The new owner's lock request was lost, so its withdrawal found the earlier owner's wait. The reply had that wait's number, and the coordinator ignored it.

**Fix.** The shard also answers the number of the withdrawal. That costs one message.

**Test.** `TestWithdrawalThatFindsTheWaitOfAnEarlierOwnerIsAnswered`.
