# Detecting overload

## Problem

Overload must refuse new transactions and never end admitted ones (P9). Without faults, a garbage collection, a stall or
a burst must refuse nothing. The number of open transactions cannot be the signal: 60,000 healthy waiters cost no CPU.
So the signal is queueing delay on the event loops, in the manner of CoDel. One overloaded loop makes its whole node refuse,
both as coordinator and for first lock requests on its shards.

## Experiment

Five nodes (one loop each, 400 shards) pinned to four cores that other programs also used. `uniform` at 90,000 txn/s for
10 s without retries, about four times what they could carry. One run of each version.

| | First version | Second version |
|---|---|---|
| `COMMITTED` | 259,616 | 321,342 |
| `OVERLOADED` | 12,132 | 578,380 |
| `UNAVAILABLE`, `LOCK_LOST`, `OUTCOME_UNKNOWN` | 627,974 | 0 |
| Commits/s in seconds 5-10 | 0-2,790 | 18,724-22,149 |
| Elections in 14 s | 389 | 0 |
| Most open transactions (sampled each second) | 693,361 | 20,410 |
| Largest resident size of a node | 756 MiB | 214 MiB |
| Commit call p50 / p99 | 1.3 s / 48 s | 0.21 s / 1.3 s |

The second version also held with all five nodes on one core at 30,000 txn/s, about 11 times capacity: no elections, only
`COMMITTED` and `OVERLOADED`, and no refusals in the second after the one in which the load stopped.

On an idle 32-core machine with the final settings, `uniform` scheduled at 600,000 txn/s for 10 s (the generator shared
the cores) committed a median of 338,324/s and refused 1,158,408 of 6 million. No transaction had a fault outcome, and
the five nodes together peaked at 7.0 GiB.

## First version, and why it failed

An iteration processed the whole inbox. Overload was a delay above 50 ms for 500 ms without interruption, and one iteration
counted for at most 75 ms, so that a stall could not trigger it. Its unit tests passed. The wrong guesses:

- *Iterations stay short.* Under overload each one is longer than the last. Seven of them took about 3 s, and the first
  warning came at a delay of 581 ms, next to an election timeout of 600 ms.
- *An overloaded loop is never idle.* When the whole machine lacks CPU, the goroutines that fill the inbox wait for a core
  too. Each idle moment restarted the 500 ms.

## Second version

These were changed together, so there is no figure for each.

1. An iteration takes at most 2 ms of input. Heartbeats and replies leave on time, and the delay is sampled often.
2. Time above 50 ms fills a 300 ms budget, and time below drains it instead of resetting it. One iteration adds at most 25 ms.
3. A delay that is falling by 10% of the elapsed time is the backlog of a stall, and does not start an episode.
4. Within an episode the threshold is 15 ms and applies at once. The episode ends 1 s after the last such delay.

## Limits

- A burst of more than about 350 ms of work for one loop cannot be told from overload. The input that waited in socket
  buffers during a long pause of the process is such a burst.
- A process that gets almost no CPU for 300 ms is overloaded at any rate of transactions.
- Queues in front of the inbox (HTTP/2 flow control, the client) are not measured. `max_open_transactions` bounds those cases.

## Cycles under a retry storm

Admission bounds new transactions, but a refusal also needs the loop, and each session may queue 1 MiB of calls. Probes waited behind
them at every hop. With five nodes on 8 cores and `gollard` at 360,000 txn/s for 10 s, with up to 20 attempts each, `verify` found 18 late cycles.

Giving probes priority was rejected: a probe must not overtake the lock request that it follows. Instead client calls got their own
queue (2f342bd). A loop takes 200 µs of them after each batch of other input, in units of 64 calls instead of 512. The two were changed together.

| | One queue (one run) | Two queues (three runs) |
|---|---|---|
| 8 cores: 2-6 members, p50 / p99, ms | 255 / 931 | 39-43 / 106-135 |
| Longest lifetime, ms | **2,960** | 351-661 |
| Commits in the median second | 48,000 | 31,000-45,000 |
| Longest transaction with its retries, s | 55 | 47-60 |
| 32 cores, peak plus 240,000 txn/s: 2-6 members, p99, ms | 403 | 89-96 |
| Longest lifetime, ms | 1,599 | 466-575 |
| Peak without overload: p99, ms (one run each) | 13.0 | 13.0 |

Throughput during the storm did not improve, and may be lower. It is about half of what the same nodes commit once the retries subside. Handling
calls, refusals included, is only 9% of the profile, and liveness queries about 200,000 waiters are 13%. The generator, with two million open
transactions, was itself up to 51 s behind its schedule. A retry budget in the client was not tried.

## Charging overload to a table

The second version refused every table. 40,000 upgraders of one row saturated one of twenty loops for 3 s, and `gollard` beside them had 94,677 attempts refused.
On a host that was short of CPU it kept 20-68% of its goodput beside such loads. Refusing on and off at 15 ms also wastes capacity: there,
commits fell from about 100,000/s to 76,000-94,000 once refusals began.

| Option | Why not |
|---|---|
| Equal shares, or refusing the table with the most CPU time | `gollard` has nine tenths of the work, so it would be refused first. |
| Timing the work of each message by table | The same result, and two clock readings per message. |
| A longer onset alone | A burst would wait in the queues that all tables share, and a lasting overload would still refuse all. |

What marks the cause is that its demand *rose*. Those rules have since been [replaced](admission.md). The slow start was part of the problem: it grew by 40%
per tick whatever the load, so it handed a burst to shards that then refused it. Three versions of its response, beside peak `gollard`, one run each:

| Slow start while the loop is behind | 100,000 in 0.5 s: refused attempts | 240,000/s for 8 s: `gollard`'s refused attempts, and goodput |
|---|---|---|
| Pauses while arrivals surge | 20,296 | 125; 84% |
| **Shrinks 5% per tick until the backlog ends, and grows as usual in between** | 2,590 | 0; 93% |
| The same, and grows by only 8 per tick | 0 | 4,871; 84% |

The first version stopped pausing when the burst's arrivals ended, and released its backlog at once. It also failed to answer calls that the coordinator
refused: the unit tests ended at the gate, and only a real client showed it. `gollard` had no refusal beside the burst, and none beside the upgraders with the second version.

The third version was rejected. Every table surges for its first 3 s, and on a busier machine `gollard` itself was throttled then and could not catch up.
It stayed a surge, and had 96,161 attempts refused beside the second load, against none with the second version. The figures for loads alone in docs/performance.md
were taken with the third version, which differs only while a table is throttled.

Beside a lasting overload `gollard` is hardly refused, but falls behind by up to 1.5 s. Its generator shares the saturated machine with a second one that schedules 240,000/s.

One table at four times the capacity of 8 cores, with retries, is no worse for the later refusals: no election, 815,000 commits against 740,000, and a commit p99 of 0.7 s against 1.7 s.
The newer binary also had other CPU savings.
