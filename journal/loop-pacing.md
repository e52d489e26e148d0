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

### Beside peak load

The upgrades arrive within 0.4 s and need no plan. Aborts then run at 1,500 to 2,500 per 100 ms. Samples of the queues showed three limits, in this order:

| Limit | Evidence | Change |
|---|---|---|
| Raft's 256 KiB in flight | Aborts came in groups of about 300. Attempts expired without their own shard's fence, while input was under 30 ms old. | 4 MiB during a burst, for followers that were caught up. Catch-up keeps the small window. |
| Halved rounds | One stall expired a round, and its late replies caused up to six halvings in a row. | An upgrader waits 750 ms for its fences. |
| The loop's CPU | A victim costs 25 to 45 µs, depending on the host's other load, with a flat profile. Peak load takes 55 to 75% of a loop, and a loop with a backlog ran for only 75 to 85% of the time. | **None.** |

`scripts/measure-contention.sh --gollard 120000 SEED upgrades-40000`, before and after both changes. The host was slower for the first two seeds.

| Seed | Longest cycle, s | gollard's commits, % | Its refusals, with 1.56 million commits |
|---|---|---|---|
| 811 | 2.84, 2.59 | 97.8, 93.1 | 19,302, 25,036 |
| 812 | 3.81, 2.51 | 86.4, 92.6 | 27,382, 21,224 |
| 821 | 2.39, 2.20 | 100.2, 99.8 | 18,857, 22,111 |
| 822, after only | 1.90 | 100.5 | 9,439 |
| 823, after only | 2.09 | 99.9 | 13,939 |

So **P3 still fails at this size beside peak load**. Alone it takes 1.10 s before and 1.15 s after.

A larger share of the iteration gained nothing: most fence replies wait in the inbox, and not in the bulk queue. Rounds of 4,000 to 40,000 victims
that were never halved took 3 to 7 s, because input became older than a pin lasts. Moving the loop's other leaders away would free CPU, and was not tried.

## Wrong guesses

- *Leases or liveness lapse.* The losses ended without a change to either, once clients stopped resuming.
- *Bulk work should always yield to old input.* Upgraders beside peak load then took 4.3 s. It now keeps a share for each lock request.
- *Page faults limit the upgraders.* In one run of 5 s, resumed upgraders spent 1.25 s finding their queue positions, which they do not need.

## What remains

A client still closes the connection to a draining node 2 s after its transactions have left, even if their resumes have not reached the shards.
