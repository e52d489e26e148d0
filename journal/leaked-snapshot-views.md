# Closed snapshots kept their slots after leader changes

**Found by** an independent model tester of the documents' caveats.

**Symptom.** After 20 pauses of a leader, 8 of 256 snapshots could begin, although all were closed.

**Cause.** There were three. A view whose leader failed between the cut and the seal was never sealed, and so never evicted. A node sent one unacknowledged message to close a snapshot. The client gave up its `EndSnapshot` after 0.6 s.

**Fix.** A new leader's first command closes all unsealed views. A shard confirms a close once it is applied, and the node repeats it until then. `EndSnapshot` returns only after that, and the client repeats it in the background. The Spin model has no close or expiry, and is unchanged.

**Cost.** `Close` takes a Raft round. A snapshot still waits for its timeout if its shard is unreachable for 30 s after the close.

**Tests.** `TestNewEpochClosesTheViewsThatNobodyCanSeal`, `TestCloseIsConfirmedOnlyOnceItIsApplied`, `TestLostCloseIsRepeatedUntilItIsConfirmed`, `TestClosedSnapshotEndsAfterItsOnlyNodeWasPaused`.
