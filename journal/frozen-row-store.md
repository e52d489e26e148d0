# A frozen volume for `rows/` was reported as healthy

**Found by** an independent model tester of the operator's tools, with `fsfreeze` on a volume that had only the `rows/` of one node.
The cluster's commits fell to an eighth, while `status` said healthy and `cluster check-stop` approved the stop of a peer.

**Cause.** Only syncs of the Raft log and the event log counted as a stalled disk.

**Fix.** While a checkpoint has lasted over 1 s, the row store writes and syncs a file of one byte every second. If that probe takes longer than `timers.disk_stall`,
the node is `disk-stalled`, and its replicas are not usable for `status`, `check-stop` and `/readyz`. The checkpoint's own age was rejected as the signal: a large or throttled one is long on a working disk.

**Limits.** The report follows the first blocked checkpoint by up to 2 s plus `timers.disk_stall`. Only the reports change: the node keeps leading its shards, and its checkpoint debt still throttles writers until the thaw, or until an operator stops it.

**Tests.** `TestStalledDiskBlocksTheProbe`, `TestProbesFinishDuringALongCheckpoint`, `TestNodeIsReadyOnlyWithUsableVoters` and `TestNodeWithAStalledRowStoreIsDiskStalled`.
`TestNodeWithAFrozenRowVolumeStopsLeading`, with `fsfreeze` on real processes, is the expected failure for the leadership. No fix of that was attempted.
