# Lookups in a second history

## Problem

Nodes that start without their data volumes begin an empty history. Its shards had no record of the original commits, so
`LookUpOutcome` answered "not committed, safe to retry" for a confirmed commit. The Go client does that lookup itself when a commit's
reply is lost. Under a load that ran through such a start and the volumes' return, 1 of 12 runs had a transaction that
ended as `LOCK_LOST` and was present afterwards. A retry would have applied it twice.

## Options

| Option | Result |
|---|---|
| The client compares the transaction's history with that of the answer | Added later, see below. A lookup by another client has only the transaction's ID. |
| The history in each transaction ID | Not built. It is exact, but changes the public ID format. |
| A shard's first `Open` sets the outcome floor, as the end of a restore does | Chosen. It needs no new command or field on disk. |

## Costs

An uncommitted transaction that began before a new cluster's shard had its first leader now has an unknown outcome.
A transaction of one history that began after another history did is still judged by whichever answers, unless its own client asks.
Checkpoints of the first release have no epoch, so they are marked to keep their first `Open` from setting a floor.

## An older history

The floor was not enough. A directory under a mount point keeps its empty history, so at the second failed mount that history is older than the
commits: 40 of 40 lookups of confirmed commits answered "safe to retry".

| Option | Result |
|---|---|
| Raise the floor at every start | Not built. Every commit that an ordinary restart interrupts would stay unknown. |
| The client stores the history with each unresolved commit | Not built. It misses lookups of confirmed commits, as after `ErrRowsLost`. |
| The client keeps one range of sequence numbers for each history | Chosen. It covers all its transactions in constant memory. Where ranges overlap, an uncommitted transaction stays unknown. |

A resumed pipelined call had the same fault without a lookup: the other history's primary refused the claim, which counted as proof that no earlier owner had committed.
