# Convergence after random faults

## Problem

`go test ./internal/engine/replication -run TestRandom -seeds 1000` had 11 runs that did not settle within 20 s of the last fault.
The default 60 seeds had none. A trace of each replica's role, term and loss showed three causes.

| Cause | Seeds | Fix |
|---|---|---|
| A learner with a stalled log acknowledged a snapshot, which needs no log sync, and was promoted. Its disk still recorded that it had lost its entries. After its crash and one wiped disk, two of three voters counted as lost, and the shard stopped for good. | `TestRandomFaults` 787 | A replica accepts a snapshot only once its admission is durable. |
| With round trips above 30 ms, a leadership returns after 9 s. If the preferred replica lagged at that tick, the second one got it, and counted 9 s again. | Six of the eight that were traced | The leader waits for the first healthy replica. |
| Those 9 s began only after the 10 s for which a slow disk is avoided. | `TestRandomFaults` 551 | Two counters run side by side: 13 s instead of 19 s. |

Only the first loses availability. The others leave a serving shard on a less preferred leader.

## Results

| Version | Failures |
|---|---|
| Before | 11 with 1,000 seeds |
| First two fixes | 2 with 3,000 seeds |
| All three | 0 with 4,000 seeds |

Delaying the snapshot's last reply until a log sync would also fix the first, but would add a sync to every snapshot.
