# A sparse backbone, and links that any node relays

## Problem

A frame needed a direct connection. A heal within 2 s therefore needed fast redials to hundreds of peers, and on a network with slow
tunnel setup those redials were the storm that failed [both runs on 1,000 machines](many-nodes.md). On 7 machines, one cut link
ended 39,822 attempts. Three rounds of tuning the redials had only moved the failure.

## Options

Only the chosen ones were built. The figures in this table are calculated for 940 nodes.

| Decision | Chosen | Rejected |
|---|---|---|
| Routing | Distance vectors: 2 kB per neighbor and change, at most about 500 packets/s per node. They also give liveness. | Two fixed relays cannot serve a line of 7. Flooded link state sends each node about 58,000 messages per partition. |
| Groups | IDs modulo 31 and 32, which spreads the relays over all nodes. | With rows of consecutive IDs, the 400 leaders would relay almost all traffic between leaders. |
| Failure detection | Receipts per connection, separate from a link's acknowledgments. | Input alone misses a one-way cut. End-to-end acknowledgments cannot tell which hop has failed. |
| Reordering | The receiver discards frames after a gap, and a new path repeats all unacknowledged ones. | A reorder buffer is more state, and helps only while paths change. |
| Restarts | A new incarnation must repeat the one that it replaces. | Ordering incarnations by clock or disk fails after a clock step or an old disk. |
| Handover of an unreachable leader | No mechanism. With relays, a leader is reachable wherever a follower that it reaches is. | Reports from coordinators. |

## Results

The production transport on a simulated clock, with 1,000 nodes and hops of 2 ms. The first packet of a pair takes 500 ms, plus 50 ms
per concurrent setup at either end. That model is a guess from the failed runs. From 3 s after the start, 400 nodes each send one frame
a second to the other 399. 300e835 got a dial hook and the in-memory socket for this test. One run each:

| | 300e835 | Backbone |
|---|---|---|
| Of the first 638,400 frames, delivered by 1 s after the last | 37,826; 28,592 resets | All, within 44 ms; no reset |
| Frames within each side, from the start of a half-and-half partition | Not run | All, within 334 ms |
| 159,600 frames, from 1 s after the heal | Not run | All, within 4 ms |

With 7 simulated nodes, the longest delay was 154 ms for one cut link, and 212 ms when only a line remained.

`chaos` with `gollard`, on 10 cores of a busy machine. "Direct" is the commit before the backbone. One run each:

| Fault | Direct | Backbone |
|---|---|---|
| `cut-link`, 7 nodes, 15,000 txn/s | 3 cuts: 742 P9 and 6 P3 violations | 9 cuts: passes; longest cycle 232 ms |
| `cut-link` with TLS, 10,000 txn/s, 11 cuts with 3 lines of 7 | Not run | Passes; no election; 205 ms |
| `slow-dial`, 36 nodes | Passes, with a cycle of 1,808 ms | Passes, with partitions, a kill and pauses added |
| `slow-dial`, 48 nodes | 5 P3 and 2 P9 violations; 4,221 ms | Passes; 169 ms |
| `slow-dial`, 64 nodes | Did not finish; the proxies ran out of descriptors | Passes; 438 ms |

| Cost | Direct | Backbone |
|---|---|---|
| `BenchmarkRoundTrip` on one core, three alternating runs, µs | 19.4-20.3 | 19.0-20.5 |
| Transport's share of a node's profile, 5 nodes at 40,000 txn/s | 9.3% | 9.1% |
| CPU per commit there, three alternating runs, µs | 129, 132, 132 | 121, 145, 143 |
| Both clusters at once on the same cores, 5 nodes at 8,000 txn/s, µs | 410, 423, 456, 448 | 445, 422, 384, 471 |
| The same with 30 nodes at 500 txn/s: µs; one node's writes per second | 5,400; 267 | 5,780; 349 |

The machine's load average was 40-140, so the whole-cluster figures cannot resolve 3%. In overloaded pairs of runs, the median commit
latency differed by large factors, more often against the backbone: 41 and 5 ms with 5 nodes, and 116 and 2 ms with 40. Those did not
recur at lower rates: 6.0-11.4 and 6.5-7.3 ms with 5 nodes, and 2.4 ms for both with 30. Nor did they recur in two runs in which two 40-node clusters
saturated the same cores at once: 26-32 ms against 25-30 ms, with 3-7% more CPU, and 9-16 retransmissions on the sampled node.
So rerouting did not feed on itself there, and other load on the machine is the probable cause.

## What failed

- A new connection first repeated the whole queue. Through a proxy that closes after 150 kB, with TLS, the test's frames then never all arrived.
  Each new path now starts with one batch, and waits for its acknowledgment.
- A path with a round trip of 1.2 s got a reset. The drop timeout now includes the round trip of the handshake.
- The race detector aborts in the simulated tests with an internal assertion, so it runs only those with real sockets.

## A line that caused elections

`chaos --nodes 6 --replicas 5 --seed 44` lost a lock table when a cut left a line: a follower heard nothing for 543 ms. An earlier partition, the balancer and the detection of
[blocked links](blocked-links.md) were suspected, but a line alone is enough. The 212 ms above are of the main lane without control connections.

Heartbeats follow the routes, and only main connections decided those. Beside a control connection, a main one waits longer, so that a full link does not look cut. After a one-way cut,
it even waits until the peer has stopped sending. One cut link hid that, because its control link takes any relay at once. A line needs converged routes.

`TestHeartbeatsCrossALineBeforeTheElectionTimeout`, 80 runs with idle main connections. A delay of 400 ms can cause an election:

| Change | Longest delay |
|---|---|
| None, at ae4a76d0 | 671 ms |
| None, at c96dc44b | 653 ms |
| A stalled control connection withdraws its hop from the routes | 399 ms |
| Also: control frames on a new relayed path are repeated every tick | 325 ms, also with busy main connections |

A shorter timeout of the main connection was rejected, because a full link would then repeat its queue through a relay.
With `--faults cut-link` on real processes, one run each, the eighth line caused four elections before, and 18 lines caused none afterwards.

Each recent late receipt still adds 50 ms to the detection, up to 150 ms. A line after two or three of them on one connection has no margin; that case was not run.

## Limits

- A node that is not a neighbor sees a restart in 12 bits of the incarnation. Once in 4,096 restarts, its idle link resets only at the next frame.
- A half-and-half partition removes both forwarders of an announcement for about a quarter of the nodes. They find the leader by their search.
- A replica whose voters are all empty, in a cluster whose node list has changed, still asks every node, as safety requires. An outcome
  lookup with a wrong key asks every shard. Both are relayed, as are clock readings and the observers of a new shard.
