# A busy node runs on common ticks

## Problem

With `gollard` and 1 KB rows, an iteration of a loop served 1.4 commits, and a commit caused 0.7 writes to peers. Sockets, wake-ups and schedulers took a third of the CPU time.
The [busy interval](saturated-loops.md#the-busy-interval) should have prevented that, but it never applied to this load. Each probe ended it, each contended grant suspended it for 4 ms,
and every iteration ended with a write to all peers and clients. Each loop also had its own phase, so four loops wrote four times per interval.

## Design

All loops of a busy node begin at the multiples of one interval, and the last to finish writes once to each socket. Urgent input runs an iteration at once, but that writes only its urgent frames.
After a contended grant, a client's calls do the same, and only their replies are written. The completed syncs that a resolution waits for count as urgent; they used to wait for the interval.

## Options

All nodes changed a setting every 0.7 s, in random order, and each figure is the median of 8 to 12 windows. `gollard` with documents, at 70,000 a second on five nodes and 32 cores.
The host withheld 7% of the CPU time in the first table's run, and 28% in the second's. Their commit calls took 34 to 60 ms whatever the setting was.

| Setting | CPU per commit, µs | Iterations; writes to peers, per commit | Mean cycle, ms | Kept |
|---|---|---|---|---|
| No interval | 287 | 0.45; 0.71 | 24.0 | |
| **Ticks of 2 ms** | **268** | 0.26; 0.57 | 22.4 | Yes |
| Ticks of 3 ms | 272 | 0.28; 0.58 | 26.2 | No |
| A holder's call also writes to all peers | 291 | 0.28; 0.85 | 25.7 | No |
| Each loop is locked to a thread | 272 | 0.22; 0.58 | 26.3 | No |

| Prototypes | CPU per commit, µs | Iterations; writes to peers, per commit | Mean cycle, ms | Kept |
|---|---|---|---|---|
| The busy interval | 269 | 0.33; 0.58 | 30.7 | |
| That, with writes to sockets at least 2 ms apart | 266 | 0.34; 0.49 | 28.2 | No |
| Ticks of 2 ms | 251 | 0.17; 0.41 | 32.4 | Yes |
| Between ticks, only the urgent input runs | 274 | 0.17; 0.44 | 35.2 | No |
| That, and a probe's first two hops wait for ticks | 252 | 0.15; 0.40 | 27.8 | No |
| Its first four hops | 244 | 0.16; 0.36 | 29.1 | No |
| Nothing is urgent: the upper bound | 240 | 0.15; 0.20 | 35.7 | No |

So half of the remaining writes are the detector's, and all of them cost 4%. Probes that wait would no longer overtake a backlog, unless the format had another flag.

## The price

Small rows, on an undisturbed host. The interval rose from 0 to 2 ms between a mean utilization of 45% and 60% in these runs.

| Load | Without ticks | With ticks |
|---|---|---|
| `uniform` at 120,000 a second: CPU; commit call; utilization | 153 µs; 7.4 ms; 68% | **127 µs;** 11.5 ms; 55% |
| Beside it, commits a second of a row with 50 clients | 584 | 727; 357 if holders' calls wait for ticks |
| The same, after a row of a second shard | 231 | **172** |
| A closed loop of 300 clients: commits a second; utilization | 38,000; 44% | 36,800; 44% |
| Of 1,500 clients | 92,500; 61% | **76,600;** 49% |

A closed loop turns latency into a lower rate, and the short intervals at which it settles save nothing. So the thresholds were raised to 55% and 65%, and [later](regressions-of-the-commit-path.md#ticks-on-a-node-with-spare-cpu-time) to 65% and 80%.
A hot row whose holders have their coordinator on another node passes on once in about three ticks.

**Wrong guess: iterations are the cost.** A quarter of the iterations saved 4% on three nodes, as long as urgent frames and syncs stayed as they were. Packets and syncs are what costs.
