# Gathering reports from many nodes

Commands dialed every admin port, 64 at a time, with a timeout of 3 s per round. By calculation, 500 unreachable nodes cost 24 s
per round. On a network that sets up a tunnel per pair, each `status` or `bench` poll was also a [connection storm](many-nodes.md).

| Option | Judgment |
|---|---|
| A tree that merges partial reports | Not built. Each report would need its own merge step, and a dead inner node hides its subtree. |
| Gossip every node's status | Not built. It costs an idle cluster, and does not cover locks or certificates. |
| One node forwards each call over the peer links, and the command multiplexes the calls over HTTP/2 | Chosen. Every endpoint and report works unchanged. |
| Forward in small clusters too | No. Direct calls still work when the peer links do not, which is when an operator needs them. |

A short timeout alone would report a busy node as dead. So a node first gives a sign of life (HTTP 102, or an acknowledgment
frame), and only silence is limited to 500 ms. A report remembers its silent nodes, so its later rounds do not wait again.

Candidates for the proxy are asked in doubling numbers every 50 ms. Each answers once five of nine random peers have, or after
150 ms, so an isolated node loses the race without a separate rule. A proxy that stops in the middle of a report still costs 5 s.

Seconds, one run each, with 200 processes and 80 shards on 10 cores of a busy machine:

| | 600 txn/s | 20 nodes paused | 100 nodes paused |
|---|---|---|---|
| `status` | 0.37 | 0.54 | 0.69 |
| `locks top` | 0.48 | 0.55 | 0.75 |
| `txn list` | 0.63 | 0.56 | 0.71 |
| `txn show` | 0.53 | 0.67 | 0.86 |
| `deadlocks list` | 0.57 | 0.57 | 0.86 |
| Status page | **1.19** | 0.62 | 0.80 |

An earlier version, with two calls per node for a status, took 0.56-1.0 s per command and 1.7 s for the page at 2,000 txn/s, which
saturated those cores. With 1,000 stubbed peers, 10 or 500 of them silent, and the report and a real proxy sharing one core, `status` and
`locks top` took 0.57-0.68 s. Parsing that `cluster.yaml` adds 50 ms.
