# Periodic work for each transaction

## Problem

The hour of `scripts/soak.sh` had cycles of 47 s and `UNAVAILABLE` outcomes long after its faults. Two short cases show the same, each with five nodes and their generator on 8 cores.

- **A backlog.** All nodes are down for 40 s under the soak's load, and the generator stalls for 5 s while they return. Admission then started 150,000 transactions at once.
  One node is paused for 2 s, 8 s later. The backlog never drained: a few hundred commits a second, 12,000 late cycles of up to 33 s, and up to 5,000 P9 violations.
- **A burst.** `scripts/measure-graph-burst.sh` closes 25 `dense` graphs at once beside a saturating load: 5,348 late cycles without a fault.

A CPU profile blamed the liveness sweep for 11% and the coordinator's check for 3%, and showed little else. Counts of each kind of message, by second, showed the cause.
These are the peaks of one event loop, whose main lane then queued for 1 to 3.4 s:

| Message | A second | Why |
|---|---|---|
| `OutcomeQuery` | 39,000 | Each lookup repeated its queries to 400 shards after 100 to 800 ms |
| `FailureQuery` | 35,000 | Repeated every 100 ms |
| `Claim` | 37,000 | Repeated after 0.5, 1 and 2 s |
| Probes | 150,000 | Each resumed holder caused a `Repair` of its whole shard |
| `LivenessQuery` | 6,600, of up to 19% of the loop's time | It listed every transaction twice a second |
| `DecisionQuery`, `Decision` | 5,000 | Repeated in each sweep |

With a queue of 2 s, a timer of 100 ms sends twenty copies, most of which cost a Raft entry. The queue thus sustained itself.
At 8 MiB it also stopped the reading of the sockets, so pins and probes could no longer overtake it.

## Design

- **A request is repeated after a link reset or a change of leader.** A shard that cannot answer holds it until its transaction changes (`held_requests.go`).
- **One ping per pair of event loops** finds failed coordinators. The limit of 96 pings in a sweep, for 1,000 machines, now applies to a loop instead of a table.
- **Audits follow events.** The old sweep also found every lock whose release was missing, whatever the cause. `spec/repetition.pml` has the causes that I knew.
  The simulator's leak check found two more: a request that was replaced after `LOCK_LOST` and then canceled (3 of 600 seeds), and a link reset while a lock request waited in an opening (1 of 2,000).
  `simulate scale` on 300 nodes found a third: a message to a leader that has been replaced, whose loss resets no link of its successor.
  So an audit without a cause remains, every two minutes. That is later than the simulator's timeouts, and hides nothing from it.
- **The coordinator's check parks waiting transactions.** It reads 24 bytes for each, in sequence, and confirms each route once. Timers and lists for each shard would make that constant, but need a hook in every lock call.
- **A resume probes only its own locks** (`Detector.RepairHolder`).
- **A draining node asks once** about each transaction, and the polls of fences share a budget of 20,000 a second for each loop.
- **Searches for a leader use the control lane,** so a backlog no longer delays them while `timers.unavailable` runs. A view has a timestamp, because a redirect on the main lane can be older than an answer on that lane.

Not chosen: a digest of the open transactions in each ping, which differs whenever a message is in flight; and exponential backoff everywhere, which still sends five copies into a queue of 3 s.

## The scheduler

Without the timers the backlog drained, but 9,426 cycles were still late. The queue was now real work, and three rules let it delay the detector:

- A fence is a Raft entry, and cannot overtake earlier appends. Those waited among the lock requests. Raft messages now have a queue of their own.
- Client calls had the same share as messages, although each causes several times its cost in messages. Their share is now 1/16 while messages are late.
- Probes and sweep reports got only 1 ms of a round once the other queues were empty, after which 16 new transactions started. On saturated cores a round takes over 10 ms,
  so 100 ms of probes waited for a second. Late probes now get the whole round, stop new transactions, and count as CPU delay for admission.

## Results

One run each, on 8 cores of a busy machine. The backlog was measured with the old admission, which starts it.

| After | Backlog: P3; P9 violations | Longest cycle | Commits in the last 35 s | Burst: late cycles; longest |
|---|---|---|---|---|
| Nothing | 11,882; 5,153 (13,167; 0) | 33.6 s (22.6 s) | 35,000 (53,000) | 5,348; 2.8 s |
| No timers | 9,426; 0 | 18.5 s | 136,000 | |
| The queue for Raft, and the share of calls | 731; 0 | 3.4 s | 294,000 | |
| Late probes | 4; 0 | 3.0 s | 278,000 | 0; 1.8 s |

With the budget for widely shared locks, below, the backlog had no violation in one run, and its longest cycle took 1.7 s. The 4 were in a graph of thousands of members during the pause.
With admission credits, which remove the trigger, two runs had none, with 0.4 and 0.7 s, and drained in 19 and 22 s.

My first script for the burst showed no violation on the old code: admission delayed the members' first locks until the load had ended.

## Dense graphs

Each lock of a dense graph probed its 30 holders up to three times before it swept: about half of a burst's messages, and the sweep made them useless.
The widely shared locks of a loop now share a budget. In three runs each, the longest cycle fell from 1.8, 1.8 and 2.2 s to 1.3, 1.5 and 1.6 s.
In the simulator (`TestDenseGraphsBesideASaturatingLoadAreBrokenInTime`), it takes 0.56 s, and 7.7 s without the rules for late messages.

Three alternated runs of the previous release and of e07114d, while three other clusters filled the machine's remaining cores:

| Cores for five nodes and two generators | Late cycles of 13,000, before | Longest | After | Longest |
|---|---|---|---|---|
| 8 | 9,017 to 12,783 | 3.2 to 5.1 s | 0, 0, 3 | 1.7 to 2.1 s |
| 6 | 10,718 to 12,259 | 3.7 to 5.3 s | 0, 12, 1,387 | 2.0 to 2.7 s |

Goodput of `read-mostly-2000` and `random-order-10000`, and the victims of `dense-2000-on-200`, stayed within the range of the runs or improved.
A graph that is still forming needs a second sweep, which waits for the first one's resolutions. Starting it unless pins expire was worse:
on 6 cores, 2,545 to 4,752 late cycles against 372 to 1,731, in four runs each. Another pair of runs, on a busy host, had thousands either way, also on 8 cores.
What stands in the way is CPU time: each node has under one core for 1,400 victims, each with five fences, pins and a certificate, and the loops are busy throughout.

## A killed leader

A shard served again 0.64 s after a kill, of which 0.5 s was the election timeout. But the peers' dials are refused within 100 ms, and only the lease of 400 ms must pass.
A follower now campaigns after a refusal once a heartbeat is overdue, so the election and the opening overlap the lease. A power loss still takes the timeout.

`scripts/measure-kill.sh` on 8 cores, in ms: the transfers' p99 in the worst second.

| Rate | Kill, before | After | Return, before | After |
|---|---|---|---|---|
| 12,000/s, this change alone, two runs | 850, 881 | 599, 624 | 263, 476 | 200, 364 |
| 18,000/s, near the capacity of a full machine; the previous release and e07114d | 1,420 to 10,609 | 906 to 992 | 3,186 to 10,089 | 1,063 to 2,898 |

The return is still slower than normal, which is 50 to 100 ms at 12,000/s. I did not trace it.
