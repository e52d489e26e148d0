# Messages about a transaction that a shard has removed

## Problem

A shard removed a transaction with its last message, and then could not tell a late copy from something new. Two scripts showed it:

1. A copy of a first lock request reached a read-only participant after its vote. The transaction was queued again, closed a
   cycle, and became a victim while its commit was in the primary's log. The victim's release freed rows before the writes were
   applied: a lost update.
2. A read-only participant voted, the reply was slow, and the leader made a planned move. The repeated commit request found
   nothing, and got `LOCK_LOST` without any fault.

## Options

Only the last was built; the costs of the others are estimates.

| Option | Why not |
|---|---|
| A tombstone per transaction, for a fixed time | A map insert and delete per transaction and shard. 10 s at 120,000 txn/s is over a million entries, which handovers must carry, and a longer delay still breaks it. |
| Tombstones until the coordinator reports its oldest open transaction | One slow transaction, which P9 allows, keeps all later tombstones. |
| One clock watermark per table | Different coordinators' frames interleave, so healthy requests would be refused all the time. |
| Read-only participants keep their locks until the decision | A longer hold time and one more message, and it does not fix case 1. |
| **Two watermarks per coordinating event loop** | Chosen: one lookup in a small map and 8 bytes per message, and no assumption about delay. |

**Serials.** A first request must have the highest serial seen. On an ordered link it always does. An overtaken one costs a round
trip, not an abort, because the shard asks for a repetition. The refusal carries the watermark, so a coordinator that restarts with
an earlier clock catches up in one round trip. Stamping only lock requests is not enough: a repetition can have a higher serial than
any request that the shard has seen, and be overtaken by the commit.

**Votes.** Instead of the many transactions that voted, the table remembers the few that it ended on its own, as one maximum token.
Any other removed transaction of this epoch was ended by its coordinator, and a coordinator that still asks for a vote has sent no
release. A wrong guess on the way: that a liveness reply is always the coordinator's word. One from another incarnation is not, since
a replaced process may only have been paused.

A victim's release now also skips a transaction with proposed writes, and the state machine panics on such a release.

## Cost

`BenchmarkLockAndCommit`, 20 alternating runs on a busy machine: a median of 2.81 µs before (1.9-3.3) and 2.82 µs after (2.3-3.5),
which includes the split of the table and a label per transaction. Both make 5 allocations, of 441 and 374 bytes in all.

## Limits

At first, a revocation made all older transactions of the same event loop lose a repeated vote, which was thought to need a fault. It does not:
an operator's cancel and a resume on a healthy node revoke too, and a planned move repeats the request (simulator seed 731000208 at 8ceed5d5, P9).
Revocations have since become replicated by ID, so a vote is now refused only below the watermark *and* with a restriction of that transaction, unless
its vote is logged. A claim already inferred a vote from the absence of a restriction. A list of recent revoked tokens would have needed a bound and a new image format.

The vote is lost with its epoch. `spec/commit.pml` has a failing variant for each rule. It has one transaction, so its watermark is exact.

A redirect of a request's only copy proves that no shard has queued it. That relies on the transport delivering a frame at most once.
