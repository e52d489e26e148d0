# What a move leaves behind

On seven machines at 2.4 times capacity, clients kept about 1.5 million first calls in their quota queues when a node was avoided. Afterwards one
transaction held a lock that no client knew of, one client got a `CANCELED` that it had not asked for, and 79 copies of moved transactions stayed open.

The local runs below had five processes, one `Pipeline` with a closed loop of two-row transactions, and a node that was avoided after four pauses of 260 ms.

## Reused handles

The first guess was a queued call that is sent after its transaction has moved. It is not: the move cancels it under the stream's mutex.
But the handle of an `AsyncTxn` was a slot and a 20-bit sequence number. In a mass move each transaction takes the slot of the one before it, whose
`CANCELED` reply is still due. If that one had begun exactly 2^20 attempts earlier, the reply ended the wrong transaction in the client only. A late grant or suspension
could do the same, and so return another's rows or repeat a pipelined call. With the sequence cut to 12 bits and 100,000 callers, one move gave two such `CANCELED`,
and one error named `OPEN`: a grant taken for the reply to a commit. It was not reproduced with 20 bits.

| Option | Judgment |
|---|---|
| A sequence for each slot | A busy slot repeats within seconds, and then meets its old handles with certainty. |
| Match replies by stream too | A transaction can return to a stream that still has the handle. |
| A 48-bit sequence in a hash table | A cache miss and a hash for each reply. |
| A 48-bit sequence that indexes a half-empty array, and skips used slots | Chosen, and the only one built. |

## Old copies

No notice was lost: there was none. A replaced owner learns of its successor only from the answer to a request, and closing the connection ended the rest.
The connection to an avoided node stays open. A notice from the shard could be lost with its leader, which moves at the same time, so the client cancels the copy.
It waits for the next grant or the transaction's end. That is as safe as closing the session, and the simulator's clients do it too.
Copies after the load: over 1,000 before in one run, and none in three runs afterwards.

## The backlog

An avoided node loses its shards, finds its classes unlimited, and ended their quotas before the client had moved its queue. With 700,000 callers, it then received
109,000 calls only to have them canceled, in one of two runs, and goodput fell below a tenth for 2 s. It now keeps its quotas while it is avoided or drains; the one such run had no flush.

Two costs remain. A move takes 11-18 µs of the pipeline's loop per call, in one callback. And nodes end their quotas during an overload too, probably after a stall of a second: on one
shared core that sent whole backlogs of over 100,000 calls to every node in two of six runs, one of which had not recovered 17 s later.
