# Stalled queues

## Problem

Two loads still collapsed after the work in [contention-control.md](contention-control.md).

- `skewed-stall` beside peak `gollard`. A lock call takes 4 ms there, so the hottest row serves fewer than its 217 requests a second.
  Goodput was 14,700/s *during* the stall and decayed afterwards, to 2,458/s after 14 s. The stall was not the cause. The excess collects as blocked holders,
  most of them get a waiter in time, and class 2 becomes a first-in, first-out queue of several seconds. The holder of the tenth hottest row waits in it too.
- A table of UUIDs whose transactions start on a private row. No first request waits, and no table name changes, so the gate saw nothing.

The model in `admission/model_test.go` (real gates and lock queues, 20 loops, an ideal detector) reproduces both.

## Queue order

Zipf 0.7 at 15,000/s. Mean commits/s in seconds 11-22 of the model, for two seeds:

| Who gets the row | 6 ms per call | 8 ms per call |
|---|---|---|
| Five classes, as before | 8,400-9,800 | 3,500-4,100 |
| The same without a gate | 11,000-11,300 | |
| Each new waiter moves its holder to the front | 6,400 | 2,300-2,900 |
| Most locks held, within the class | 9,500-10,500 | |
| Most locks held, ignoring the class | 2,200 | |
| Most direct waiters, known exactly | 11,500-11,800 | |
| Most waiters at depths 1-3, known exactly | 14,700 | |
| Stall notices to the holder alone | 9,300-11,700 | 3,700 |
| Stall notices through four holders, into a first-in, first-out class | 14,200-14,600 | 10,800 |
| **The same, to the front of class 2** | 14,600 | 14,000-14,100 |

The wrong guess was again that a holder's own waiters matter. What matters is the path: a busy row often waits for the hot one through a
holder with a single waiter. Exact sizes would need a message for every change of every queue. A notice is sent only by a queue of two or more that has not moved
for 50 ms, so a chain sends none, and a healthy queue of 300 about 20. Last in, first out works because a busier row repeats its notice sooner.

Letting readers that hold locks pass a queued writer lost 11% on five reads and a write, and 20% on `read-mostly`.

## The notice as a sign for the gate

A blocked holder with a stalled queue occurs in neither a queue nor a chain, whatever the keys are. Model, commits/s in the second half of a run:

| The gate counts a notified holder | Private row and 4 of 2,000, 4,000/s, after a stall | Zipf 0.7, 6 ms | Private row and 3 of 8,000, 12,000 clients, 10 ms |
|---|---|---|---|
| Never | 70 | 14,600 | 310 |
| Always | 3,200-5,500 | 12,200-13,200 | 12,700-17,500 |
| Once notices and first conflicts reach 20% of transactions | 100-5,100 | 13,500-14,600 | 10,200-14,700 |
| **While 35% of transactions wait** | 5,900, which includes the backlog | 14,600 | Not run |

The last rule also recovered three sizes that it was not chosen on. It could replace the rule for later tables, but reacts later: 260-340 victims against about 50. So both stay.

Halving the gate's target ratio gained 3% on five reads and a write and 18% on `random-order`. It lost 14% on sorted locking and 8% where 5% of transactions hold for a second, and was not kept.

## Real processes

One run each. The UUID loads ran on 10 cores, with one row held for 3 s.

| Load | Before | After |
|---|---|---|
| `skewed-stall` beside peak, last second | 2,458 commits | 14,532; no second below 14,185 |
| A private UUID and 4 of 2,500, 2,500/s | About 90/s, no recovery; 765 victims | Recovers in 1 s; 32 victims |
| A private UUID, 5 reads and a write on 1,200, 2,000/s | About 150/s, no recovery; 3,516 victims | Recovers in 1 s; 61 victims |

Two later runs of `skewed-stall` beside peak, with another seed, missed the recovery criterion. Their median seconds had 14,646 and 14,714 commits, but
the first fell to 12,396 nine seconds after the stall and to 9,372 in its last second. Queue order postpones the decay. It cannot serve a row beyond its capacity.

## Not built: passing a closed gate on free rows

The gate knows only the first key, and a free first row is exactly how a table fills. A second gate for first keys that were not seen recently would separate
the two kinds, but a loop sees 150 of a 1,000-row table's first keys a second. It would need far longer than a stall to learn them.
