# Concurrent lookups timed out without a fault

**Found by** an independent model tester with a history checker. On 400 shards, 256 workers each committed and then looked the transaction up with a key of another
shard. 420 of 547 lookups were unknown after 10 s. 32 workers had no such result. No answer was wrong.

**Cause.** Every scan of all shards started at once, and repeated its unanswered queries each 100 ms. A copy costs its shard a read, and a log entry until the refusal is applied.
Once an answer took over 100 ms, the copies added load, up to a limit of 80,000 queries a second per loop, which was above the capacity of the cluster.
Each scan then outlasted its call, and the client began another one on another node.

**Fix.** Only the time at which queries are sent has changed, so each answer needs the same replies as before.

- A loop starts a round only while it has under 1,024 unanswered queries. It counts queries and not scans, so that those that wait for one silent shard hold up few others.
- Second rounds go first, and then the oldest transaction, so a client that asks again keeps its position on any node.
- A scan that has not started after half of its call's timeout is unknown. In a plain queue under overload, each would start when its caller is about to leave.
- A round is repeated after 100 ms without an answer, which doubles up to 800 ms. It is 800 ms at once while scans are queued.

| Version | Answers in the unit test, of at most 250 | Unknown on real processes | Median |
|---|---|---|---|
| Before | 8 | 420 of 547 | 10 s |
| The queue, and a backoff from the last repetition | 38 | 0 of 1,084 | 1.6 s |
| Also no repetition while answers arrive, and 800 ms while scans are queued | 237 | 0 of 1,569 | 0.7 s |

Each real run was made once, on three cores of a busy machine. Sharing one pending refusal among the copies at a shard was not built, because few copies remain.

With 1,024 workers, half of which rolled back, 104 of 2,027 lookups were answered before the fix, and 2,796 of 2,817 after it, none wrongly.
While the simulator suite used the same three cores, only 174 of 2,115 were answered after the fix. That run was not analyzed.

**Cost.** A lost query of a scan, or one that a shard has left unanswered, is repeated after up to 800 ms instead of 100 ms. A lookup on the key's shard is unchanged.
Under overload, a call can be unknown before its timeout; the clients ask again.

**Tests.** `TestOverloadOfLookupsKeepsItsGoodput` fails without the fix. `TestScansOfASilentShardDelayNoLookupOfACommit` guards the queue.

## Regression: scans that waited for shards without a quorum blocked the queue

**Found by** an independent model tester of the fix above, who also wrote the patch. With 2 of 5 nodes killed, about 30% of the shards had no quorum, and callers polled
uncommitted transactions, which have no answer in that state. Lookups of commits on serving shards, with the key of another serving shard, then took 3 to 10 s or were unknown.
Before the queue, they took 6 to 26 ms. No answer was wrong, and lookups with the right key were unaffected.

**Cause.** The limit counted queries to shards without a leader until the scan's deadline of 5 s, although they are not even sent. With 400 shards, 9 such scans filled a loop.
The queue prefers older transactions, which were those without an answer. The first fix had considered only one silent shard.

**Fix.** Every 100 ms, a scan is charged for only those of its pending shards that have a route, so they count again when their leaders return.
A new round is still charged for all shards, because a loop that has not looked for its routes yet would otherwise start all its scans at once. Each answer needs the same replies as before.

| 64 shards, 600 polling callers | Unknown, of 13 lookups of commits | Median | Unknown, of 600 lookups after the restart |
|---|---|---|---|
| Before (one run) | 13 | 10 s | 139 |
| After (two runs) | 0 and 0 | 15 and 47 ms | 0 and 0 |

These runs were on real processes, on seven cores of a busy machine.

**Cost.** When the leaders return, all waiting scans send their queries, which can be far more than 1,024. The limit of 8,192 queries per 100 ms and the backoff still apply, and no further round starts meanwhile.
A shard that keeps its route but leaves queries unanswered still counts, because a loop cannot distinguish it from an overloaded one.

**Test.** `TestScansOfLeaderlessShardsDelayNoLookupOfACommit` fails without the fix.
