# The work of a commit, and what removing it gains

## Problem

[Tuning](uncontended-path.md) had left the messages, commands and round trips of a commit unchanged, and the profile flat. Which of them can a different design remove, and what would that gain?

## The count

`gollard` with documents at ae4a76d0, with a temporary counter at each site, in one run of 12 s each. Five nodes had 60 shards and 10,000 transactions a second, and 25 nodes had 50 and 3,000.
The generator uses `AsyncTxn`. `Txn` drives the same state machine and sends the same calls. With `--pipeline`, steps without a sleep between them are one call, as in `RunSteps`.

| Per commit | Five nodes | Five, pipelined | 25 nodes |
|---|---|---|---|
| Client calls, each with a reply | 4.1 | Not counted | 4.1 |
| Lock requests, each with a reply: to the own loop; to another node | 2.52; 0.53 | 1.21; 0.52 | 2.39; 0.66 |
| Commit requests, each with a reply: likewise | 1.09; 0.48 | 1.09; 0.48 | 0.99; 0.58 |
| Decisions, each with an acknowledgment | 0.25 | 0.25 | 0.25 |
| Separate releases | 0.02 | 0.02 | 0.03 |
| Notices of waits; messages of the detector; intents and their answers | 0.27; 0.34; 0.08 | 0.30; 0.45; 0.08 | 0.38; 0.54; 0.13 |
| Raft appends and responses | 5.0 | 4.7 | 4.2 |
| Heartbeats and responses, of which about 0.6 confirm read-only votes | 0.78 | 0.78 | 1.24 |
| Route queries, each with an answer | 0.005 | 0.005 | 0.23 |
| Raft entries | 1.21 | 1.10 | 1.28 |
| Commands: commit; prepare, its commit and the forgetting of the decision, each; clock; others | 1; 0.25; 0.06; 0.05 | The same | The same |
| Event records: grants; releases; prepares; waits; others | 3.04; 1.72; 0.25; 0.16; 0.09 | The same | The same |
| Timers, the periodic ones included | 0.31 | 0.34 | 1.9 |

Each entry also has a clock bound and the ended tokens. A build with coverage counters ran 24,500 statements of this repository per commit, probed a hash table 73 times, and allocated 36 objects.
Encoding and decoding were 5,500 of those statements, the coordinator 2,600, the shard 2,000, the row store 2,000 and replication 1,900.

So releases already ride on commit requests, and the commands that end a prepare on later entries. **A large cluster is nearly as local as a small one,** because the client begins on the loop of its first shard.
Only 22% and 27% of the requests leave that loop.

## Upper bounds

