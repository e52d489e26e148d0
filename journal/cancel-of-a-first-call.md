# A canceled first call began again

**Found by** a review of the interactions between features. If the reply to `txn cancel`'s victim was lost with its node, a client without grants repeated the first call under a new ID, and could commit.

**Cause.** Only the coordinator knew of such a cancel, and nothing linked the two IDs.

**Fix.** A shard of the call replicates the cancel. The repetition carries `previous_txn_ids`, and that shard refuses it as `CANCELED`. If the repetition arrives first, the shard records that, and does not confirm the cancel.

**Rejected.** An acknowledgment from the client, which would fail the cancel of a hung one. A resume without grants, which would bypass admission after an outage.

**Cost.** Such a cancel needs a shard. Each repetition adds a Raft command on its shards, and [waits for it](cancel-hidden-by-a-fault.md).

**Limit.** A lock call without a reserved ID cannot name it. The Go client sends one only after it has used half of a stream's range before the renewal arrives. Its cancel is then not confirmed.

**Tests.** `TestRepetitionOfACanceledFirstCallIsRefused`, `TestCancelOfARepeatedFirstCallIsNotConfirmed`, `TestCanceledFirstCallDoesNotBeginAgain`.
