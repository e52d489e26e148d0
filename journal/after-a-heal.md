# The backlog after an outage

## Problem

On 1,000 machines, cycles that closed within 3 s of a heal took up to 4.5 s. Ten one-core servers reproduce that for 0.3 core-hours a run: 20 shards,
`gollard` at 5,000 txn/s, machines 97% busy, and two 5/5 partitions of 4 s. One cycle needed seven attempts. A round trip took about 150 ms, and
the pins lasted only 70-150 ms, because a pin ends with its leader's lease, which slow heartbeats shorten.

Calls without a route had passed admission while they caused no load, and all started at the heal. Leaderships returned 3 s later, which stops
each shard's detector for several round trips.

## Options

Longest cycle that no fault affected, in seconds, with one value per run. The builds also differ in unrelated changes; the first three rows alternated.

| Variant | Runs | P3 violations |
|---|---|---|
| Unchanged | 2.23, 2.04, 2.65 | 4, 1, 7 |
| Admitted first requests are paced | 1.66 | 0 |
| The same, and leaderships return five times later while heartbeats are slow | 1.18, 1.27, 1.50 | 0 |
| First calls wait before their gate and are paced; returns three times later (chosen) | 1.35, 1.14 | 0 |

A factor of five exceeded the replication tests' 20 s for two successive returns. Transactions that hold a lock are not paced, because P9 forbids that.
Pins are unchanged, so a lasting round trip above about 150 ms on a local network still delays resolution. None of this was run on 1,000 machines.

Two of these runs also had 8 and 4 P9 violations, about 6 s after the heal. A reader of a lost staged commit was itself staged on another shard, failed its vote, and aborted
two to four more readers. Such a reader is no longer staged.

## Refusals among the open transactions

Seven machines lost 160 open or committing attempts in three faults, but had only 65 `LOCK_LOST` in all. At least 95 were therefore refused as `OVERLOADED`,
which can only be first calls. A partition of the one-core servers refused 211 of that kind. Overload no longer refuses a first call that begins again.

One machine does not show this, probably because first calls take under a millisecond there. Killing one of seven nodes at 110,000-120,000 txn/s lost 13 of 86,000 and 7 of 92,000
before the change, and 19 of 96,000 on a later build. None was refused. Most belonged to the planted cycles or the rebookings, where a victim loses its answer with its resolver.

## Soaks

`scripts/soak.sh` on one 8-core machine, about 75% busy between faults:

| Build | Duration, faults | Longest unaffected cycle, s | Result |
|---|---|---|---|
| af15fc5 | 10 min, 109 | 1.45 | Passes |
| Before the pacing | 20 min, 203 | 2.31 | **62 P3.** The three examples followed a restart of all nodes, when the backlog filled the `read-write` table. |
| With the pacing | 5 min, 68 | 1.76 | Passes |

In the last, 14,000 first grants came within 0.5 s of such a restart. A route is ready before its shard has opened, and each gate's slow start had grown by 40% every 10 ms without
any answer. A new gate now waits for answers. Applying that to all gates was rejected, because one failed shard would then delay its whole table.

Only restarts of all nodes and partitions, 1 s apart, keep the cluster down for most of the time. The backlog then grew to 310,000, and `verify` reported **6,167 P3 and 12 P9.** Every call that began
again bypassed its gate, although the failed node had never admitted most of them, which gave 73,000 waiters. They now bypass it only if it has no backlog.

That was not enough: the next soak had **312 P3** in 9 minutes. A restart had erased the `read-write` gate's limit, and about 2,400 transactions started on its 1,000 rows within a second. The slow start takes
its fast steps whenever no grant came in the last 10 ms, which is usual on a slow node. A new gate with such a backlog now steps once in two transaction durations.

| Only restarts of all nodes and partitions (4033916) | Duration, faults | Longest unaffected cycle, s | Result |
|---|---|---|---|
| 5 s apart | 3 min, 27 | 0.38 | Passes |
| 1 s apart | 2.5 min, 39 | 1.33 | Passes, with at most 9,200 waiters |

The host took up to 22% of the CPU during the failed run with 1 s, and none during this one, so not all of the difference is due to the changes.
