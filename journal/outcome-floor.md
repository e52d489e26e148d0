# Lookups in a second history

## Problem

Nodes that start without their data volumes begin an empty history. Its shards had no record of the original commits, so
`LookUpOutcome` answered "not committed, safe to retry" for a confirmed commit. The Go client does that lookup itself when a commit's
reply is lost. Under a load that ran through such a start and the volumes' return, 1 of 12 runs had a transaction that
ended as `LOCK_LOST` and was present afterwards. A retry would have applied it twice.

## Options

| Option | Result |
|---|---|
| The client sends its history with the lookup | Not built. A lookup by another client has only the transaction's ID. |
| The history in each transaction ID | Not built. It is exact, but changes the public ID format. |
| A shard's first `Open` sets the outcome floor, as the end of a restore does | Chosen. It needs no new command or field on disk. |

## Costs

An uncommitted transaction that began before a new cluster's shard had its first leader now has an unknown outcome.
A transaction of one history that began after another history did is still judged by whichever answers.
Checkpoints of the first release have no epoch, so they are marked to keep their first `Open` from setting a floor.
