# Lock timeouts that ended as UNAVAILABLE beside a slow node

**Found by** a model tester, with `chaos --faults slow-round-trip --workload timeout-races`: 21 to 71 P9 violations per run.

**Cause.** Pings began only after the limit, and had to be answered within a fixed 260 ms (150 ms in the client), which is less than the round trip.
A planned move away from the slow node also leaves no table to answer for 3.5 round trips.

**Fix.** The coordinator and the client measure their round trips and scale the tolerated silence. Any message from the leader's node counts as a sign of life,
which covers the time until the first sample. A larger constant was rejected, because it would delay every call to a failed node.

**Cost.** On slow links a call to a failed shard returns up to 2 s after its limit, and after a one-way cut in about 1 s (from the code, not measured).

**Remaining.** A delay that jumps by over 260 ms at once cannot be told from a pause until the first delayed message arrives.
Seed 7 of the command passed, and seed 8 had one violation, on a loaded machine: the client's node became slow, and the client gave up 280 ms later, before its ping's answer.
Pings cannot close that gap, since they take the new round trip. Unasked heartbeats from the node would halve it, but would hide a cut of the other direction; they were not built.
`TestLockTimeoutIsAnsweredWhenADelayJumps` is the expected failure.

**Test.** `TestSlowLeaderAnswersEveryLockTimeout`.
