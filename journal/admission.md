# Admission

## Problem

The gates of e513714 guessed a table from a key's spelling, and had a rule for each load that had failed. They delayed bystanders for
seconds, still missed collapses, and knew nothing of disks and links. One limiter per class replaced them; [flow-control.md](../docs/flow-control.md#admission)
has the result. This file has what the first version of that limiter got wrong.

Unless marked *real*, figures are from a throwaway driver that ran the production engines and the `bench` workloads in simulated time: 5 nodes of 3 loops,
0.3 ms per client call, 1 ms per sync, one seed. The same driver was built against e513714 for the *gates* columns. The host had a load average of 25 to 90 on
32 cores, so real runs varied by 30% and decided little. *Waiters* is the peak number of waiting transactions.

## The old mechanisms

| Mechanism | Now |
|---|---|
| Tables from a key's first word; identifier detection; second words | Deleted. Classes, and the hash of the first key. |
| The gate's three onset signs, and its census of entrants and blocked holders | Deleted. Marks. |
| The limit that followed the blocked ratio, and its freeze while a table filled | Deleted. The window, and the slot rules below. |
| Slow start with its steps by think time | Deleted. The window doubles per round. |
| Slow start of a restarted node | Deleted. Every window starts small. |
| At most 16 queued readers per row | Deleted. Readers whose class blocks later grow the window only by ending. |
| Demand per table, surges, the surge pacer and the shedder | Deleted. `CPUMarker` marks by share of the work. |
| The four load levels of the event loop, and refusal on network delay | Deleted. Both delays give CPU marks. |
| Pacing of the backlog after an outage | Deleted. Calls wait for their route without a slot, and then pass the window. |
| A gate's floor of four starts a second | Deleted. It follows from the slot timeout and the lowest window. |
| Refusal of a backlog by its count | Stays, with a bound in bytes beside it: nothing else bounds its memory. |
| `max_open_transactions`, and a shard's bound on locked rows | Stay. They bound memory that slow holders use, which gives no mark. |
| Queue levels, stall notices, late entrants last | Stay. They order holders, which admission may not delay. Without them a skewed table never recovered ([contention-control.md](contention-control.md)). |
| The client's retry budget | Stays, since refusals can still multiply. Waiting for it no longer uses an attempt. |

The last change fixed the calls without a deadline that failed in a 30 s outage. *Real:* 1,000 of 1,000 commit, within 1.5 s of the restart, with no quorum and with no node.
A commit that is in flight when the outage begins still ends as unknown after `OutcomeTimeout`.

## Upgrades

Two upgraders of one row were marked, so a counter ran with a window of 2, and two round trips per commit. With more at once, all but one are victims and retry with
one exclusive lock, which takes one round trip. Waits on one row join no two queues, so they no longer count, and only a group of upgraders above a bound is marked.

| `counter`, 3,000 clients | Gates | Bound 8 | Bound 16 |
|---|---|---|---|
| Commits/s | 1,201 | 1,066 | 1,327 |

*Real,* with the clusters running at the same time so that they had the same noise: gates 1,107 and 1,295; bound 16, 869 and 946; **bound 32,** 1,003 and 1,313.
Those runs also showed clients that starved in the regular limiter, while later arrivals passed through the contended one. A backlog now follows its key.
Without any bound, the group would grow to all clients, and its resolution with it. That was not run.

## Stalls

The slot timeout keeps slow clients and long queues at their rate. During a stall it also replaced every waiter each 250 ms, and most newcomers wait only once, without a mark.

| Rule for a waiter's timeout, in a class with many marks | `read-write`, 3 s stall: waiters; victims | What else happened |
|---|---|---|
| (Gates) | 618; 49 | |
| No growth | 2,180; 929 | |
| It counts like a mark | 1,221; 239 | Bystanders of `held-fee-row` in one class: p99 262 ms |
| And its first key becomes contended | 1,123; 234 | Those bystanders: 6 ms |
| It removes its slot; shared waits too; the floor is a quarter | 650; 56 | At a round trip of 6 ms, gollard's cycles kept 80% of their rate. A pause of 280 ms dissolved chains for 3 s. |
| Only while nothing ends; otherwise it grows | Not run | Three exclusive locks on 1,000 rows did not recover: 7,816 waiters |
| Removal in proportion to the share of marks | 671; 44 | Cycles 83%; four exclusive locks did not recover |
| **Removal if it is a marked or shared holder, or nothing has ended** | 568; 33 | Cycles 96% (gates 94%); chains unaffected |

How long the evidence lasts went wrong twice. Without an end, the members of a barrier were admitted at 20 a second for good, after an earlier burst of marks.
With 4 s, a stall of 20 s admitted its whole backlog (16,423 waiters; gates 1,403). It now lasts while marked transactions of the class are open (1,202).

Readers behind a stalled writer are granted at once, without slots. At 3,000/s behind a 3 s writer, they then caused 7,615 victims (gates 52); now 30. Limiting all readers so
stopped plain readers of a held row, so it needs evidence that the class waits for later locks.

## Marks that do not depend on the window

The controller assumes that fewer transactions get fewer marks. Gollard's rebookings conflict within their own voyage. At a round trip of 6 ms, 24-45% are marked
without any limit, and they are delayed although that gains little (96% of the offered rate; gates 97%). Tried without gain:

- Ignoring the marks of retries, as in Karn's algorithm. It helped the cycles less than the last rule above, and the rebookings not at all.
- Weighing a mark by the share of blocked slots. Rebookings have 34%, close to the 37% at which `random-order` is fastest.
- More growth per unmarked transaction. With 10,000 `random-order` clients, 0.1 gave 146,000 commits/s, 0.15 gave 164,000 and 0.25 gave 81,000 (gates 160,000). 0.125 is kept.
- A floor of a quarter slot for all marks. Four locks on 20 rows rose from 202 commits/s to 337, but `read-mostly` fell from 969 to 792.

## Pauses

On seven machines, gollard with 1 KB rows fell from 110,000 commits/s to 65,000, with idle CPUs and classes "delayed by the CPU". Those machines pause a loop for 30-100 ms about once a second.
Each mark removed half a slot per 10 ms of delay, so one pause could empty a window. Pauses of whole nodes did not reproduce the loss of goodput, in the driver or with `SIGSTOP`.
Now a queue that drains is not marked, and the marks of one round trip remove at most a quarter. In `simulate load` at twice the capacity, p99 of admitted transactions in ms:

| Limit | Unbounded | Excess delay / slot time (Little's law), at most a quarter | **At most a quarter** | At most 12% |
|---|---|---|---|---|
| CPU | 118 | 177 | 120 | 130 |
| Disks | 68 | 111 | 93 | 168 |
| One shard's disks | 36 | 67 | 56 | 75 |

Goodput was equal. Little's law weakens itself: the slot time includes the queue.

The machines then reached 75,000-90,000 commits/s, still 70-80% busy. The driver reproduced that with 35 loops, of which a random one ran at a quarter of its speed for
200 ms, every 60 ms. A few heavy marks in most round trips outweighed the growth. The weight of a CPU mark now rises with the age of its queue:

| Weight | Goodput at 79% of the capacity | CPU use | Admitted p99 at 1.8 times the capacity, without slow loops |
|---|---|---|---|
| By the delay alone | 75% | 69% | 179 ms |
| **At most 1, plus 1 per 100 ms of standing** | 98% | 85% | 180 ms |
| Plus 1 per 300 ms | 98% | 85% | 182 ms |

The same bound for credit queues raised the admitted p99 under a disk limit from 88 to 109 ms, and was not kept.

## Large windows

The share of marks was averaged over 64 transactions. A window of thousands forgot its congestion within milliseconds, and doubled between two bursts of marks; a queue that began to drain
stopped marking too. The average now covers a round, and a standing queue marks until it is short. *Real,* 3 nodes on 9 shared cores, 1 KB rows beyond capacity, one run per figure:

| | Commits/s | p99 of the wait that ends in `DEADLOCK`, ms |
|---|---|---|
| 64 transactions | 41,000; 42,000; 43,000 | 570; 450; 298 |
| Half a round or one, and marks until the queue is short | 45,000; 57,000; 36,000 | 322; 142; 210 |
| Gates, while the host was idle | 66,000 | 350 |

Most marks in those runs came from credit queues, although the CPU was the limit. They need repeating on a quiet host.

## Classes

The default class was first the caller of `RunTransaction` and its function. A program that passes all bodies through one wrapper then has one class, and its bystanders waited
2.4-3 s behind `tenant-orders`. The stack of the first lock call separates them. Within one class, a transaction that begins with a new key cannot be told from
its bystanders at that time. Delaying it at a later, contended key could; that was not built, because it hides a wait from the detector.

## Still open

- 3,000 clients that start at once, and take four of 2,000 rows at 100 ms each, commit about 30/s instead of 260 (gates 10). Even the initial windows, used again at each timeout, exceed that table.
- 2,000 clients that first conflict after 300 ms commit about 200/s (gates 330).
- `settlements` commit 155 of 200/s (gates 184): sorted locks tolerate more marks than one in five.
- In such simultaneous runs, `random-order` with 10,000 clients kept 68-84% of the gates' goodput, and `orders` 80-87%. The host was short of CPU, and a commit took 7-13% more of it. The driver shows 97% and 103%.
- A generator that stalls for over a second looks like a barrier, and its backlog is admitted.

## Noise or loss under contention

Alternated pairs of 6 s against e513714, with five nodes and the generator on six cores, and at most 5% steal time. The old release alone varied by a factor of two between rounds.

| Case | Each pair | Judgment |
|---|---|---|
| `orders-4000` | 90, 77, 86, 98, 105, 78, 125, 132% | Noise |
| `random-order-1000` | 104, 111, 98, 66% | Probably noise |
| `read-mostly-10000` | 69, 124, 84, 89% | Undecided |
| `random-order-10000` | 88, 72, 94, 72, 79, 73, 111, 79, 90, 77, 77% | A loss; de0bd97 had 87, 81 and 87% |

In the last case the CPU is the limit, and a commit takes about a quarter more of it. About 490 transactions wait instead of 780, so smaller batches are the likely cause. This was not profiled.
