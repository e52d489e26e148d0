# Client connections

A client dialed 32 random nodes at once, and pinged each four times a second. So 2,000 idle clients cost the servers about three cores.
On [1,000 machines](many-nodes.md), the choice was between missing most leaders and dialing 400 nodes at once.

Now any connected node serves a transaction, and the client counts those that miss their leader. Sustained misses make it ask
`ListLeaders`, and dial four leaders at a time. A slow dial keeps its slot, so a congested network slows the dialing by itself.
Exploring addresses at random needs no new call, but would dial 2.5 nodes per leader at that size. It remains the fallback, up to
32 connections, for addresses that differ from the nodes' own.

With 200 processes and 80 shards, `bench` had 91 sockets, and ran 2,000 txn/s from a cold start without a refusal. It sets
`KeepConnections`, because its connections would otherwise close while it waits for `--start-at`.

## Idle cost

Five nodes and 2,000 clients that have each run one transaction. Server cores above an idle cluster's 0.24-0.36, on a busy machine:

| Version | Sockets | Cores |
|---|---|---|
| 300e835 | 10,000 | 3.4 |
| Pings only on connections in use, and idle connections closed | 2,000 | 0.58 |
| Also server pings every 3.3 s instead of 1 s, and aligned liveness checks | 2,000 | 0.47-0.51 at first, and 0.30 after 30 s |

We expected a third of the cost from the last step. The profile shows why it gave less: half of the time is the scheduler waking a
thread for each single ping. Not built:

- Ping only connections with open transactions. grpc-go has no keepalive per connection, so the gateway would have to inject HTTP/2 frames.
- Close the last connection too. The next transaction would then wait for a cold network path.

## Cost under load

`gollard` at 40,000 txn/s for 6 s on five nodes, alternating d3242b2 and its parent:

| | Before | After |
|---|---|---|
| Server µs per commit | 183, 174, 174 | 182, 172, 170 |
| `bench` µs per transaction | 44.7, 42.5, 44.2 | 43.5, 43.6, 43.6 |
| Commit p99, ms | 24, 24, 26 | 24, 29, 46 |

Other loads shared the disk, and we did not isolate the cause of the last p99.

## Dials after a partition

On 360 servers, a partition of 10 s closed half of each generator's connections. After the heal the rate stayed at 70,000-80,000 of 108,000 for 8 s, on saturated machines, and then doubled.
A client started its four dials only at a health check, so it made at most 32 a second, and its transactions meanwhile began away from their leaders.
During the partition, unreachable nodes held all four slots, so no new leader could be dialed.

The end of a dial now starts the next, and addresses that have been connected have 32 slots of their own, because their paths exist.
