# Large calls in any key order

**Problem.** A settlement of 2,000 accounts in key order took 3.4 s, and 53 ms when sorted by shard. A round of [tries](pipelined-calls.md#parallel-calls) ended at the first shard that
the transaction already held, because a return released everything there. After some 400 keys, each remaining key took a round trip. Two conflicts had the same effect.

| Question | Choice | Rejected |
|---|---|---|
| How a shard finds the locks to return | They are the last grants, and have the try's number. The return names the kept keys. | A list on the shard, which a moved table would have to carry. The returned keys alone: a call may name a key twice, or hold it already. |
| The record | One `release` with a key for each lock | A count, which a reader that has missed a record would apply to other locks |
| Upgrades | Only among the leading keys of a round, which are never returned | Downgrades. `verify` could not follow one across the start of a segment. |
| Mixed modes | A try has a mode for each key. | Ending the round at a change of mode, which makes alternating reads and writes sequential |
| The size of a round | The whole call; half after a conflict, double after none | A first size of the call's length alone: three keys would fall to one after a conflict on a hot first row, and hold it for two round trips. It is at least 32. |

The earlier design could assume that a tried shard had no fence. Now a late fence, of a wait that the transaction has survived, can list a tried row.
The next leader would restore that row beside the prepared lock of its next holder. A return therefore proposes the fence again. Reading the code found this, and `spec/returns.pml` has it.

A reclaim numbers its grants from 1, so a restored grant can have the number of a try. It is then one of the kept keys, because request numbers grow with each granted key.

## Gain

Median latency beside 2,000 transfers a second, on three nodes with 400 shards and 2 ms added. One run each, on 8 cores of a shared machine; [hot-row-fixes.md](hot-row-fixes.md) has repeated runs of the main case.

| Settlement | Before | After | Transfers' p99: before; after |
|---|---|---|---|
| 20 of a million accounts | 33 ms | 17 ms | 49 ms; 29 ms |
| 2,000 of 100,000, after a shared read | 3.1 s | 54 ms | 1.7 s; 56 ms |
| 2,000 of 20,000 | 3.3 s | 71 ms | 2.7 s; 74 ms |
| 10,000 of a million | Over 6 s | 86 ms | 48 ms; **106 ms** |

The last row's transfers are slower because five settlements now finish each second, instead of none. `Txn` and `AsyncTxn` take 33-38 ms for 2,000 accounts.

## What remains

A resumed transaction still takes one round trip for each run of keys on a shard, and so do upgrades on many shards.
A coordinator finds a shard's try and its participant by linear search, which was not profiled.

## Open: a resume inherits the locks of a round

A call that is resumed between its round and the returns keeps later rows, and can then deadlock with calls in the same order (`TestResumedCallsInOneOrderDoNotDeadlock`).
So can one that holds the shared lock of a failing increment. The cycle is real, and its victim retries. These fixes were weighed on paper, and none is built:

| Option | Problem |
|---|---|
| A shard returns the grants of its last try when the owner changes | It cannot tell whether they were kept. If they were, the call holds later rows elsewhere, and locks out of order in a far more common state. |
| Every shard returns all grants of the interrupted call | A shard that has prepared ahead must keep its rows, which follow the returned ones. Each resume would also lose its position in a queue. |
| The claim's reply names the try. The new owner makes only tries until it has passed those rows, and at a conflict returns them first. | The likely fix. It needs tries for prepared rows, the removal of a participant that a return empties, and a resume in `spec/returns.pml` that continues the call. |
| For the increment: a refusal reports the shared lock, and the new owner tests the row's value before it upgrades | Independent of the above. |
