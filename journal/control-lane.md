# The control lane

## Problem

Heartbeats, votes and liveness replies shared a connection and an input queue with row values. With one node's link capped at 50 Mbit/s and no fault,
`chaos --nodes 3 --shards 24 --faults none --duration 20s --rate 4000 --link-mbit-s 50 --link-cap-nodes 1` had elections, and its clients left that node.

| One run each, before byte credits, on a busy host | `LOCK_LOST` | `UNAVAILABLE` | `OUTCOME_UNKNOWN` | P9 violations | P3 violations |
|---|---|---|---|---|---|
| One lane | 169 | 31,642 | 22 | 31,841 | 243 |
| Control lane | 0 | 0 | 0 | 0 | 572 |

The second run had no election. Its late cycles are probes behind values on the main lane, which only the credits cure.
With `--disk-mib-s 16 --disk-iops 3000 --rate 20000` it had no election either, and passed.
With the credits both commands pass, with a short-cycle p99 of 69 and 67 ms.

At 20,000/s with small rows on three nodes, a commit took 175-192 µs of CPU before and 167-186 after, in three alternated runs on a busy host.

## Connections

| Option | Verdict |
|---|---|
| Priority inside one connection | The kernel's buffer and the network's queue are already full of values. |
| A second backbone with its own routes | Twice the keep-alives, advertisements and cold dials, which are the limit at 1,000 nodes. |
| **The main lane's routes, and a second connection for each hop that needs it** | Its dial is warm. A hop with a few control packets and no backlog shares its connection, and sends no extra receipts. |

Three things failed in tests:

- Without heartbeats, an idle main connection notices a cut late. A stalled control link that fell back to it would wait twice, so it takes a relay first.
- During a cut the control link began a shortcut's cold dial, which blocked its redial for seconds after the heal. Between neighbors, only the main lane now searches.
- With `-nodes 1000`, both ends of many hops dialed at once, and relayed packets were lost with the replaced connection. The longest delay of 478,800 frames was 744 ms.
  Relays now use a connection only after 300 ms, which gives 12 ms. A leader that sends 200 frames a second then has 132 connections, twice as many as before.

The lane reports no loss, because a reset repeats every pending request. All its messages are periodic, or have a fallback on the main lane.

## What may overtake

| Message | Lane | Reason |
|---|---|---|
| Heartbeat, vote, `MsgTimeoutNow` | Control | A heartbeat's commit index is at most the follower's acknowledged index. |
| `MsgForgetLeader` | Main | A later append would restore the leader that has stepped down. |
| Liveness query and reply | Main | They list up to 60,000 transactions, and "ended" must not overtake a release with the real outcome. |
| Liveness ping and pong | Control | Sent only after an unanswered query, so a healthy cluster sends none. |
| Check of a ready route | Control | Searches stay on the main lane: a first use would otherwise set up two links. |

Raft repeats a whole probe append for each heartbeat response. Once heartbeats overtake it, a slow link would get ten copies a second.
The leader now sends an empty append behind the probe instead, which gets the same answer if the probe is lost.

## Found on the way

A changed seed showed a leadership returning in two steps, each after a full health period, because the second preference became healthy just before the first.
A balancing handover now waits for the first healthy candidate.
