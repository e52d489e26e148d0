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
