# Fewer sequential messages per cycle

## Problem

On 7 machines with a 4.8 ms round trip, the median short cycle of `gollard` lasted 28.5 ms: detect 6.1, decide 14.6, release 5.5.
A fence takes four hops and a sync (request, append, acknowledgment, reply), and began only once the candidate had reached the resolver.

## Hop counts

A hop is one message between nodes, so a round trip is two. `countHops` in `internal/harness/sim/cycle_hops_test.go` gives each a fixed latency,
and counts from the closing wait until the victim's rows are grantable on every shard. Ranges are over the victim's position.
*Local* means that a coordinator is on the leader of the row that its transaction holds, which the Go client arranges for the first key.

| Cycle | Coordinators | Before | Hint in probes (68638f5) | And in lock requests (3215152) | Minimum |
|---|---|---|---|---|---|
| 2, fenced, one wait after the other | local | 8-9 | 7 | **6-7** | 5 |
| | remote | 10-11 | 8 | **6-7** | 5 |
| 2, fenced, simultaneous waits | local | 8-9 | 7 | **7** | 6 |
| | remote | 10-11 | 8 | **8** | 7 |
| 3, fenced | local | 9-10 | 8 | 8 | 7 |
| | remote | 12-13 | 10 | 10 | 9 |
| 2, unfenced, one after the other | local | 5-6 | 5-6 | 5-6 | 3-4 |
| | remote | 7-8 | 6-7 | 5-6 | 3-4 |
| 2, unfenced, simultaneous | local | 5-6 | 5-6 | 5-6 | 4-5 |
| | remote | 7-8 | 6-7 | 6-7 | 5-6 |

The minimum is that of a protocol that fences and pins only once some shard has seen every edge: the hops until then, plus 3 for a fence
(request, append, and the follower's reply to the resolver) or 2 for pins from the victim's shard, plus the release. A fenced release needs 2 hops under P7:
one shard decides, a second releases, and a third must hear of that. So notices cannot skip the release hop.

Fences now end when the pins do: the return, the candidate and the pins also take 4 hops from the prediction. No safety rule changed, since
`spec/fences.pml` already allowed a fence for any wait. Its two new variants show what a hint must not do.

A sweep's victim gets its fences when its probe starts, which overlaps two of their four hops with that probe's lap. Plans of more than 64
holders and waits do not, because thousands of fences would bypass the resolution queue.

## Real processes

adbfffb against 3215152, three alternated runs on an otherwise idle 32-core machine; `verify` passed on all. The first two rows have seven nodes and 100 shards
behind a TCP proxy that adds 4.6 ms to each round trip. The last has five nodes and 400 shards on loopback.

| | Lifetime p50, ms: before; after | p99 | Decide p50 | Messages per wait | Bytes per wait | CPU per commit, µs |
|---|---|---|---|---|---|---|
| `gollard`, 10,000/s | 22.8-23.6; **18.3-20.0** | 58-63; 50-65 | 11.7-11.9; 6.6-7.3 | 1.97-2.07; 1.87-2.03 | 123-140; 164-180 | 1,354-1,384; 1,358-1,395 |
| Fenced simultaneous rings of 2 | 24.6-24.9; **19.6-20.0** | 41-43; 37-38 | 11.7-12.0; 7.2-7.8 | 7.18; 6.87 | 449; 497 | |
| `gollard`, 120,000/s | 5.8-12.8; 4.7-6.2 | 27-89; 21-29 | 3.9-8.1; 3.0-3.9 | 2.11-2.90; 2.06-2.12 | 152-273; 201-214 | 167-176; 173-174 |

The rings' two release hops take 5.5 ms, so they last 3.6 real round trips, or 4.3 times the added delay. Hints add about a third to the detector's bytes.

At peak the ranges overlap, and follow the time that the virtual CPUs waited for their host (2 to 35 s). The p99 target of 8 ms is missed, and fewer hops cannot meet it:
a hop takes about 0.3 ms there, while deciding has a p99 of 11-17 ms. That phase waits for Raft and event log syncs on a disk that five nodes share; it was not profiled again.

The sweeps' early fences were not timed. Sweeps found 16% of the victims in one instrumented run, on an overloaded machine, and took about five times as long to detect
a fenced cycle as probes did. They are therefore the likely cause of the detect p99 of 35-46 ms behind the proxy.

On seven idle machines, 750 fenced rings of 2 had a p50 of 15.1 and 13.5 ms at d5b6331, and 14.6 ms at 300e835. With median UDP round trips of 3.3, 2.9 and 3.0 ms,
that is **4.6 round trips against 4.9; the target is 4.** Deciding fell only from 9.2 ms to 7.4-8.2, and releasing took 4.3-4.5 ms instead of 3.8.
The gain is a third of that behind the proxy, and the reason was not found. This network's round trip has a p99 of 9 ms.

## Not built

| Option | Gain | Why not |
|---|---|---|
| Fence every waited-for transaction that begins to wait | 1 hop or more, but none for simultaneous waits | Most members of a chain would pay Raft entries and a slower release, and could not reclaim their locks after a failover. |
| Followers reply to the resolver | 1 hop, in most cases only together with earlier pins | The resolver would count a Raft quorum, without the cookies and membership rules that make the leader's count safe after a lost disk. |
| Pins from the prediction, with the decision held until the probe returns | Up to 2 hops, if unfenced | A probe that is then suspended would leave pins that defer the sweep's victims until they expire. |
| Pins that the origin requests | 1 hop for half of the unfenced victims | The resolver, and `verify`, count a pin from a send time on the resolver's clock. |
| Fence entries bypass the log's sync pacer | At most 2 ms at peak | By estimate 700 more syncs a second on each of five nodes, which now make 500; that limit saved CPU ([urgent-messages.md](urgent-messages.md)). |

## Surprises

- The scripts for a probe lost next to the coordinator found their two-member cycle anyway, because the hint skips that link. They now have three members.
- The first use of a route repairs the probes that were sent on it. Those carry no hint and can overtake the original, so the resolver then requests the fences again.
