# The primary runs the last add

**Problem.** A transaction reads an invoice, and then commits with an add to the invoice and to one fee account. It began on the invoice's node, so the fee's grant
travels there and the commit back. The row passed on 260 to 390 times a second, against over 13,000 when the coordinator shares its event loop.

| Option | Verdict |
|---|---|
| Move the transaction to the fee's node | A resume replicates an owner on each shard, and puts all coordination on the busiest loop. |
| Send the steps, and let the primary commit by itself | It needs commits without a coordinator's request, prepared read-only shards, a new case of `OUTCOME_UNKNOWN`, and steps in moved tables. |
| **Send the last add, and let the primary *stage* the commit with the grant** | Chosen. The coordinator computes the same write from the grant, and commits as usual. No stored format changes. |

It depends on the [staging limit](staging-limit.md), because each commit now stays staged for a round trip.

## What the coordinator no longer knows

A staged commit is ordered, and only a fault may abort it. While a request with a *delegation* is pending, the coordinator does not know whether it is staged.

| Event | Rule | Otherwise |
|---|---|---|
| A cancel, a closed session or a lookup | The shard answers the withdrawal of a staged call with its grant, and the call commits. | One client could abort the readers of its value. |
| A snapshot's hold, a suspension, or a resume's staging check | The coordinator first *recalls* the delegation. The answer is the grant, or a promise not to stage. | A snapshot would have a reader without its writer. |
| The primary is in the same snapshot's hold | It answers recalls nevertheless. | Each hold would wait for the other. |
| A copy of the request follows its recall | Only a request with the coordinator's highest serial delegates. | |
| The hold ends, or the table moves | The coordinator repeats the request with the delegation. | The queue would drain at one call per round trip after each snapshot. |
| The grant is lost with its leader | A call that has only read a row of the primary is not staged. | It would reclaim that row after another had overwritten it, and then lock the last row again. |
| The lock point | It is the shard's time of the staging. | Two coordinators could order their calls against the row's order. |

The price: only a single `Add` to the last row is delegated, and a coordinator's failure now loses the commits that are staged behind its calls.

## Gain

Five nodes, 400 shards and 2 ms added; [hot-row-fixes.md](hot-row-fixes.md) has repeated runs. On 8 cores of a shared machine, 9,919 of 10,000 offered calls a second committed.
The rate stayed at 9,950 while ten transactions a second held the row interactively for 2-5 ms, read it or deadlocked through it, and with a snapshot each second. The p99 was then 84-95 ms.

## Faults

3,359 simulated runs with many pipelined calls staged 70,000 commits this way. None failed for it. One met a known issue of restores.
In two, a deadlock victim that had prepared kept its row for 3.3 s after all nodes restarted, which needs no delegation; 3b333782 changed that case.

`chaos --faults all` with snapshots passed at 1,500 such calls a second. Its nine faults ended 429 of 60,000 attempts as `LOCK_LOST`, and at most 228 in one fault, a pause. All were retried.
