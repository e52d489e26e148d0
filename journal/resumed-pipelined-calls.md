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
