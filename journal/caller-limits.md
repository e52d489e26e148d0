# Callers' limits while a node is silent

## Problem

Only the shard enforced a lock timeout, and a cancel waited for the shard's answer, because only the shard knows whether the
transaction is already a victim. A paused leader or coordinator therefore stretched every limit to a failover or a node timeout.

## Decision

The coordinator answers 260 ms after the limit, and the Go client gives up 275 ms after it. A possible victim gets `UNAVAILABLE`,
never `LOCK_TIMEOUT`. A 100 ms limit on 5 nodes and 400 shards, with one node stopped by SIGSTOP (one run before, two after):

| Call | Leader paused, 300e835 | Now | Coordinator paused, 300e835 | Now |
|---|---|---|---|---|
| Lock timeout | 1,471 ms | 362 | 5,086 | 377 |
| No-wait | 1,472 | 262 | 5,086 | 276 |
| Context deadline | 1,472 | 362-366 | 5,086 | 377 |
| Commit | 352, unknown | 362; definite if the silent shard is not the primary | 352 | 377 |

- **200 ms was tried first, and was wrong.** A shard defers a cancel for up to one 250 ms pin. The simulator's script with a paused
  resolver failed: one member had been told `CANCELED` while its pinned wait still made the other a victim. The period must exceed the pin.
- **No timer per call at the coordinator.** The existing 250 ms check starts one only for a call that will expire before the next check.
- **Neither period is a fixed deadline for the whole call.** That would fail a no-wait call for free rows on 400 shards. The coordinator
  restarts its period at each grant, and the client gives up only if a ping is also unanswered.
- **Cost.** A node that is 260 ms slow looks like a paused one. `verify` and the audit first accepted such an `UNAVAILABLE` without a fault,
  which would also have passed a shard that ignores limits. They report it as P9 again. With 6,000 callers, three nodes and the client on
  10, 2 and 1 cores, it ended 0 of 1.3 million, 1 of 536,000 and 3% of the limited calls. A ping timeout of 250 ms instead of 150 did not help.

## Retries and idle limits

`RunTransaction` made 20 attempts of a no-wait or timed-out call, which multiplied the caller's limit. `RetryLockLimits` keeps that for
callers who use a timeout only to release their other locks. The idle limit ends as `CANCELED` and not `LOCK_LOST`, which would run a
function that is always too slow 20 times. Releasing at the end of a cancelable context costs three allocations per attempt.
