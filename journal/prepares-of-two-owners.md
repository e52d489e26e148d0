# Two owners of a transaction prepared at once

**Found by** an independent model tester of recorded histories, with a gRPC client whose resume omits its pending pipelined call. No fault is needed.

That call continues on the shards outside the resume state, which no claim reaches.

| Symptom | Cause | Fix |
|---|---|---|
| A part of the replaced call was committed, in 6 of 6 rounds. | It prepared on a shard after the new owner had committed there, and a decision names only the transaction. | A resumed owner logs itself with each prepare, so the shard refuses earlier owners. |
| Rows stayed locked for good, also after restarts, and snapshots failed. | Each owner had prepared on the other's primary, and a primary gave no decision while it had locks. | A shard that has prepared for another primary refuses the transaction, and denies the commit. That also frees the rows of existing data. |

**Rejected.** A pipelined call could first record its shards with the first grant's. That adds a Raft round to every such call.

**Cost.** One command for a prepare of a resumed transaction on a shard that it has not claimed.

**Tests.** `TestEarlierOwnerLocksNothingAfterThePrepareOfALaterOne`, `TestPreparedShardDeniesTheCommitThatItWouldDecide`, `spec/omitted_steps.pml`, and the simulator's random mismatches.
