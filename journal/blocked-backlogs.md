# Backlogs that close a shard

## Problem

In the [hour with 1 KB rows](one-hour-soak.md#with-1-kb-rows-and-slow-nodes), 40 shards lost their quorum in two overlapping partitions. Node 2 won all of them back
at the heal, but they opened one by one over the next 13 s.

The first guess was a handover to node 1 that took 7 s. That was wrong. Shards 16 and 296, whose preferred leader is node 2 and which never moved, were closed too. Each handover
merely followed its shard's opening. It was also wrong that one-minute runs would reproduce it: it happened after 20 minutes, with 30% steal time in those seconds.

A build that logged the streams of each shard with a stalled commit index showed the mechanism, in two-minute runs of partitions and `slow-sends`. One of those two runs had a late cycle from it.

- Values are proposed only while a quorum has no backlog, so entries without credit were supposed to wait for none. An election, or a failure, breaks that invariant: both followers then have one.
- A jump in delay shrinks a window to 256-500 bytes. Each entry then exceeds it, and the next waits for eight round trips, up to 1.2 s. All shards of a loop share that window.
- The entry that opens a lock table, a fence or a handover waited behind those. A backlog could overdraw its window only if its follower was a slow node.

That the same happened in the hour is inferred from the order and spacing of its openings. That run logged no windows.

## Options

| Option | Result |
|---|---|
| Start a handover only toward a follower without a backlog | Not built: it does nothing for openings and fences. |
| A higher least window, or a shorter pause after a large value | Not built: both protect full links, and any window can be too small for a backlog. |
| Overdraw whenever the other follower is not caught up | Not built: under overload that is always so, and the spare follower's 4 MiB would fill its link. |
| **Overdraw if no quorum is being fed without this follower, or if it is the target of a transfer** | Simulated election behind shrunken windows: the longest closure fell from 1.11 to 0.37 s. |

## Failed handovers

An attempt that fails closes its shard for 1 s, and the next began 1 s after the previous one. With a target that answers heartbeats but misses the last entries, the
shard was closed for 22.7 of 30 simulated seconds. A backoff for that target, doubling from 2 s, leaves 4.0 s.

Reopening after 500 ms instead of 1 s was not built. A late `MsgTimeoutNow` would then meet a longer log more often, and its election would end the lock table.

## Leaving a slow node

An avoided node started 32 handovers per tick, and now starts all at once. Five local nodes on four cores, 4,000 txn/s, 80 leaders, alternating runs:

| Fault | From avoidance to the last handover, before | After |
|---|---|---|
| 300 ms round trip | 0.62, 0.67, 0.67, 0.66 s | 0.46, 0.43, 0.48, 0.49 s |
| A tenth of a CPU | 1.13, 0.73, 0.76, 0.57 s | 0.72, 0.20, 1.01, 0.44 s |

The longest cycle did not change beyond its noise of 0.9 to 1.9 s.

## Split votes

The simulator case first closed shards for 5 s for another reason. Of two crossing pre-votes, the higher node ID yielded, but only for one tick. With a longer round trip, both
became candidates again and again. After a lost candidacy, a yield now lasts for `timers.election`. The first one still lasts a tick, because its rival may be unable to win.

| Round trip | Time to elect 30 leaders after a crash, before: median and maximum of 20 seeds | After |
|---|---|---|
| 100 ms | 1.07, 1.78 s | 1.06, 1.17 s |
| 200 ms | 3.40, 5.12 s | 1.58, 1.68 s |
| 300 ms | 5.00, 8.52 s | 2.05, 2.13 s |

Failovers with round trips of 0.5 and 20 ms did not change.

## Not fixed

These are from two-minute runs of `scripts/soak.sh` with 1 KB rows, after the overdraft. Ten with mixed faults passed. With `FAULTS=kill,slow-nodes`, which has about 20 slow nodes per run, four of five failed.

| Seed | Violations | Cause |
|---|---|---|
| 64 | 83 cycles; the sampled ones took 2.0-2.1 s | `dense` graphs closed just before a node with 160 leaders got a 300 ms round trip. They need several rounds of resolutions. It passed once after all handovers started at once. |
| 62, 65 | 1 and 4 cycles of 2.0 s; seed 65 then had 68 of up to 2.7 s with all handovers at once | A tenth of a CPU is avoided only after 1.5 to 2.8 s, and the starved loop needs up to 1 s more to move its shards. |
| 63 | One no-wait call ended as `UNAVAILABLE` | One follower was killed 170 ms after the other got a 300 ms round trip. The lease probably lapsed until its extension had committed. |
