# Lock timeouts that ended as UNAVAILABLE beside a slow node

**Found by** a model tester, with `chaos --faults slow-round-trip --workload timeout-races`: 21 to 71 P9 violations per run.

| Cause | Fix | Test |
|---|---|---|
| Pings began only after the limit, and had to be answered within a fixed 260 ms (150 ms in the client), which is less than the round trip. A planned move also leaves no table to answer for 3.5 round trips. | The coordinator and the client measure their round trips and scale the tolerated silence. Any message from the leader's node counts as a sign of life. | `TestSlowLeaderAnswersEveryLockTimeout` |
| Seeds 7 to 9 then had 1, 2 and 1 violations. Those of seed 8 came 280 ms after the client's node had become slow. A ping takes the new round trip, so no earlier sample helps. | The node sends heartbeats, which pause only for the increase in one direction. They extend the client's wait for a ping, to at most 625 ms. | `TestLockTimeoutIsAnsweredWhenTheClientRoundTripJumps` |
| With `--link-round-trip 300ms`, two of three runs had one violation. The client paired an answer with the first ping since the previous answer, so overlapping pings measured a few milliseconds. | It pairs them in order. | `TestOverlappingPingsMeasureTheWholeRoundTrip` |
| In one such run, ten no-wait calls of the final read failed after 276 ms. A new connection had no sample. | The first ping of each stream is measured. | `TestFirstNoWaitCallOnASlowLinkIsAnswered` |
| In a later rerun, two of three seeds had one violation at a healthy coordinator, 0.6-0.7 s after the leader had become slow. By the code, a lapse of the leader's lease makes its other messages count for nothing, and the first sample arrives after the 260 ms. | They count while a round trip probe is unanswered, for up to 600 ms. | `TestOverdueCallAwaitsTheRoundTripSampleOfAnOpeningLeader` |
| That was a regression, which an independent model tester found. A former leader without a quorum kept sending other messages, and each new probe restarted the silence period. With a 40 ms round trip, no-wait calls took 3.7 s. | They count only once the probe has been unanswered for a third of the silence period, which is twice the assumed round trip. | `TestAnsweredProbesDoNotExtendAnOverdueCall` |

A larger constant was rejected, because it would delay every call to a failed node. Heartbeats have their own stream and are no responses, so they do not hide a
cut toward the node from the health check (`TestLockTimeoutEndsWhileRequestsAreDropped`).

**Cost.** On slow links a call to a failed shard returns up to 2 s after its limit. After a one-way cut it takes about 1 s (shard) or 650 ms (client's node); these are from the code.
A connection carries 25 heartbeats a second from its first call with a limit until 25 s after its last. A jump during that first call is not covered.

## Open: a jump beyond the grace period

`TestLockTimeoutIsAnsweredWhenADelayJumps` delays a leader's sends by 400 ms at once, and is an expected failure. No fix keeps both of these documented rules:
a call returns within 300 ms of its limit if its shard is paused, and a deadlock victim never gets `LOCK_TIMEOUT`.

Take three runs in which nothing arrives from the shard after the request. In one it is paused, in one it has timed the wait out, and in one it has aborted the transaction as a victim.
For 400 ms the caller sees the same in all three. The first requires an answer by 300 ms, and the third forbids `LOCK_TIMEOUT`, so the second gets `UNAVAILABLE` too.

Considered and not built:

- Waiting for the failover instead. It drops the first rule for every paused leader.
- Answering `LOCK_TIMEOUT` once the shards of all held locks confirm that they never pinned them. It helps only if neither those shards nor the coordinator are on the slow node.
