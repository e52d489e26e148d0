# Late transfers on machines that change their speed

**Problem.** [Twelve machines](latency-between-machines.md) committed the whole peak with a fifth of their time idle, but in 9 to 28 of 60 windows over 1% of the transfers took over 500 ms.
One percent of a window is 1.2 s of one node's arrivals.

## What the machines' own metrics showed

| Finding | Evidence from the ten minutes |
|---|---|
| Steal time is only half of the noise | One machine's speed changed twofold with under 6% steal time. While it was fast it got 49 leaders instead of 33, and then needed 3 s to lose them. |
| Admission hides the deficit from the balancer | That node's load was 1.02-1.09, against 0.75 on its peers, while its backlog grew to 4,800 |
| Why transfers were delayed | The node's own CPU 53%; a disk or a follower's lag 25%; no mark 18%; another node's CPU 3%; a link 1% |
| A follower with 50% steal time lagged without being saturated | It led nothing, 11% of its time was idle, and its lag reached 1.2 s |

Two more causes were read from the code. A client learned of a moved leader only from its ping, once a second. And its backlog followed only from 256 calls per stream, which was 5,120 per node there.

## The model

`noisy_machines_test.go` has 11 nodes of two loops at 60% load, with round trips of 6 ms, transfers, queues and chains. A host stops each loop, the tunnel and the log's thread independently.
Seven machines change their speed every 4-6 s. With pauses in periods of 40 ms, the old code showed what the machines had: 11.5 moves a second, a chain p99 of 16-18 s, and late windows, 10 of 12 here.
**95% of the late transfers had spent most of their time before their first lock.** The model is harsher than the machines: its healthy nodes often exceed 90%, and a window has a tenth of the samples.

## Changes

| Change | Case | Late transfers before; after |
|---|---|---|
| A reply carries the new placement, and any backlog follows at once | One node loses 55%; one seed | 5.6% of 16 s; 5.0% of 10 s. Its follower's windows collapsed in both. |
| That, and windows that tolerate jitter | Mixed noise; 3 and 4 seeds | 5.8%; 1.4% |
| A lag counts only once a window has held entries back | One node loses 55%; 6 seeds | 1.2%; 0.7% |
| An overloaded loop sheds leaders at once | Mixed noise in periods of 25 ms; 4 seeds | 1.2%; 0.4%. Without the delay of admission in its signal, 0.7%. |
| A first call that is unanswered after 100 ms follows its leader too | The same; the 2 worst seeds | 0.7%; 0.3% |
| Peers count as overloaded for 0.8 s instead of 2, and by the same loop only | Mixed noise; 4 seeds | 0.5%; 0.2-0.3% in four later builds |
| A completed relief needs new evidence | One of five nodes at half speed, in a closed loop; 6 seeds | 9-11 moves; 7-9 |

Any change to a schedule moves one seed's result by a factor of two, so only sums over seeds mean anything.

| Without a gain | Result |
|---|---|
| A relieved node takes leaders back after 20 s instead of 5, and counts as 10 points busier | A quarter fewer moves, but 0.5% late instead of 0.4% |
| Relief by the moving averages only from an excess of 25 points | 15% fewer moves; 0.6% late |
| A node's steal time is remembered for 20 s | 0.3% late instead of 0.2%. Real machines, which have more spare time, may still gain. |
| A window's cut for an overshoot is undone if its bytes then arrive twice as fast | No clear gain, and a link that lost half of its bandwidth broke a cycle after 2.6 s |
| An overloaded loop sheds 20 points more | 28% more moves; 0.7% late |

So the moves stay at about 9 a second. The model's speeds change 1.4 times a second, and each change needs about four.

**An overload is not a pause.** The first detector took two late checks for an overload, and one pause of 150 ms made both late. A message now counts only with its delay since the last check, and a loop with a light load is ignored.
**Nor is it an even overload.** A closed loop on four equal real nodes moved 44 to 114 leaders, because most were not overloaded at the same moment. With a required excess of 20 points, three runs moved none.

## Jitter

A window trusts the best sample of a round, but a host's pauses delay whole rounds. It shrank, had fewer samples, and shrank further. No smaller window removes such a delay, and a standing queue does not
fall by tens of milliseconds within a round trip. So the peak of such falls is added to the target.

