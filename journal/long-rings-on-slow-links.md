# Rings of 64 outlasted 2 s at a round trip of 80 ms

**Found by** a model tester, with the command in [deadlocks.md](../docs/deadlocks.md#long-cycles): 25 of 60 rings were late in a rerun, the longest at 3.16 s.

**Bound.** 2 s are 50 message delays. A shard's knowledge of a path at most doubles with each, so 64 members need 6, and the pins and the release 3 more. 2 s is thus reachable.

**Cause.** Jumps come from probes that have already passed 8 members. In a ring of 64, the winning probe is ahead of most of them, so it took 47 delays in the median and up to 79.

**Fix.** On a slow network every wait collects its own jump of 8, all in parallel. The health monitor reports the round trip, and only if the peers have it among themselves too, so one slow node causes no scouts.
A trailing probe also keeps its path when it passes a jump. It used to store a segment at each, and the trace paid a hop for every one.

| Members | Simulated median and maximum before, s | After |
|---|---|---|
| 16 | 1.05; 1.17 | 0.89; 0.97 |
| 64 | 2.06; 2.70 | 1.33; 1.41 |
| 128 | 2.14; 2.86 | 1.85; 1.98 |
| 300 | 3.06; 3.38 | 2.62; 2.90 |

These have 20 seeds (5 for 300), and one coordinator. On real processes, seeds 7 and 8 of the command pass, at most 1.49 s.
Jumps only propose cycles, and the models omit them. With scouts forced on at any round trip, 600 random simulations passed.

**Tried.** Jumps from 4 members instead of 8: 2.34 s at most, and every network would pay for it.

**Cost.** At least nine more messages for a wait in a long chain, only from a round trip of 40 ms.

**Open.** Rings of over about 128 at 80 ms. With `--faults kill`, 1 of 259 rings of up to 64 was late (5 before), at 3.3 s. `TestVeryLongRingOnSlowLinksIsBrokenInTime` is the expected failure.

**Tests.** `TestLongRingOnSlowLinksIsBrokenInTime`, which passed 30 seeds at up to 1.8 s, and `TestRoundTripIsReportedOnlyWhileMostNodesHaveIt`.
