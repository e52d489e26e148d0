# Merged ping answers inflated the client's round trip

**Found by** an independent model tester of [the previous fix](lock-timeout-on-slow-shard.md), which caused it. Beside many canceled calls, a limited call to a paused node returned 1.28 s after its limit instead of 275 ms.

**Cause.** The client pairs pings and answers in order. A node puts several placements into one response, which protobuf decodes as one. Each merge left a ping without an answer, so the samples grew.
A merged placement also kept `avoided` from an earlier one.

**Fix.** The client decodes each field of a response by itself. No node changes.

**Test.** `TestEachPlacementOfOneResponseAnswersAPing`.
