# Contention control

## Problem

On 300e835, three random locks on 10,000 rows gave 39,000 commits/s with 1,000 clients and 440 with 10,000, and a stall or
burst left a table collapsed for good. Gollard's healthy traffic has 60,000 waiters, so the textbook rule (close a gate
while blocked holders outnumber running ones) would throttle it. P9 forbids aborting a holder.

The figures below, unless marked real, come from a throwaway queueing model: 20 gates, 2 ms round trips, 8 ms commits,
an ideal detector, one seed. Its later runs used the real `admission` package.

## Finding a signal

Closed loops at a fixed concurrency N. "Blocked again" is the share of the time after a transaction's first granted wait that it spends in further waits.

| Load | N | Commits/s | Victims per commit | Blocked | Blocked again |
|---|---|---|---|---|---|
| 3 of 10,000 rows | 1,280 | 57,777 | 0.00% | 37% | 20% |
| | 2,000 | 16,942 | 0.03% | 87% | 75% |
| | 10,000 | 157 | 6% | 100% | 100% |
| The same, sorted | 10,000 | 103,978 | 0 | 85% | 46% |
| 3 rows, Zipf 0.7 | 320 | 6,771 | 0.00% | 59% | 4% |
| | 2,000 | 2,436 | 0.14% | 97% | 93% |
| 5% hold for 1 s, 100,000 rows | 10,000 | 35,404 | 0.00% | 77% | 53% |

Victims are useless as a signal: goodput has lost 70% before they reach 0.03%. The blocked share is 37% at one load's optimum and
over 85% at another's. Blocking *again* separates them, and is zero in a queue or a chain.

## Gates tried

| Design | Result |
|---|---|
| Limit from the blocked-again time of finished transactions | Failed. With 10,000 clients it engaged, but stayed at about 150/s: **a full table does not drain**, even with the gate shut. With 2,000 it never engaged (13,000/s). Samples arrive only when transactions end, which is what stops. |
| Shards send a notice per wait; limit from instantaneous counts; onset also when entrants wait on many rows | About 40,000/s at a target ratio of 0.1, and 55,000 at 0.04, from 2,000 to 60,000 clients. Sorted locking loses 20% against no gate. |
| Weighting a blocker by the square root of its queue | No gain. |
| Onset from the entrant count alone | False positive: 20,000 healthy txn/s fell to 1,300 beside short queues and short chains behind 3 s holders. |
| Onset also needs 20% of recent first requests to open an entry queue | Fixes that, but a stall then filled the table (3,726 victims against 357): rows that already have an entrant gave no evidence. |
| The same, and joining entrants counts while many holders are blocked | At full weight the stall is caught (459 victims), but the healthy mix dipped to 12,600/s. Half weight is kept. |

Waiting entrants do not count toward the limit unless many holders are blocked. Otherwise one healthy queue would use up a table's limit.
A controller per table, on one node, was rejected without building it: it would pool samples and allow a limit below one per loop,
but needs reports from every loop and a failure protocol.

### Slow start

Twenty reads and a write at Zipf 0.99 show no conflict until the first transaction reaches its 21st lock. Real: 801 commits/s with 100 clients,
156 with 2,000 and none with 60,000, because the whole burst was inside by then. No signal can help, so growth above the recent peak is now limited unconditionally.
In the model, 60,000 clients then commit as much as 100 (about 1,050/s), and a load with 30 ms of think time per lock starts at 9,300/s instead of
collapsing for 4 s. The healthy mixes wait 20-40 µs per transaction on average, all of it in the first moments.

Counting a blocked holder as 0.02, 0.3 or 1 runner gave about 61,000, 57,000 and 49,000 commits/s on 10,000 rows, and a mean delay at the gate of
90-150, 35-82 and 8-11 ms after the skewed stall below. 0.3 is kept.

## Queue order matters more than the gate on skewed tables

Zipf 0.7 at 15,000/s, hottest row held for 5 s, with 0.6 ms round trips. The real cluster with the first row's design never recovered (9,626/s).

| Class 2 is | Commits/s in the seconds after the stall | Victims |
|---|---|---|
| Granted a row while others stayed queued | 5,777, 3,181, 3,464, 5,516; 60,000 delayed after 12 s | 156 |
| The same without a gate | 12,436 falling to 7,819 | 263 |
| Holds a row with 4 or more waiters now | 8,539, 5,872, 8,380, 8,675 | 159 |
| Five levels by queue length | 9,295, 6,211, 8,366, 9,213 | 149 |
| **Has had any waiter, as a probe shows** | 11,743, 30,236, 17,470, 15,399 | 15 |

The wrong guess was that long queues matter most. A holder with one waiter is often the link through which a long queue
waits. The detector's first probe along each edge already carries exactly that bit, so the rule costs no message. It also
raised the uniform case from about 55,000/s to 63,000. Letting a passed class advance after 2 arrivals instead of 16 collapsed the
skewed case; 64 and 256 gained nothing under the final rule.

## Deadlines

A lock timeout does not collapse a row, because a granted wait keeps it. A context deadline does: every grant comes just before the
cancel. Late entrants are moved to the back rather than failed, so no new outcome exists and an idle row still serves them.
Real: 84 commits/s on a row with 10 ms holds, against 0-2.

