# The 17th move ended a transaction

**Found by** independent model testers of the clients and of recorded histories. A transaction that stayed open across 17 restarts of its coordinator ended as `UNAVAILABLE` or `LOCK_LOST`, and the 17th planned stop drained for two minutes.

**Cause.** One counter with a limit of 16 served three purposes. It was meant to stop a call that fails again and again, but it also counted successful moves.

**Fix.** The limit of 16 now counts only the failures of a pipelined first call. Moves before the first grant use no generation, and a transaction can use all 255 generations of the protocol.

**What remains.** The 256th resume ends a transaction, which the user documents now say. A generation is the top byte of each lock request's number, in messages, event logs and handover images. A wider one needs new versions of all three,
and changes the public `deadlock` package. Taking bits from the request's index only moves the limit. A generation that wraps around would let a paused owner pass as the latest.

**Tests.** `TestTransactionCanUseEveryGeneration`, and the expected failure `TestTransactionCanMoveAnyNumberOfTimes`.
