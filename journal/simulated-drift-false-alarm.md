# The simulator gave `verify` drifting clocks as aligned ones

**Found by** the simulator's seeded suite, after an engine change had shifted what seed 33 does.

**Symptom.** `verify` reported P9, "lost the lock table of shard 3 ... but no fault affected the shard", and the oracle reported nothing. The table closed 1.2 ms after the start of a fault on its node.

**Cause.** The node's clock was 1% slow, so after 23.6 s it was 226 ms behind the fault schedule, beyond the tolerance of 100 ms. The simulator nevertheless set `HasAlignedClocks`, which turns off the search for clock offsets. The false P6 of [simulated-features.md](simulated-features.md) has the same description.

**Fix.** In such runs the records for `verify` have the drift subtracted, so the statement is true. No tolerance changed, and the nodes still drift. Runs without the statement keep the nodes' own readings.

A second false P9 of the same suite (seed 361) was a resume on a partitioned node, which no shard records. A simulated attempt now names the node of its last resume.

**Test.** `TestSeededRunsKeepAllPromisesAndReachAllRaces`.
