# Keeping event loops responsive during mass resolutions

## Problem

On ten cores, which is one event loop a node, 60,000 on 1,000 ended with up to 14,000 `LOCK_LOST`. A clique of 1,000 transactions
that each share the same 1,000 rows had 22 victims after 14 s. Neither had a fault.

## Causes

Each row includes the changes above it. The results are from ten cores, one or two runs each.

| Cause | Change | Result |
|---|---|---|
| Limits were for each shard and each message, so 80 shards and victims of 370 shards multiplied them. Each of 1,000 sweeps asked every shard before it met another. | One scheduler for each loop; rounds count held shards; messages are charged by bytes; sweeps ask the lowest shards first. | The clique took 4.8 to 5.0 s, with a p99 of 750 ms on an unrelated table. 60,000 still had 12,000 to 16,000 `LOCK_LOST`. |
| A call that waits gets no reply, and pings queued behind 60,000 such calls. Clients took the nodes for failed, and resumed everything. Bulk fences overtook other input. | Late pings and clock readings overtake the backlog. Bulk fences do not, and bulk work yields to old input. | No `LOCK_LOST`, but only 10,451 victims in 12 s. The clique took 3.7 s, with a p99 of 306 ms. |
| Merge offers waited behind sweep requests, and dozens of sweeps collected the same graph for 8 s. | Offers bypass the probe queue. A slow sweep ends after 32 overlaps. | 60,000 finished in 5.0 to 5.3 s, with two large sweeps. |

On 32 cores the clique then took 0.8 s, and the unrelated p99 was 79 ms, including the million grants.

Those runs also halved a round after slow replies. Beside peak load, replies are always slow, and 60,000 on 1,000 took 2.8 s, against 2.4 s before all
these changes. Without that halving, and with larger minimum rounds, it takes 1.6 s, and 4.2 s on ten cores. That was chosen because of P3,
although the clique took 1.2 s with a p99 of 114 ms, on a busier host.

## Upgraders

All 40,000 are on one loop, whose profile is flat. Fewer allocations, flat maps, and leaving losing upgraders out of sweeps cut 1.5 s to 1.0 to 1.1 s.
Beside peak load that gained little (2.5 s), because syncs of 100 to 200 ms halved the rounds too. One run each:

| Rounds | Longest cycle |
|---|---|
| Not halved | 2.0 s |
| Also up to 10,000 | 1.8 s |
| Also with twice the share of an iteration | 2.0 s |
| Up to 10,000, with urgent Raft messages | 1.6 s |

The chosen code is like the last row, and took 1.8 to 2.2 s. The victims need over a second of a loop that peak load already half occupies.
Going lower needs one fence and one certificate entry for many victims, or refusing the loop's other transactions. Neither was built.

## Wrong guesses

- *Leases or liveness lapse.* The losses ended without a change to either, once clients stopped resuming.
- *Bulk work should always yield to old input.* Upgraders beside peak load then took 4.3 s. It now keeps a share for each lock request.
- *Page faults limit the upgraders.* In one run of 5 s, resumed upgraders spent 1.25 s finding their queue positions, which they do not need.

## What remains

A client still closes an evacuated connection 2 s after its transactions have left, even if their resumes have not reached the shards.