A lock timeout did collapse a table: a delayed call was admitted at its timeout, to get a free row or the holder's name, so the gate only
shifted the arrivals. With 3,000 arrivals/s, each 6 reads and 4 adds on 500 rows (ten cores, one run each), a 200 ms timeout gave 70 commits/s
against 680 without one. Ending the call at a limiting gate gave 700 against 950. It ends as `LOCK_TIMEOUT`, because clients retry `OVERLOADED`,
which would multiply the caller's limit. With a 300 ms context deadline, goodput varied between 100 and 380; that was not changed.

A late entrant first stayed last for good. A deadline hint ends no wait, so it starved while the row had any other waiter. It now advances like the other classes.

## Loads that broke the gate's assumptions

An independent check changed only the keys of two loads. *Stall* is 5 reads and a write on 1,200 rows at 2,500/s, with one row held for 3 s.
*Burst* is 12,000 clients that lock 3 of 8,000 rows. Real commits/s, one run each:

| Variant | Before | After | Cause |
|---|---|---|---|
| Stall, a private `order/N` row first | About 60, no recovery | Recovers in 1 s | No first request ever waited, so there was no entrant. |
| Stall, UUID keys | About 100, no recovery | Recovers in 1 s | `a`, `fe`, `bdc` were tables, each with too few samples. |
| Burst, keys `name@example.com/balance` | 200 | 17,000 | A gate per row. |
| Burst, keys `cus_XYZ` | 110 | 20,000 | The same. |

Waits for the first row of a later table are not simply counted as entrants: entrants are exempt from the limit, which would remove the gate from two tables
locked in opposite orders. They are evidence only while others are blocked *after* a grant there. Counting any other blocked holder instead
let chains across two tables close the gate. Sampling by lock position would also cover a private first row in the contended table itself. It was not
built, because chains whose members take different numbers of locks look the same.

Giving a name a gate only after 8 distinct keys would put all small tables behind one gate, and on a large cluster every table is small for one loop.
So unconfirmed names share a gate only while there are many.

A second check found two more. Clients that first read one shared row queued behind its writer as exempt entrants, and were then granted at once: goodput fell
from 4,911/s to 54. Counting queued readers toward the limit cured that run (3,000-4,300/s), but would let one healthy queue use up a limit, and does nothing at an open gate.
A bound on the readers of that one row replaced it. In the model, eight variants with writers that hold for up to 3 s all collapsed without it, and none with it.
Real: 3,000-4,500/s, and 1,100-3,200/s with a writer that holds for 1 s.

A busy one-row table shared the closed gate of 104 unconfirmed names, and committed nothing for 3 s.
A name with over a sixteenth of such transactions now keeps its own gate, and that table kept 229-287 commits/s.

Still open: 2,000 clients that start at once, think for 300 ms with a private row, and then lock 4 of 300 rows, commit about 150/s. All are holders before
the first conflict, and until then look like the members of a barrier.

### Think times

Growth of 40% per 10 ms assumes that conflicts show within a few ticks. Model, 12,000 clients at once, commits/s in the eighth second:

| Longest step while locks are being taken | Private row and 3 of 8,000, 10 ms per lock | The same, 30 ms | 5 reads and a write on 1,000, 10 ms | The same, 30 ms |
|---|---|---|---|---|
| 10 ms | 43 | 19 | 87 | 39 |
| 50 ms | 10,433 | 100 | 1,209 | 130 |
| **100 ms** | 15,026 | 7,316 | 1,117 | 67 |

The third load's best is about 1,200, and the fourth is not rescued. The healthy mixes' mean delay rose from 22-37 µs to 29-58 µs.
Real: 6,000 clients with 5 reads, a write and 20 ms per lock went from about 100 commits/s and 4,105 victims to about 800 after 4 s, and 80 victims.
The burst with a private first row went from 120 to 14,000, but still collapsed in a run where the machine was short of CPU.

## Results on real processes

On a quiet 32-core host, at e3e19ac: 53,314, 57,982 and 59,259 commits/s on 10,000 rows with 1,000, 10,000 and 60,000 clients. At 0892fd8,
`gollard` kept 98.6-99.8% beside the two stalls and 10,000 random-order clients, and the read-write stall recovered in 8 s beside it. The skewed stall did not: with
the latency of a loaded cluster its hottest row is probably offered more than it can serve.

An earlier table in docs/performance.md was from 6280059, on a host whose CPUs waited 43-493 s per run instead of 0-17. It was much worse,
mostly because of the host: on a quiet one, af15fc5 kept 90-98% of its best goodput in both closed loops, and `gollard` 95-99%.
The real causes are in [overload.md](overload.md#charging-overload-to-a-table) and [stalled-queues.md](stalled-queues.md).

Short cycles are slower than in 300e835. Alternated at e24b76b: an idle 2-cycle takes 1.25-1.31 ms against 0.85-0.89. At 0ffc1a0, which has the gate, sweeps and
stored evidence but no lock reclaim, the peak figures were still level (three alternated runs each):

| | 300e835 | 0ffc1a0 |
|---|---|---|
| CPU per commit, µs | 155-159 | 158-163 |
| 2-6 members, p50 / p99, ms | 1.72-1.98 / 6.9-15.7 | 1.77-2.13 / 7.5-10.1 |
| Commit call p99, ms | 13.1-23.4 | 13.8-16.6 |

## Two failed hours

`scripts/soak.sh` passed for 150 s with 38 faults. Two attempts at an hour did not finish. The first, at 6c4e3fa, ran on a host that took over half the CPU and was
stopped after 9 minutes. The second, at 4031174 on 8 dedicated cores, collapsed for good after 210 s; see [retry-storms.md](retry-storms.md).
