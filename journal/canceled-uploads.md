# Large commits with a deadline

## Problem

On full links or disks, large pipelined commits with a deadline ended as `LOCK_LOST` without a fault, and goodput fell as low as 1%.

- A cancel followed its call on the bulk input, behind the values of other calls. After 275 ms without a reply, the client sent an abandon notice and a lookup
  through another node. Those overtook the cancel, so the coordinator saw a lost lock.
- An `AsyncTxn` skipped the upload window, and so did `CommitSteps` of a holder.
- A full window takes over 500 ms to drain, and a call could first wait half of its time for it. It then used the link and timed out.

## Options

Three nodes, the generator and the link relay shared four cores, with 0-2% steal time. One row per transaction and a deadline of 1 s; one run each, not alternated.
Goodput is relative to the best phase. "Mixed" draws one of seven ways to use the client for each transaction.

| Load | Client | Goodput at 2x; 5x | `LOCK_LOST` on the nodes | p99 of small transactions at 5x |
|---|---|---|---|---|
| 300 KB `AsyncTxn.CommitSteps`, 300 Mbit/s | Only the caller's error is converted | 79; 70% | 187 | 1.0 s |
| | This design, with a minimum window of 4 MiB | 96; 84% | 0 | 0.4 s |
| | With 1 MiB | 92; 94% | 0 | 0.5 s |
| 300 KB mixed, 300 Mbit/s | Only the caller's error is converted | 68; 44% | 578 | 4.7 s |
| | This design, with 4 MiB | 89; 74% | 0 | 3.7 s |
| | With 1 MiB | 90; 92% | 0 | 0.7 s |
| 500 KB mixed, disks of 64 MiB/s | With 1 MiB | 89; 88% | 0 | 0.15 s |

Commit 58a1240 instead shortened the time for which a served call enlarges the window. That leaves the minimum window and the commits of holders independent
of the deadline. It was replaced without a direct comparison. The parts of this design were not measured separately.

## Decision

- The cancel of a first call also takes the main input. While the node responds, the client sends no abandon notice, and an `AsyncTxn` waits for the reply instead of a lookup.
- All large commits count against the window, and a call with under 2 s left gets a proportional share of it.

A blocking call still returns 275 ms after its context ends, so 0.2-0.7% of the mixed calls end as `OUTCOME_UNKNOWN`. If a node is silent for that long,
it may still count a canceled call as `LOCK_LOST`.
