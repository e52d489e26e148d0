# Pins that follow the round trip

## Problem

A pin lasted 250 ms, and at most the rest of its leader's lease: 392 ms from the *send* time of a heartbeat. A leader that is 300 ms from its followers has
0 to 92 ms of that left, and a resolver that is 300 ms away needs over 300 ms. With one such node among five, its cycles were never broken.

## Options

| Option | Verdict |
|---|---|
| Renew the pin with each lease | Rejected on paper. A renewal helps only if the rest of the lease exceeds the resolver's round trip, which is the same condition. |
| Heartbeats carry a longer lease, and voters report it | Rejected on paper. A restarted voter must assume the longest possible lease, which slows failovers on fast networks, or store each promise before it answers. |
| **An extension in the shard's replicated state** | Built. Every successor has the entry, and adds it to the wait that its voters report. Raft, heartbeats and recovery are unchanged. |
| Start the next attempt as soon as a late reply shows that the current pins are too short | Built and dropped. It cut the first slow cycle from 1.65 s to 1.50 s in the simulator, and no later one. |
| Also allow for the shards that only fence | Dropped. Pin replies do not measure those, and short pins are simply repeated until the fence is durable (0.90 s either way). |

The estimate is the latest delay per node, not an average: after a pause, the last reply of the burst is already fast. The factor 2.5 is the two round trips of a fence plus a margin.
A fast leader commits an extension in a few milliseconds, so it keeps one only while pins need it. A slow leader would need a slow round, so it keeps three times its heartbeat delay.

A coordinator gives up 260 ms after a lock timeout. A pin therefore ends within `timers.pin` of its wait's timeout. A cancel has no known time, so its caller can return while a long pin still keeps the wait.

## Results

Simulator, one node 300 ms away, a fenced pair (`slow_link_test.go`). The first cycle also pays for a route lookup and the first measurement.

| Slow node | First cycle | Later cycles |
|---|---|---|
| Pinned shard | 1.20 s | 0.60 s |
| Resolver, or a shard that only fences | 1.65 s | 0.90 s |

Five processes, 40 shards, `chaos --faults none --link-round-trip`, on a shared and busy host; one run each. Pairs are fenced, at 20 a second.

| Delay | Load | Before | After: p99, maximum |
|---|---|---|---|
| 300 ms to one node | Pairs | 174 transactions still waited after 40 s | 1.26 s, 1.56 s; `verify` passes |
| 300 ms to one node | Groups of 200 upgraders | Not run | 1.26 s, 1.58 s; passes |
| 200 ms between all | Pairs | Not run | 1.32 s, 1.85 s; passes |
| 500 ms to one node | Pairs | Not run | Maximum 1.53 s, but **one P9**: a lock table was lost, probably in a leader move to that node, which has 1 s |
| 300 ms to one node | `timeout-races`, 1 s timeouts | Not run | Maximum 1.31 s, but **167 P9**: `UNAVAILABLE`, because the grace period of 260 ms is below the round trip |
| 300 ms to one node | `gollard` at 500 a second | Not run | 2.3-2.4 s, 3.0-3.2 s in two runs: **6 and 17 P3**; the examples coincide with leader moves to that node. One run had 58 P9 |
| 300 ms to one node | `dense`, 300 members on 50 rows | Not run | 3.6 s, 4.5 s: **439 P3**, and 63 P9; the examples are `UNAVAILABLE` final reads |

Killing nodes for 50 s, the longest failover was 827 ms before and 852 ms after on loopback. With 120 ms between all nodes it was 2.04 s and 2.64 s, which is the price of the extension.

The failures of the 500 ms and `timeout-races` runs are fixed timeouts of handovers and of callers' limits, which do not follow the round trip yet.
