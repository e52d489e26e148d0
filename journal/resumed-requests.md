# What a resume lost of the previous owner's request

## Problem

Two deadlock victims got `LOCK_LOST` on 1,000 machines. Their clients had left a node that was only slow, so no fault excused that (P9). The simulator
resumed only during faults, which excuse every outcome, and could not find it. Six scripts then failed at once: the abort can precede the claim, follow it, or
have been reported to the old coordinator, which then removes the transaction.

## Options

| Option | Result |
|---|---|
| Answer the claim with `DEADLOCK` | Misses an abort after the claim, and another shard's refusal arrives first. Not built. |
| Withdraw the old wait at the claim | Loses the queue position, and misses an earlier abort. Not built. |
| Ask the call's shards at the one point where `LOCK_LOST` is reported | Chosen. It costs nothing without a resume. |

## What a new simulated fault found

Clients now also leave healthy nodes, as a planned event that excuses nothing.

| Runs | Failures | Cause | Change |
|---|---|---|---|
| 1,500 of all modes | 1 | **A cycle was never detected.** A probe went straight to the old wait, whose replacement had only the coordinator's rank floor. | The floor passes to the next request, and into the claim's reply. |
| | 4 | A second resume returned to a coordinator that still had the transaction. | A higher generation replaces it. |
| | 1 | A cancel during the lookup gave `LOCK_LOST`. | It gives `CANCELED`. |
| 1,500 planned | 12 | The old request had ended with a timeout or a no-wait conflict. | Shards keep those answers for 2 s. |
| | 1 | A no-wait call conflicted with a resumed holder that had ended. | A failed resume also releases on the call's shards. The oracle exempts resumed holders, because the release can precede the change of owner. |
| 3,000 planned; 7,000 of all modes | 0 | | |

A planned leader move between a timeout and the lookup still gives `LOCK_LOST`.

A later seed (1832600613 at 0e07857) refused the resume of a transaction that began 2.4 s after a restart, because witnesses were listed 10 s ahead. They are now listed for 2 s.
In one run each, that changed neither the median 2-cycle (2.2 and 1.8 ms) nor the CPU per commit at 2,000 txn/s. Capping the floor at the new leader's clock would be unsafe, because the old leader's may have been ahead.

## Pipelined calls

A call that had committed, but whose reply was lost, returned no rows and no error. Replicating the results would enlarge every commit entry, and could not
cover reads of megabytes. The client therefore returns the rows if the steps determine them, and otherwise `ErrRowsLost`. That is also an `*UnknownOutcomeError`,
the one error after which existing callers do not repeat a transaction.

A first call that has not committed begins again under a new ID. A call after earlier locks does not: its read-only shards may have voted and released,
so taking its locks again would not be two-phase.