Each option was first built incorrectly, behind a switch that all nodes changed every 0.7 s, as in [saturated-loops.md](saturated-loops.md#method). Figures are medians of 8 to 14 windows on 12 cores, and two of one setting differ by up to 3%.

| Change of the CPU time per commit | Small rows, closed loop | Documents, closed loop | `gollard` | Kept |
|---|---|---|---|---|
| **A loop's messages to itself run after each slice, and after the flush** | -1 to -4% | -4% | 0 to -2% | Yes |
| Those calls as function calls, without encoding, queue or prefetch | -3% | -2% | +1% | No |
| The same, and a group of client calls prefetches its shards' state | -6% | -7% | 0% | No |
| No stored decision, acknowledgment or command to forget it | | | +2 to +5% | No |
| Read-only votes under the lease, without heartbeats | | | -3%, and commit calls 16% shorter | No |
| Their heartbeats on the main lane, in the packets of the appends | | | 0% | No |

The first three rows are alternatives, on three nodes. The others ran on five nodes whose loops have common ticks.

**Wrong guess: messages are the cost.** They are over a third of the statements, but a call to the own loop gains two points over the first row. `BenchmarkCommit` agrees: a pipelined transfer has 6.0 messages instead of 9.3, and takes 27.7 µs instead of 28.3.
The time is in the first touch of a shard's, a transaction's or a row's state, and that does not depend on how the request arrives.
Function calls would also make coordinator and shard reenter each other, and every deferral would have to encode its message.

**The first row gains by larger entries,** with 20-33% fewer Raft messages. A lock call took three rounds, and on a busy loop three iterations, each of which ended the wait for the next. It now takes one.
An [earlier attempt](uncontended-path.md#not-kept) had gained nothing. Here the loop's own messages have their own frame, so that sending it wakes no other loop.

Three options were rejected from the profile of `gollard`, without a build:

| Option | Its whole share |
|---|---|
| One record instead of the shard's stores of restrictions, refusals, tokens, digests, decisions, commits and watermarks | About 2%. A commit must still add its ID, its digest and its token. |
| Tokens, serials and detector state only from the first wait | Under 1%. The first two are counters, and the third already begins there. |
| Pooled waiters | 0.5 of 6.3 KB that a commit allocates. All allocation and collection take 3%. |

## A read of one row

A read-only commit takes the client's round trip and a round of heartbeats. **P5 does not allow dropping the second:** a leader whose clock hides a pause would vouch for an old value, as it [once did](hidden-pauses.md).
A lock that is rolled back already is a read under the lease, in one round trip, and promises no more than that.
Not built: a client that asks the leader for the row and a follower for its term, at the same time. That is one round trip without clocks.

## Packets in a large cluster

40 nodes and 40 shards at 1,200 a second have as many transactions for each pair of nodes as 400 at the peak. Nearly every message is then a frame of its own. One run each; the frames include periodic ones.

| Per commit | Route queries and answers | Frames: main lane; control lane | Kept |
|---|---|---|---|
| Before | 0.55 | 8.84; 4.58 | |
| **An acknowledgment shows that the participant's leader is alive** | 0.18 | 8.92; 4.17 | Yes |
| And it waits up to 200 ms for another frame to its node | 0.19 | 8.78; 4.17 | No |

A decision made the router watch its route, and nothing ended that before the query. A longer wait would let more acknowledgments share a frame, but bring the query back.

## Round trips

A hop of a chain of waits now takes 1.75 round trips instead of 2.5; see [staged-commits.md](staged-commits.md#longer-runs-of-staged-members).

## The layout of the code

Four clusters of three nodes ran at the same time on eight cores each of a quiet machine, and changed cores between runs. Medians of the CPU time per commit, relative to the plain binary:

| | Small rows, closed loop, eight runs | `gollard` with documents, overloaded, four runs | Kept |
|---|---|---|---|
| Huge pages under the code and the constants, by `MADV_COLLAPSE` | 1.01 | 1.03 | No |
| **Profile-guided optimization** | 0.95 | 1.01 | In release archives |

`go build` does not use the profile, because each first build would take six more minutes of CPU time.

## Against the release

Five nodes, 400 shards and the generator on an otherwise idle 32-core machine, alternated with 0fdc673b three times. Both binaries are from `go build`, and each ran its own generator.
The first two tables have the loop's own messages, the staged chains and [common ticks](node-ticks.md), but not the later work on checkpoints. `gollard` ran for 10 s on a new cluster, and `verify` passes.

| 0fdc673b; this version | 1 KB rows, 120,000 a second offered | Small rows, likewise | 2,000 a second, without queues or chains |
|---|---|---|---|
| Commits in the median second | 81,000-90,000; 101,000-102,000 | 107,000; 106,000-107,000 | |
| Server CPU per commit, µs | 229-242; 214-217 | 177-179; 171-174 | |
| Commit call: p50, ms | 66-72; 47-50 | 9.4-11.5; 10.1-15.7 | 2.0-2.1; 1.9-2.2 |
| The same, p99 | 225-268; 159-176 | 40-51; 32-53 | 5.5-5.8; **6.4-8.3** |
| Cycles of 2-6 members: p50, ms | 10.5-12.3; **21.1-21.9** | 5.0-6.8; 4.3-7.8 | 1.7-1.8; 1.6-1.9 |
| The same, p99 | 61-70; **71-81** | 22-29; 15, 17, **29** | 3.8-4.8; 3.7-5.1 |
| This version, until half; 90%; all had ended, s. The last arrival is at about 11. | 5.9-6.0; 10.5-10.9; 12.8-13.4 | 5.7; 9.7-9.9; 11.2-11.5 | |

In so short a run, the waiters of queues and chains keep the median second below the offered rate. With 1 KB rows, the transfers had a p99 of 1.2-1.9 s, so that rate is not sustained.

Server CPU per commit in µs through `tools/clientcost`, whose transactions write two random shards, with 8,192 clients for 2 s each. It checks its own rows. The client limits most of these rates, and that of `AsyncTxn` on one goroutine.

| 0fdc673b; this version; ratio of the medians | `Txn` | `AsyncTxn` | `RunSteps` |
|---|---|---|---|
| 16 B | 89-95; 88-104; **1.02** | 167-189; 168-206; **1.12** | 85-90; 76-86; **0.97** |
| 1 KiB | 176-191; 161-176; **0.90** | 290-321; 284-309; **0.98** | 223-244; 151-168; 0.68 |
| 1 MiB, thousands | 48-55; 49-57; **1.03** | 55-56; 48-56; **0.92** | 49; 47-56; **0.97** |

A read of one row on an idle cluster takes 0.50-0.62 ms in the release, and 0.51-0.74 ms now.

`scripts/measure-commit-cost.sh` at 12de51e3, with the work on checkpoints. `verify` passes the first three rows. The others ran without it, on a table of a million rows.

| 0fdc673b; 12de51e3 | Thousands of commits a second | Server CPU, µs | Ratio of the medians | Allocated, KB | Written, KB | Generator, µs |
|---|---|---|---|---|---|---|
| Small rows, closed loop | 170-196; 219-231 | 93-103; 77-78 | 0.77 | 6.7-6.8; 1.5-1.6 | 1.0-1.1; 0.9 | 39-43; 30-31 |
| Documents, closed loop | 66-71; 85-87 | 274-279; 232-244 | **0.88** | 44; 11.5-12.5 | 12.9-13.6; 10.4-10.6 | 79-86; 50 |
| `gollard`, 70,000 a second offered | 49-60; 61-67 | 300-373; 303-330 | **0.84** | 39-41; 8.5-9.1 | 8.0-8.8; **7.6-7.7** | 92-101; 51-55 |
| Documents, closed loop, TLS, populated | 64-74; 75-97 | 267-288; 217-250 | **0.79** | 49; 7.9-8.9 | 11.4-11.6; 8.7-9.1 | 85-90; 52-58 |
| `gollard`, likewise | 63-66; 66-67 | 291-295; 303-312 | **1.05** | 40-41; 5.1-5.6 | 8.1-8.2; 7.0-7.3 | 88-90; 55-57 |

The release was overloaded in two runs of the third row. **Wherever both versions carried `gollard` at the same rate, its CPU time is about unchanged:** 0.97 with small rows, and 1.05 to 1.10 with documents.
A node with a mocked container limit of 512 MiB peaked at 418 MiB in one run. Packets on 400 machines were not measured.

### By stage

`perf` for 3 s at 12de51e3, one run each, in µs per commit. A sample counts for the first row that its stack matches.

| Stage | Small rows, closed loop, 180,000 a second | `gollard` with documents, 82,000 a second |
|---|---|---|
| Compression: log; value files | 2.3; 0 | 17; 20 |
| Page faults, allocation, pools and collection | 3.1 | 10 |
| Checkpoints, their files, ingestions and compactions | 3.2 | 21 |
| Dirty rows and row cache | 6.0 | 8 |
| Event log | 1.6 | 7 |
| Raft log | 2.9 | 7 |
| Peer sockets and links | 4.3 | 23 |
| gRPC | 2.9 | 10 |
| Apply | 6.5 | 10 |
| Shard, coordinator and detector | 36.8 | 66 |
| Raft and credits | 7.5 | 19 |
| Loop and Go schedulers, and the rest | 11.5 | 31 |
| **Total** | **89** | **249** |

## What stands in the way

- Shard and coordinator take 37 to 66 µs, and the removal of all their local messages at most 7% of the total. The rest is spread over the state of a shard, its transactions and their rows. A loop of `gollard` visits each of its shards about once per commit.
- Fewer and busier shards would share those visits, and their Raft entries. That was not tried here.
- Below saturation, removed work turns into shorter iterations and smaller packets. Ticks limit that. With 1 KB rows at the peak, the median cycle now lasts twice as long as in the release; the cause was not isolated.
