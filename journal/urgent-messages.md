# Urgent messages, and what did not lower CPU

## Problem

At peak a short cycle lived 3.6 ms at the median and 11 ms at p99, against a goal of 10 ms. Histograms on one node showed why
a hop took 0.4 ms on loopback:

| µs | p50 | p90 | p99 |
|---|---|---|---|
| From a frame's timestamp to its arrival, the shared flush included | 317 | 582 | 1,511 |
| In the inbox | 46 | 205 | 980 |
| Iteration, weighted by time | 291 | 1,068 | 2,773 |
| Event log sync | 898 | 1,797 | 3,596 |

A probe waited for the end of its iteration, then for the other loops' iterations, and once more for a round in its own loop's inbox
on the way to a local coordinator.

## Change (46a1461)

After each input, a loop writes the frames that contain a detector message, and delivers what it sent to itself. A frame
takes the earlier messages to that node along, so a probe still follows its lock request. Eight such writes per iteration
are allowed; a burst beyond that is batched as before. The simulator sends frames before `Flush` in one iteration of eight.

`gollard` at 120,000 txn/s for 10 s, five nodes and the generator on an otherwise idle 32-core virtual machine. *Steal* is the CPU
time that the host withheld during a run. Above about 10 s it outweighs every option.

| | Lifetime of 2-6 members, p50 / p99, ms | Detect, decide, release, p50 | CPU per commit, µs | Steal, s |
|---|---|---|---|---|
| Before | 3.6 / 11.0 | 1.24, 1.78, 0.41 | 161 | 3 |
| With early syncs ([resolution.md](resolution.md#early-syncs-02b9b78)) | 3.0 / 10.5 | 1.29, 1.04, 0.40 | 161 | 3 |
| **And urgent messages**, two runs | 2.0 / 8.1-8.3 | 0.62, 0.99, 0.20 | 162-163 | 2-3 |
| The same with all files in memory | 1.2 / 4.8 | 0.50, 0.41, 0.16 | 162 | 2 |

The rest is mostly the one virtual disk that five nodes share. With it, loops also spend three times as long in iterations above
1 ms, and the kernel preempts each of those about four times; the cause was not found.

The cost shows where nearly all messages are the detector's. In two alternated runs on a busy machine, both changes together took 4% more CPU on
`chains` in random order, and 7% and 15% more on 6,700 three-member rings a second, whose p99 fell by a quarter.

## Larger batches for everything else (1fe675f, bc0c753)

Probes no longer wait for the shared flush, so other traffic can. Each row adds to the one above; three alternated runs of 10 s at peak:

| | Lifetime p50, ms | p99, ms | Commit p99, ms | CPU per commit, µs | Generator, µs |
|---|---|---|---|---|---|
| Both changes above | 1.9-2.5 | 7.5-14.0 | 12.4-21.4 | 163-165 | 47-48 |
| Replies go with the shared flush | 1.8-2.2 | 7.3-8.0 | 10.7-12.6 | 164-166 | 42-43 |
| That flush is overdue after 600 µs, not 300 | 1.6-2.1 | 6.2-8.4 | 11.9-15.0 | 156-158 | 39-40 |
| 500 log syncs a second, not 1,000 | 1.5-1.8 | 5.2-6.8 | 10.8-13.3 | 153-155 | 39 |

At low rates the last only adds 0.6 ms to a commit, so the limit falls from 1,000 to 500 as a batch grows to 16 KiB. It adds about
0.4 ms to a commit at peak, and a fence waits for the same log.

## Result

01f11a8 against bc0c753, which also has a new row cache and collector settings. Peak is three alternated runs of 15 s with a client history;
the other rows are one shorter run, unless there is a range. `verify` passed on all, and steal was below 8 s.

| | Lifetime p50, ms: before; after | p99, ms | Commit p99, ms | CPU per commit, µs |
|---|---|---|---|---|
| **Peak** | 3.3-3.8; **1.6-2.0** | 9.7-13.6; **5.8-7.8** | 11.4-14.1; 11.8-14.3 | 155-157; 151-155 |
| Peak with fenced victims (`--param extra_rows=1`), after only | 4.7 | **10.1-12.4** | 11.5-12.6 | 158 |
| 60,000 txn/s | 2.5; 1.6 | 6.5; 4.9 | 7.9; 9.8 | 299; 281 |
| 20,000 | 2.0; 1.3 | 4.7; 3.0 | 5.3; 5.5 | 659; 613 |
| 5,000 | 1.8; 1.3 | 4.5; 2.9 | 4.5; 4.7 | 1,576; 1,581 |
| 50 two-member rings a second | 1.07; 0.90 | 1.5; 1.4 | | |

In the last row the victim's lock call went from 2.7 to 2.5 ms. The detector has 1.6-1.7% of the CPU at peak, which excludes its socket writes.

Fenced victims miss the 10 ms goal, with 2.0 messages per wait. Deciding takes them 3.4 ms, because the fence's Raft messages and log sync are not urgent.
Marking them so is the next step; a follower cannot yet tell which entries hold a fence.

## Not kept

One run each, unless there is a range. The code is a patch in commit bff9990.

| At peak, added to both changes | Lifetime p50 / p99, ms | CPU per commit, µs | Steal, s |
|---|---|---|---|
| Profile-guided optimization, from a profile at 50,000 txn/s | 1.9 / 7.4 and 2.4 / 13.5 | 158-159 | 1 and 12 |
| Client writes paced at 1 ms | 2.0 / 7.9 | 159 | 3 |
| Replies sent on a 1 ms timer; the generator takes 37 µs instead of 49, but every call waits | 1.7 / 7.7 | 161 | 1 |
| Five loops | 3.0 / 10.9 | 172 | 9 |
| Loops that sleep on a futex, also locked to a thread or pinned to a core; 4.3 / 15.2 and 149 without | 4.5-5.0 / 15-19 | 152-156 | 47-60 |

| At low rates | 5,000/s: CPU per commit, µs | Commit p50, ms | 20,000/s: CPU per commit, µs | Commit p50, ms |
|---|---|---|---|---|
| First machine, unchanged | 1,463 | 2.0 | | |
| A socket's reader runs an idle loop's iteration itself | 1,465 | 2.0 | | |
| The log writer too, and event records are written every 20 ms | 1,432 | 2.2 | | |
| That, with one loop | 1,260 | 2.1 | | |
| `GOMAXPROCS` 2 with four loops | 1,251 | 2.1 | | |
| `GOMAXPROCS` 1; lifetime p99 triples | 973 | 2.9 | | |
| Second machine, with both changes | 1,581 | 2.2 | 656 | 2.4 |
| Loops that sleep on a futex | 1,992 | 2.4 | 828 | 2.7 |
| At most 500 log syncs a second | 1,598 | 2.8 | 622 | 3.0 |
| That, with other than urgent frames on a timer: 1 ms; at 20,000/s 0.7 ms, and 1 ms for replies | 1,205 | 3.7 | 477 | 4.3 |

Half of PostgreSQL's 640 µs is out of reach at these rates. A third of the profile at 5,000/s is the kernel switching to or waking a
thread, and each of a commit's 17 socket writes can cause that. Only waiting for a batch avoids it, and it costs more latency than the idle CPU is worth.
Adapting `GOMAXPROCS` to the load could gain 15%, and was not built.

Wrong guesses:

- *The handoff from reader to loop is the cost.* Removing it changed nothing.
- *Loops are twice as efficient when saturated because they stay on one core.* Pinning them changed nothing.
