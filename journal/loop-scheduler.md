# One scheduler for each event loop

## Problem

Five queues chose what a loop ran next. Three were in the server, where the simulator had a different imitation, and two counted messages with rules added for single loads.
Under CPU overload, holders' calls waited in one queue with new transactions.

## Design

`engine/scheduler` gives each class of work a weighted share of the loop's measured time (start-time fair queueing). The simulator's clock advances by the cost of each input, so it runs the same code.

| Old mechanism | Now |
|---|---|
| Probe share of 128, plus one for each other message | A weight |
| Bulk share of 128, plus up to 512, plus 8 for each lock request, doubled after 500 ms | A weight |
| Both shares divided by 8 above 10 ms of input delay | Gone: heartbeats no longer wait in that input |
| A cost of one more for each 256 bytes received or caused | Measured time |
| Bulk messages held for 1 ms from 50 ms into a burst | Background work may fill 1 ms of a round |
| A copy of each urgent message in a second inbox, 512 early deliveries, and suspension beyond them | An index into the one queue, and a weight |
| An inbox for messages to the loop itself, with 4 nested rounds | A class with a weight |
| 200 µs of client calls for each batch, and the exemption of refusals | Calls have a weight, and new transactions wait after their admission |
| 20 ms of input once it was 250 ms old | Input gets as long as the last timers and flush took, up to 20 ms |
| Timers held after a pause until all earlier input was processed | Held for 10 ms, in which the control lane is read |
| The simulator's 64 inputs an iteration and its search for urgent ones | Gone |

| Kept | Why |
|---|---|
| Bulk messages by shard, and their probes last | A shard's fences share a Raft entry, and pins do not expire behind probes. |
| 32 urgent writes and 4 early flushes an iteration | They bound system calls and syncs, which cost other threads' time too. |
| The shared flush and the pacing of iterations, in the server | They decide when sockets are written and threads wake, not what runs. |

Earliest-deadline-first was rejected on paper: a burst of 60,000 bulk messages ages together, and would then block all other input.

## Experiments

The host's load average was 30 to 95 on 32 cores, so the choices were made in the simulator.

A random graph of 20,000 members on five loops, at 8 µs an input; longest cycle in seconds, three seeds:

| | Old queues | Background time of 0.2 ms | 1 ms |
|---|---|---|---|
| Bulk weight 1/8 | 1.26-1.31 | 1.47-1.53 | 1.33-1.37 |
| 1/2 | | 1.43-1.55 | **1.32-1.40** |
| 3/2 | | 1.47-1.53 | 1.31-1.45 |

Alone, a mass resolution depends on its batches and not on the weight. The weight matters beside other load.

`simulate load --limit cpu --target-rate 10000 --seconds 4`, which offers twice the capacity with 1 KB rows; one seed:

| | Goodput/s | Cycle p99, ms | Admitted p99, ms | Bystanders' p99, ms |
|---|---|---|---|---|
| Old queues | 10,574 | 20.9 | 158 | 194 |
| Deferred starts, whose delay marks at shards too | 7,680 | 12.5 | 53 | 104 |
| **Their delay marks only at their coordinator** | 10,877 | 19.6 | 64 | 136 |

In the second row, the busiest loop starved its own starts, and then marked every transaction that used its shards. With the default target rate, whose CPU is five times slower,
cycles stayed at 27 ms, and admitted transactions fell from 150 to 117 ms. A deferred start has no cost of its own in this model.

Starts first had a weight of 1/32. A start is so much cheaper than the messages that it causes that no weight is both safe and starvation-free, so they now follow the round: 16 if it drained, and otherwise one.

Real processes on the busy host, alternated, where noise exceeds any difference:

| | Old queues | Scheduler |
|---|---|---|
| CPU per commit at 20,000/s, small rows, three nodes, µs | 163, 166, 178 | 167, 170, 170 |
| `dense-60000-on-1000`, longest cycle, s | 3.2, 1.3 | 1.0, 1.9 |

### Misses

**The target of 20 ms at twice the capacity is met only in the simulator.** `chaos --faults none --nodes 3 --shards 120 --duration 8s` with 1 KB rows, on eight cores that the generator
and other programs also used (load average 40), one run each; both passed `verify` without an election:

| Offered/s | Commits in the median second | Short cycles, p50 / p99, ms | p99 of detect, decide, release |
|---|---|---|---|
| 12,000 | 10,678 | 4.3 / 17 | 9, 11, 5 |
| 50,000 | 21,250 | 38 / 146 | 72, 79, 54 |

All three phases grew alike, although probes and pins overtake the loop's queue and releases do not. That suggests waits for a core, which no order within a loop can avoid. It was not profiled.

At five times the capacity with 16-byte rows, the simulator's goodput is 74% of the best, against a required 85%. It was 81% of a lower best: 1,684/s then, and 1,801/s now.
The model charges a whole input for each first call that is only delayed.

## Pauses of a whole node

On separate machines, nodes were silent for over 500 ms while their heaps grew. The suspects were a pass over the admission backlog and allocation assists. `GODEBUG=gctrace=1` showed the
collector's first pause instead: the heap prefaulter spent nearly all its time in a function that cannot be preempted. It now yields after each page.
The longest pause of two runs fell from 323 and 232 ms to 17 and 30 ms, on the busy host.

## Memory

`uniform` with 8 KB rows at 60,000/s, about 15 times the capacity of three nodes on 12 shared cores, took 46 GB on one node, with 468 elections.
Links and inboxes held under 100 MB. The saturated generator answered late, so admission took its transactions for slow clients and admitted 60,000 to 80,000 on each node.
Their commits then waited for credit, at the coordinator and at the shard. No admission rule can prevent that, because a slow client may commit at any time.

A loop now stops reading the streams with unfinished commits once those have 32 MiB. In two runs of 35 s, nodes stayed below 4.6 GB, without an election. The live heap was 1.6 GB, of which the row store had 1.1.
Commits in a blocked stream still wait behind its new transactions, so at this overload their latency is seconds.
