# The old flow-control mechanisms

Release e513714 had a separate limit for each load that had failed, and still admitted more than its disks could write. Admission, byte credits, a disk scheduler,
a control lane and a loop scheduler replaced them; [docs/flow-control.md](../docs/flow-control.md) describes the result. This file is the index of what went and what stayed.
The linked entries have the measurements.

## Replaced

| Old mechanism | Replaced by | Entry |
|---|---|---|
| Gates: tables from a key's spelling, three onset signs, the census, the limit that followed the blocked ratio, and its floor | Classes, marks and one window per limiter | [Admission](admission.md) |
| Slow start by think time, slow start of a restarted node, pacing after an outage | A window that starts small and doubles | [Admission](admission.md) |
| At most 16 queued readers per row | Readers whose class blocks later grow the window only by ending | [Admission](admission.md#stalls) |
| Demand per table, the surge pacer, the shedder, four load levels, refusal on network delay | CPU marks | [Admission](admission.md) |
| 256 KiB in flight per follower, the 4 MiB burst window, refusal above 32 MiB of unapplied proposals | The log window | [Byte credits](byte-credits.md) |
| The commit window, the reply window, the read pacer | The link window | [Byte credits](byte-credits.md) |
| Fixed chunks of a replica copy, refusal of restored rows above 8 MiB, fixed scan pages | Bulk windows, and the credits of a commit | [Bulk credits](bulk-credits.md) |
| Compactions at 2 MiB/s; the write sizes of checkpoints, imports and new log segments; unbounded large reads | One piece in flight per disk | [Disk scheduler](disk-scheduler.md) |
| Probe and bulk shares in messages, their division under delay, their cost per byte, and the hold of bulk messages | Weighted shares of measured time | [Loop scheduler](loop-scheduler.md) |
| Separate inboxes for urgent and local messages, 200 µs of client calls, 20 ms of old input | Classes of the same scheduler | [Loop scheduler](loop-scheduler.md) |
| Timers held after a pause until all earlier input was processed | 10 ms in which the control lane is read | [Control lane](control-lane.md) |
| Pins of a fixed duration | Pins that follow the round trip | [Pin duration](pin-duration.md) |

## Kept

| Mechanism | Why |
|---|---|
| Refusal of a long admission backlog | Nothing else bounds its memory. |
| `max_open_transactions`, and a shard's bound on locked rows | Slow holders use memory without causing a mark. |
| Queue levels, stall notices, late entrants last | They order holders, which admission may not delay. |
| The client's retry budget | Refusals can still multiply. |
| One entry above 2 MiB at a time | It bounds the CPU time of an iteration, also for entries without credit. |
| Deferred reads of a session, and the gateway's memory budgets | They follow a client that does not read, which no peer can measure. |
| The size limit of a staged commit, now 16 KiB | A staged commit takes no credit. |
| Intervals between snapshot holds | Holds cost time and no bytes. |
| The scrub's maximum of 4 MiB/s | The documented period of a scrub depends on it. |
| At most 500 to 1,000 log syncs a second | It saves CPU time. |
| The pacing of [bulk resolutions](bulk-resolutions.md), with their messages by shard and their probes last | Pins would expire in a backlog, and a shard's fences share a Raft entry. |
| 32 urgent writes and 4 early flushes an iteration | They bound system calls and syncs, which cost other threads' time too. |
| The shared flush and the [pacing of iterations](loop-pacing.md) | They decide when sockets are written and threads wake, not what runs. |

One fixed limit is new: a loop stops reading the streams with unfinished commits once those have [32 MiB](loop-scheduler.md#memory), because a slow client may commit at any time.

## On seven machines

`gollard` at 120,000 a second on seven 8-core virtual machines, one run each. Hosts differed between rows, with up to a third of a machine's CPU stolen.

| Build | Rows and disks | Commits/s | Finding |
|---|---|---|---|
| e513714 | 1 KB, uncapped | 110,000 | 0 to 174 elections: the heap prefaulter held up garbage collections. |
| First with credits | 1 KB, uncapped | 65,000 | The same with unlimited windows. CPU marks after each pause of a loop emptied the admission windows. |
| The same | 1 KB, capped | 39,000 | 2,830 writes a second of 32 KB: operations were the limit. |
| Bounded decrease, compression | 1 KB, uncapped; capped | 75,000-90,000; 65,000 | For 20 to 45 s, on an empty store. |
| b32a5ec | 1 KB, capped, 10 million rows, 10 minutes | 48,000 | No violation or election. Cycle p99 79 ms; e513714 had 600-690 ms and failed `verify`. |

So the promises now hold there, but the rate is below the 58,000 that e513714 reached with its clients limited, in a shorter run. At a quarter of the load the
volumes already do 2,700 operations a second, of 18 KB each. Fewer and larger syncs are the next step. The uncapped case was not repeated on the last build.

On one machine with one disk, six runs with 1 KB rows had a cycle p99 of 96 to 1,008 ms, and one violated P3. Its cause was not examined.