| Allowance | Idle link with 40 ms of jitter | Saturated disk with 5 ms of jitter: queue p99 |
|---|---|---|
| None | 34 KiB/s | 29 ms |
| Half of the largest fall between two samples | 34 MiB/s | 42 ms |
| The largest fall within a round, beyond 20 ms | 72 MiB/s | 48 ms |
| **The same beyond 30 ms, remembered for 32 rounds** | 74 MiB/s | 31 ms |

**The first version allowed 120 ms, and fed back.** On a link full of 1 MiB reads, a longer queue varies more. In three seeds of `simulate load`, the cycles' p99 rose from 119-278 ms to 510-1,422 ms, and one violated P3.
With 50 ms, and no jitter from fragments, it is 84-294 ms. A link full of 1 KB rows still has 253 ms instead of 154 in one seed.

Removing the quarter of a lag that stays in flight was tried, since it exists for erratic disks too. Rows of 120 KB on a slow disk then needed over 5 s to show that node's lag, so it stays.

## Real processes

`scripts/measure-noisy-machines.sh` ran 36,000 a second on twelve nodes of two cores, with a round trip of 7 ms. Four nodes are stopped for up to 45% of the time. The host also stole 0-11%, and not equally in all runs.

| Three alternating runs of 30 s | Before | After |
|---|---|---|
| Runs with late transfers | 1 | 0 |
| Transfers' p99, ms | 1,136; 335; 299 | 317; 313; 249 |
| Chains' p99, s | 19.0; 17.5; 16.3 | 18.0; 17.4; 15.3 |

## The queues in a chain's hop

Six nodes of four cores ran 45,000 a second with a round trip of 7 ms and no injected noise, with up to seven staged members in a row. Each row is one run of 12 s.

| Setting | Lock call p50, ms | Queues' p99, s | Chains' p99, s |
|---|---|---|---|
| Default | 12.8 | 8.0 | 10.0 |
| The generator uses all its processors, and three times the loops | 12.6 | 8.0 | 9.9 |
| That, and the client does not pace (9% steal time) | 12.2 | 8.2 | 10.5 |
| That, and the nodes have no ticks (10% steal time) | 12.7 | 7.8 | 10.0 |
| Only the nodes have no ticks | 12.6 | 8.0 | 9.9 |
| A fifth of the rate | 10.0 | 7.2 | 9.1 |

**Wrong guess: pacing and the generator's few processors are those queues.** All load adds only 3 ms to a hop of 17. What remains is round trips and the hosts' pauses, so no priority for holders was added.

## What remains on twelve machines

A run of 170 s with the first version had one node killed, and two others with bursts of 50-68% steal time. Its windows had 0-1.4% late transfers, and chains and queues kept their limit.
A third of the delayed transfers waited for their leader's own credit, a third had no mark, and 23% waited for their node's CPU.

