# What a no-wait call conflicts with

## Problem

A client learns of a commit when the primary has applied it, and of a rollback when the coordinator has sent the releases. Its next
no-wait call could reach another shard first, and conflict with its own finished transaction. A victim's fenced rows conflicted too,
which looked like a violation of P7. The errors named neither the key nor the holder.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Reply only after every shard has released | One more round trip for every commit and rollback, also for callers that never use no-wait. It does not cover fences. |
| Queue for a few milliseconds | Every real conflict pays the whole delay, a slow link still fails, and a queued no-wait call can be a deadlock victim. |
| Wait only for holders that are prepared or released on the shard | A holder whose rollback is in flight looks like any idle one. |
| **Defer the request outside the queue, and ask the blocker's coordinator** | Chosen. Only a blocked no-wait call pays. |

A first version let the query time out while the table was being handed over, when its reply is redirected. It now asks again.

The shard keeps each transaction's label, instead of asking the coordinator for it, because the holder that causes a timeout may be
on a paused node. That is one allocation; reusing the buffer of the commit command saves one.

## Results

3 nodes and 12 shards on a busy machine, three alternating runs of 1,000 calls each:

| | Before | After |
|---|---|---|
| Conflicts with the caller's own two-shard commit | 60, 69, 72 | 0, 0, 0 |
| Conflicts with its own rollback | 76, 97, 86 | 0, 0, 0 |
| A real conflict, median | 0.30, 0.21, 0.26 ms | 1.07, 1.04, 0.86 ms |
| A real conflict, p99 | 3.6, 3.6, 2.6 ms | 6.9, 3.8, 4.6 ms |

## Limits

A blocker whose coordinator is silent for 100 ms counts as open. If an ended holder's row is not free within 260 ms, as with a fence
whose other shard is down, the call conflicts with that holder. It first ended as `UNAVAILABLE`, which a release on a saturated link could cause without a fault.
