# Resolving tens of thousands of cycles at once

## Problem

Sweeps bounded the messages, but load A at 60,000 on 1,000 took 2.2 to 4 s, and 40,000 upgraders 1.8 to 3.6 s. Timelines from the event logs
showed 20,000 victims a second on 20 busy loops: a millisecond of loop time for about 45 messages. Pins took up to 244 ms, and 5% expired.

The profile was flat. A quarter was socket writes and wake-ups, because every detector message was urgent. Most of the rest was cache and TLB misses:
a lookup in a 3 MB map costs 225 ns on these virtual machines, and the first touch of a huge page several milliseconds.

**Floor.** A victim with five shards and a cycle of 3.4 needs 37 detector messages, 7 others, and 13 Raft commands on three replicas. At
3 µs for each on cold memory that is 250 µs, or 80,000 victims a second on 20 loops. The best 80 ms of a run reached 85,000; whole runs reach 35,000 to 40,000.
Going lower needs one fence for many victims, which changes the protocol behind P7. That was not built.

## Steps

Milliseconds from the closing wait to the last decision. Each row is one run and includes the rows above. The host was shared, and equal code varied by a third.

| Step | 300 on 50 | 10,000 on 1,000 | 60,000 on 1,000 | 40,000 upgraders |
|---|---|---|---|---|
| Before (af15fc5) | 24 | 615 | 4,048 | 3,619 |
| Bulk messages in their own queue; pins after fences; holders joined only by a plan | 50 | 590 | 2,446 | 1,669 |
| Larger rounds; no first probe above 128 holders; stoppable timers | 30 | 431 | 2,541 | 2,141 |
| Refresh before the plan; a plan in 198 ms instead of 433, in larger slices | 21 | 236 | 1,499 | |
| Local messages handled at once; half the share | | | | 1,565 |

Without the first probes, the sweep finished while only a quarter of the waits existed. Its plan needed a second, which aborted survivors
of the first and needed a third. That is why the third row gained nothing until the refresh.

## Too little CPU

On ten cores the fourth row still collapsed: 2,614 victims in 12 s, and 5,179 `LOCK_LOST`. There were three feedback loops.

| Loop | Change |
|---|---|
| Pins queued behind probes and fences, expired, and were repeated. Presumptions ended, so hundreds of sweeps planned the same graph. | Probes come last and precede the fences, so the backlog consists of probes, which hold nothing. While replies are slow they are not repeated, and no sweep starts. One run then finished in 9.5 s, with 531 `LOCK_LOST`. |
| The planning loop gave 2 ms of each iteration to its input, and fell 2 s behind. | 20 ms once input is 250 ms old. |
| Routes end during the backlog. Their return repeats every request, with 20% of the CPU. | **None.** Keeping a route for 2.5 s while its node sends anything left that share unchanged, and was dropped. Probably leases lapse, because heartbeats wait in the same backlog. |

So the collapse remained, until [loop-pacing.md](loop-pacing.md). Of three runs with the first change, one finished; the others, which also had the second, ended after 12 s with 14,154 and 11,973 `LOCK_LOST`.
The second change has no measured gain by itself. Rounds count victims and not their shards, so victims that each hold hundreds of shards are hardly paced.

A delay-based window was rejected on paper again: beside peak load, a round trip takes as long as under congestion.

## Wrong guesses

- *Upgraders beside peak are limited by the round of 1,024.* With 4,096 they took 3.2 s instead of 2.8 on that host. The rate alternated
  between 7,000 and 24,000 a second. In a run without other load, page faults on a growing heap took 45% of the loop; it allocates 14 KB per victim.
- *Small plans can use the paced queue too.* Twenty victims on one shard then took five rounds.
- *Any partial plan may wait for a refresh.* A 2,000-member chain then delayed a dense group beyond 60 ms.
