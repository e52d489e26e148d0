# 40,000 upgraders beside other load

## Problem

Beside peak load, the last of 40,000 upgraders of one row was aborted after 2.6 s. P3 allows 2 s, and the target is 1 s. [A limit on the queued upgrades](#a-limit-on-the-queued-upgrades) now meets both for the cycles, but **the last call still takes over 2 s.**
During the first steps, the host had 32 cores and a load average of 33 to 110 from other work, so a loop got half to nine tenths of a core, and equal code varied by a factor of 1.8.

## Profile and floor

All victims wait on one shard, so one loop resolves them. Alone, that loop was busy for all of the 1.0 to 1.1 s, at 28 µs a victim:

| Work | µs |
|---|---|
| Detector messages: probe 1.1, fences 3.4, pins and unpins 3.9, abort 2.4, next start 2.4, notices and lift 1.7, others | 16.5 |
| Applying five Raft commands | 3.8 |
| Two lock requests | 3.0 |
| Checkpoints, sockets, pairing | 4 |

No function has over 8%. A victim is touched in about eight separate steps, each of which misses the cache. One fence for many victims would
save the part of 3.4 µs that is not per row, and about 1 µs of applying, since each victim still needs its own fence record, restriction and release. It was not built.
Peak load takes about 60% of the loop, so 1.1 s of work takes over 2.5 s unless the other load yields.

## Steps

The full peak did not fit on that host. These runs use 5 nodes with one loop each, 100 shards and `gollard` at 30,000 a second, which loads a loop alike.
It gives the other loops four times their usual part of the victims. Longest cycle in seconds, in alternating pairs:

| Change | Before, after |
|---|---|
| Hash IDs in registers; sort keys inside the timer heap; restrictions in a flat map; the resolver's own fence as the intent | Alone, the loop's CPU time for four bursts: 5.24, 4.99 s; 5.29, 4.60 s |
| Weight 4 instead of 1/2 for bulk messages | 3.11, 2.29; 4.14, 2.21; 3.25, 3.03 |
| That weight; bulk messages pass the queue of other messages; late fences of upgraders halve no round | 3.99, 2.80; 2.88, 2.09; 2.24, 2.47; 2.74, 2.95; 2.21, 2.90 and 2.00 |

The weight alone left the bulk queue empty for much of the time. A backlog takes eight rounds, and a remote fence took 350 to 490 ms, because its request
and its reply each waited behind all other messages. After the last change it took 20 to 170 ms, apart from one stall. That stall had caused five halvings, which cost about 0.8 s.

The cost falls on the other load: the p99 of `gollard`'s own deadlock waits, over its 12 s, rose from 48-157 ms to 234-464 ms, and its worst second fell by up to a third.

Without other load, one run each, before and after the last row: the upgraders took 1.03 and 1.09 s, `dense-10000-on-1000` 0.63 and 0.42 s, and `dense-60000-on-1000` 1.41 and 1.26 s.
At the full peak, the host served only 27 to 67% of `gollard`. The upgraders then took 3.1 s before, and 4.4 and 4.2 s after, in the two runs that served the least.
In one later run it served 95%, and they took **2.63 s, which still violates P3**. The gain of the last row is within the noise, and needs a comparison on idle machines.

## A limit on the queued upgrades

A row can have any number of readers, so no speed of its loop keeps P3 for all of them. Commit a4f7024 let the loop queue only a bounded number of upgrades that close a cycle.
The other calls wait before the row's queue, and their coordinators repeat them in turn. That shortens cycles and not the burst: **the last client waits about a fifth longer.**

On an idle 32-core machine, beside the full peak with small rows:

| Queued at once | Longest cycle, s | Longest call that ended as `DEADLOCK`, s | `gollard`'s worst second, of 120,000 |
|---|---|---|---|
| No limit | 1.91, 1.94; 2.43 with 6 cores of steal time | 1.99, 2.11; 2.55 | 72,000-98,000 |
| 16,384 | 2.06, 2.07; 1.58 in one round | 2.21, 2.27; 1.88 | 32,000-100,000 |
| 8,192 | 1.44; 1.24 in one round | 2.68; 2.06 | 86,000-98,000 |
| **4,096** | 0.33, 0.45, 0.52, 0.52 | 2.25-2.54 | 99,000-111,000 |
| 4,096, all in one round of the resolver | 0.33-0.47 | 1.95-2.34 | 103,000-112,000 |

Several of these runs had the [rejected changes](one-machine-overload.md#designs-tried) of the scheduler and of `GOMAXPROCS`. The last row was not kept, because it
removes the pacing that other hosts of package `deadlock` rely on. With 16 cores of steal time, the limit of 4,096 gave 0.78 s for cycles and 4.0 s for calls.
100,000 upgraders on three cores had cycles of up to 1.4 s and calls of up to 6.1 s, and no call failed.

**The limit was removed again.** A delayed upgrader is deadlocked like a queued one, but no record shows it, so `verify` reported 0.5 s for deadlocks that lasted 2.5 s, longer than before.
That hides a late cycle from the check of P3 instead of preventing it. The better worst second of `gollard` does not outweigh that.

By the floor above, the calls need 1.2 s of the loop. They would end within 1 s only with less work for each victim, and within 2 s if `gollard` lost more of that loop's shards meanwhile.

## Failed, and not tried

- Rounds that grow with the round trip (Little's law) reached their maximum at once, and mostly lengthened the queues. Dropped after two runs of 3.3 and 3.7 s.
- The Raft messages of small bulk fences still wait among the other messages, at the follower and at the leader. Expediting them is the next thing to try.
- Certificates and their evidence are about a quarter of the work, and only the reply to the client needs them. Deferring them would shorten cycles, and delay those replies.

The last repetition, on twelve cores that other work saturated, took 3.4 s alone and 4.3 s beside 20,000 transactions a second. No further change was tried. `TestBurstOfUpgradersIsResolvedInTime` is an expected failure with a slowed loop.
