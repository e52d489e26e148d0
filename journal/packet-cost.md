# Packets on hundreds of small machines

## Problem

On 270 servers with 120 shards, at 300 txn/s per shard, a leader's process used 0.47 cores and its machine 1.41. This network is a tunnel in
user space. After a half-and-half partition, cycles stayed open for up to 19 s. Followers had one core, and for the first 8 s after the heal only
those that had taken over a shard were overloaded. Their pins expired before the replies arrived.

## Changes

- Between nodes that are not neighbors, acknowledgments and receipts wait 550 ms for a frame that carries them, and TCP's stay delayed.
- A decision's acknowledgment gets no reply, so the router asked the leader 300 ms later whether it was alive. It now lets three pass.
- Pings to random neighbors measure queueing outside the process. Iterations are then paced, and above 25 ms new transactions are refused.

## Results

`gollard` on 113 two-core servers with 48 shards. One leader in one run each, per second, without the second change:

| | 42 txn/s per shard | 300, before | 300, after | 750 |
|---|---|---|---|---|
| Raft packets | 240 | 930 | 1,000 | 940 |
| Lock, commit and decision packets | 130 | 1,030 | 1,000 | 2,160 |
| Detector packets | 5 | 115 | 85 | 440 |
| Leader queries and replies | 48 | 120 | 120 | 45 |
| Link acknowledgments and receipts | 74 | 308 | 86 | 106 |
| TCP segments, the tunnel's included | 3,900 | 16,600 | 15,500 | 23,300 |
| Cores: process; machine | 0.25; 0.87 | 0.48; 1.45 | 0.48; 1.44 | 0.53; 1.61 |

Wrong guess: *the machine's cost is per packet.* Most of it is there at a seventh of the load, and 2.5 times the load adds a tenth. That
suggests wake-ups, which become rarer under load. The changes saved no measurable CPU with 48 leaders.

| With a pause and a 4 s half-and-half partition | Commits; refusals | Longest cycle | `verify` |
|---|---|---|---|
| 113 x 2 cores, 750 txn/s per shard | 1.16 million; 0.31 million | 1.94 s | passes |
| 180 x 1 core, 300 txn/s per shard | 0.80 million; 3.76 million | 26.7 s | **1,522 P3 and 1,046 P9 violations** |

Neither row has a run without the changes. On one core, the node's process got 0.23 cores, and violations began before the first fault.
The sampled node's queue delay averaged below 1 ms there, so pacing and its admission check rarely acted; their benefit is unproven.
The load generator's [retries](retry-storms.md) were unlimited in both runs.

## Limits

A failed path between non-neighbors is noticed 550 ms later. Cutting the link between two moved replicas can therefore cause an election.