| Cause in the two worst windows | Evidence | Proposed, and [replaced](#the-windows-had-collapsed) |
|---|---|---|
| A starved follower's lag stops some shards, whose commits then fill all slots of their loops | While it lagged by 1 s, two healthy nodes held 2,000 and 3,600 transfers at a load under 60% | Such commits give up their slots, and only first calls on those shards wait |
| A starved leader's own windows shrink, which is no overload of its loops | It kept five leaders for 2 s at 55-63% steal time, and committed 200 a second | Count that delay as an overload while steal time is high |
| Three machines slowed down within 3 s | Each shed its leaders in about 1 s, partly to the next of them | |

## Twelve and 24 machines

Each column is one run on its own machines, with the [method of the earlier runs](latency-between-machines.md), after 20 s of another load. The windows of all generators are added.
`verify` passed both with nothing unverified, in 200 s each, and the final reads matched. **Neither rate is sustained.**

| | 12 x 8, 7a8af930 | 24 x 8, a03411b8 |
|---|---|---|
| Offered, a second | 120,000 | 220,000 |
| Fault | One node killed at 330 s | |
| Limit: the last arrival | 600 s | 300 s |
| Ended: half; 90%; all | 301; 541; 603 s | 151; 272; 304 s |
| Committed | All 72,003,420 | All 65,999,037 |
| Transfer: p50; p99, by generator | 0.05-0.06; 0.20-0.22 s | 0.07-0.11; 0.32-**1.7 s** |
| Windows with over 1% of late transfers; the worst | **1 of 60;** 1.3% | **7 of 30;** 7.4% |
| Chain: p50; p99; late windows | 7.8; 12.4-12.8 s; none | 5.9-6.4; 14.3-**17.4 s; 12** |
| Backlogs that `bench` reports as growing | Chains by 8-11%, after the kill; some queues and rebookings | Chains by up to 77%; some queues and rebookings |
| Commit call: p50; p99, ms | 25; 104 | 43; 164 |
| Cycles of 2-6 members: p50; p99; longest, ms | 27; 91; 780 | 41; 144; 997 |
| Median server until the 90%: computing; kernel; disk; idle; stolen | 38; 28; 3; 27; 3% | 30; 27; 2; 30; 10% |
| Its event loops are busy; a log sync is open | 53%; 42% | 37%; 45% |
| The most stolen from one server | 12% | 35% |
| Per commit: process CPU; written | 367 µs; 7.6 KB | 336 µs; 8.2 KB |
| Leader moves and elections, a second | 4.5 | 7.3 |
| Attempts that ended as `LOCK_LOST` | 62 | 0 |
| Why the last were last | Chains, and holders that sleep | The same |

The twelve machines had less steal time than those of the 170 s above, so their gain is not all the code's. On the 24, the worst windows belonged to single generators: after the first window, three had one with 17 to 50% late, and two had none over 1%.
Their own machines are the probable cause; those were not sampled.

## The windows had collapsed

The ten minutes on twelve machines had one late window. A follower had 50% steal time and 13% idle time. Its reported lag rose from 0.1 to 5.4 s and was back two seconds later.
Two healthy leaders delayed 1,000-1,800 transfers for its *link*. A slow node cannot recover that fast, so the senders' windows had shrunk, and with them its lag budgets.
The model showed no such mark, because its pauses were short. Real round trips also stay high for a while: 5-17 ms by machine, and 14-35 ms for the slowest tenth.

A window takes such a delay for a queue. It shrinks in each round until it is full, and the delay does not fall. So the model now delays a slow machine's packets, by a mean of 22 ms at half the speed
and of 65 ms at 55% steal time, and has three times the bytes. The second figure is a guess from commit latencies. The model then shows the same marks and lags, but far more often than the machines.

| Mixed noise: four seeds of 20 s, or 296,000 transfers | Late transfers | Windows over 1%, of 8 | Moves |
|---|---|---|---|
| Before | 82,986 | 8 | 1,041 |
| A window with spare credit tolerates 40 ms more at a link | 6,546 | 6 | 774 |
| Steal time adds its share of 50 ms to the tolerated delay | 2,545 | 4 | 758 |
| Both | 1,137 | 1 | 706 |
| **Both, and a pause is no overload** (below) | 1,271 | 1, and one of 1.0% | 635 |

Before, 54% of the delayed transfers in the trace waited for credit; afterwards none did. So neither of the two proposals above was built: commits that give up their slots, and a wait for credit as an overload.
Both treat a consequence of the collapse. A follower whose disk really is slow still takes the slots of its leaders' loops until it is avoided.

| Without a clear gain; three seeds of 15 s | Late transfers |
|---|---|
| Twice the reported wait for a core, and the 40 ms | 999 |
| That, and a quarter of a starved follower's lag stays in flight | 848 |
| That wait three times | 1,059 |
| The 40 ms at disks too | 983 |
| The chosen steal term, and the 40 ms only for a window of at most eight times its demand | 2,564 |

**Machines with one event loop keep the old rules.** Their packets saturate the machine, so their delay is a queue. With the new rules, 24 such nodes with steal time violated P3 after a heal in 7 of 28 seeds, against 2 of 28.
The 40 ms alone gave 4 of 12, and for windows of at least 4 KiB only, 2 of 12.

## A garbage collection looked like an overload

A node of the twelve collected every 13 s, with 0.4 core-seconds of work. Means of 532 collections:

| One node, in one second | With the end of a collection | Over 3 s from any |
|---|---|---|
| Load | 0.70 | 0.62 |
| Marks for its CPU | 114 | 5 |
| Moves for relief | 1.26 | 0.06 |

So collections caused about two thirds of the moves for relief, each of which a move for count followed. The backlog of a pause makes two checks late, like an overload, but the loop then runs *above* its usual rate.
The detector now adds up the time of the usual rate that a late loop has missed, and waits until that exceeds 100 ms and still rises, or for five late checks.
With steal time or spare nodes it acts as before.

| Equal machines with collections, two seeds of 20 s | Moves |
|---|---|
| Before | 153 |
| 100 or 150 ms, or five checks | 31 |
| 100 ms, or eight checks | 18; but 848 late transfers under mixed noise instead of 579 |

The model of the first table, whose loops are less busy, has 14, 1, 0 and 0 moves in four seeds, against 127 in all before. `TestSharedNoiseMovesNoLeader` is strict again.

**Saturated loops are late in turns.** In a closed loop on three equal real nodes, whichever was late for a moment passed on about 30 leaders. A loop whose usual load is over 0.95 must now also have lost a quarter of its rate.

| | Real even runs of 15-20 s with moves | Simulated slowness that moves, by seed |
|---|---|---|
| Without that condition | 2 of 9 | 81.0-82.6% in four, before the rule for pauses |
| **With it** | 0 of 9 | 79.6-82.6% in six; mean 80.8% |
| With a third of its rate | | 79.8% in one |
| With it, and a refused relief is repeated after 0.2 s instead of 0.5 | 6 of 11, all six beside other work | 79.6-82.2%; mean 81.3% |
| That, and the demand is multiplied by the load | | 79.7-82.4%; mean 80.4% |

The real runs shared their host, and are too few to prove a difference. The moving slowness has no margin in the simulator.

`scripts/measure-noisy-machines.sh` on three nodes of three cores shows no difference for all these changes. In three alternating pairs at 11,000 a second, the transfers' p99 was 186, 174 and 184 ms before,
and 174, 181 and 175 ms afterwards, with the repetition after 0.2 s. Its stopped processes have neither steal time nor a lasting delay of their packets.

## Chains, and what counts as a growing backlog

After the kill, eleven machines did the work of twelve, with 5.3% steal time instead of 3.4%. Loops were 57% busy instead of 50%, a commit took 29 ms instead of 21, and a chain's member waited 7.8 s instead of 7.4.
By Little's law its backlog was that much higher, and it had no trend: one generator had 16,000-17,900 open transactions before, and 15,200-19,600 afterwards, with 17,500 at the end.

`bench` compared the last 10 s with the 10 s before the first minute ended. It reported 8,182-8,381 against 8,935-9,182 for chains, and up to 360 against 589 for rebookings, which is their noise.
It now looks for a trend within each period between faults, and for a last window above all earlier ones. The old reports lack each stream's series, so they could not be judged again.

A hop was not shortened. Its 1.5 round trips are the grant to the coordinator, the reply and the commit call, which an interactive client needs. Ticks [cost nothing](#the-queues-in-a-chains-hop).
Sixteen staged members instead of eight would save 7% of the round trips, and double what one fault can end.

## Twelve machines after those changes

One run at 9c9a195e, like the one [above](#twelve-and-24-machines), but with eight generators. **It is not sustained either, and is worse,** on worse hosts. All 72,014,362 transactions committed, the final read matched, and `verify` passes with nothing unverified.

| | 12 x 8, 120,000 a second, one node killed at 330 s |
|---|---|
| Ended, for one generator: half; 90%; all. The last arrives at 600 s. | 301; 541; 603 s |
| Windows with over 1% of late transfers; the worst | **8 of 60;** 7.1%. Without two generators with 23 and 37% steal time, 5 of 60. |
| Transfer, for the six other generators: p50; p99 | 0.06; 0.30 s |
| Chain, likewise: p50; p99; late windows | 8.0; 13.4-13.6 s; **3 or 4** |
| Growing backlogs, by the new rule | None |
| Commit call, likewise: p50; p99 | 29; 140 ms |
| Cycles of 2-6 members that no fault affected: p50; p99; longest | 30; 124; 1,449 ms |
| Median server until the 90%: computing; kernel; disk; idle; stolen | 39; 29; 2; 26; 4% |
| Per commit: process CPU; written | 373 µs; 7.7 KB |
| Leader moves, a second | 6.3 |
| Why the last were last | Chains, and holders that sleep |

Three of those five windows followed 496 s, when a second machine's steal time rose from 2 to 63-71%. It still had that at the end. Its leaders left within 2 s, and its lag then reached minutes.
The other ten machines had 11 to 30% idle time, and led 17 to 71 shards each, by their speed. In the window from 380 s, one node's lag rose to 5 s without steal time; that was not traced.
So the changes' gain on machines is not shown.
