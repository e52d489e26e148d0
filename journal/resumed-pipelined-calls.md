# Resuming pipelined calls

## Problem

A failed node ended 9-10% of the open transactions of a pipelined load, and a zone 19%. Nearly all held a row and waited in `COMMIT_STEPS`,
which was never resumed. docs/survival.md has the rules that replace this.

## Options

| Option | Judgment |
|---|---|
| The client splits a call after earlier locks into a lock call and a commit | It costs the round trip that the call exists to save. Not built. |
| The coordinator reports each step to the client | A message per step without faults, and the last one can still be lost. Not built. |
| Undo the prepare at the claim, and keep the locks | It needs a new transition and record in the shard and in `verify`. Not built. |
| Keep the prepare, read its rows again, and run the steps from the start | Chosen. A step depends only on its own row, so the writes are the same. |

## What the design review and the model found

| Wrong guess | Counterexample |
|---|---|
| The search for a commit that precedes each claim is enough | The old owner locks its last row and commits while the new owner is replicated. The claim then finds no transaction, which is normal for a pipelined call. |
| The replicated owner keeps the old one out | That record is dropped after two minutes, and a request without a token ignores the floor. The owner now also enters the refusals, which last a day and have a floor. |
| A lock that was released for a vote may be restored, as for a commit | A repeated commit keeps its lock point. A repeated call takes new locks, after another transaction may have written the row. |
| A lazy revocation before that release is enough | It is serializable, but the next holder of a row that serves as a mutex could finish inside the call. The vote is sent at once, and only the release waits for the Raft round. |

In the simulator, 19 of the first 3,000 seeds failed. In the five that were traced, a cancel arrived before the primary had answered, and gave `LOCK_LOST`
without a fault. The cancel now waits for that answer.

A resume that meets the commit cannot always succeed: the votes have released rows whose values only the old node had. So a client suspends a call before it
leaves a node that still answers. That also replaced the cancel and repetition of first calls on a draining node.

## Result

`chaos --pipeline` with kills, pauses, and killed or cut-off zones, on six local processes in three zones and four cores. `verify` passes in each run.
The counts leave out the kills of all nodes, which end half of `gollard`'s open transactions with 1 KB rows. With those rows, `bench` sends a lock call and a commit.

| Load | Rows | Faults | Lost of those open or committing | Worst fault |
|---|---|---|---|---|
| `gollard` at 4,000/s | Small | 8 | 1 of 16,004 | 99.96% |
| The same, two runs | 1 KB | 13 | 6 of 29,673 | 99.92% |
| 100 clients on 1-20 hot rows, five runs | Small | 53 | 0 of about 5,300 | 100% |
| 100 clients on 1-10 hot rows, three runs | 1 KB | 28 | **44 of about 2,800** | **68%** |

On seven 8-core machines with a round trip of 3 ms, at f27eb63, `gollard --pipeline` ran at 70,000/s with small rows, and `verify` passed. The power loss of one node lost 1 of 47,065 open or committing
attempts, and 1 of 805,868 that began during it. That of a zone of two lost 0 of 47,873, and 141 of 878,396.

Two changes removed the last losses of pipelined first calls and of quick restarts. A first call begins again after any loss, because its caller has seen nothing. And a leader that
restarts within the election timeout gets the intents from another replica, where it had refused every transaction that was waiting with a lock.

**Hot rows with separate lock and commit calls miss the target.** Two partitions caused 42 of the 44 losses, and the pause of a leader the other two. A leader that is cut off keeps its lease for 400 ms, and passes a row on at each
proposal. In the traced partition, the queues of three rows were granted values that no follower had. Those callers have seen the values, so only they can run again, as `RunTransaction` does.

| Option | Judgment |
|---|---|
| Stop early release while the oldest proposal is late | It saves only the part of the queue behind that timeout, and the queue drained in 20-130 ms. It also costs throughput on a slow disk. Not built. |
| Replay the lost commits in their order, and then accept the readers' claims | No client knows the number of its commit, and one missing client breaks the chain. Not built. |
| Read only durable values | It exists: do not set `AcceptProvisional`. The row then passes on once per Raft round. |
