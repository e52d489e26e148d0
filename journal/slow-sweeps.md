# Sweeps on a slow cluster

## Problem

With too little CPU, dense graphs collapsed instead of slowing down. Load A at 60,000 on 1,000, on ten shared cores, started
6,771 sweeps and sent 1.9 million probes in 8 s, for 2,102 aborts. Message counts per interval showed four feedback loops:

1. Budgets are rates, so a lock with 300 holders probed them repeatedly before its suspension. Sweep messages waited 3 s behind those probes.
2. Claims expired during a slow sweep, and each suspended lock started another.
3. Sweeps were too old to merge by the time they met, so hundreds planned the same graph.
4. Each of 400 resolvers kept at least one attempt running, and forgot its backoff whenever its queue emptied.

## Options

The simulator's input cost was raised from 2 µs by a local patch. The graph has 4,000 members with five shared rows each, on 400 shards; one seed.

| Changes | Longest cycle and messages per edge at 20 µs | At 30 µs |
|---|---|---|
| None | 6.8 s, 49 | 17.7 s, 87 |
| For 1, 2 and 4 | 1.9 s, 17 | 4.2 s, 30 |
| For 2, 3 and 4 | 2.3 s, 21 | 5.9 s, 35 |
| All (chosen) | 1.4 s, 15 | 5.4 s, 32 |

The simulator does not clearly favor the change for 3. It is kept because only with it did a real sweep collect all 1,000 locks.
On ten cores of a shared host, 30,000 on 1,000 took 9.9 and 10.8 s with 16,400 and 530 `LOCK_LOST` before, and 8.6 and 3.4 s with none after.

## What remains

- 60,000 on 1,000 still collapsed on those ten cores; see [loop-pacing.md](loop-pacing.md).
- If a sweep's shard fails, its claims last up to 1 s instead of 500 ms, if the sweep was that old.

## Silent shards

A sweep kept all its claims for about 500 ms while it waited for an unreachable shard. It now gives up all but its first root after about 100 ms.

The graph search then found a violation of P3, in 1 of 1,500 graphs. After a partition, every new sweep ended by a merge for over a second, and none planned.
A long round trip extends a sweep's merge age to 4 s, and it accepted roots that it had long since reported and planned. A sweep now
refuses offers once it has given up its claims, or its first plan is 500 ms old. That graph then took 963 ms, and 1,500 new ones passed.
