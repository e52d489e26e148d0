# A frozen volume for `rows/` was reported as healthy

**Found by** an independent model tester of the operator's tools, with `fsfreeze` on a volume that had only the `rows/` of one node.
The cluster's commits fell to an eighth, while `status` said healthy and `cluster check-stop` approved the stop of a peer.

**Cause.** Only syncs of the Raft log and the event log counted as a stalled disk.

**Fix.** While a checkpoint is long, the row store repeatedly writes and syncs a file of one byte. If that probe takes longer than `timers.disk_stall`,
the node is `disk-stalled`, and its replicas are not usable for `status`, `check-stop` and `/readyz`. The checkpoint's own age was rejected as the signal: a large or throttled one is long on a working disk.

**Leaders.** At first only the reports changed, so the node kept leading, and its checkpoint debt throttled all writers. The probe now starts after 0.4 s, and one that is pending for 0.5 s
counts as the node's sync latency. The node is then avoided like one with a frozen log: its leaders move with their locks, and [no commit waits for it](lag-budget.md).
Treating it as `timers.disk_stall` does was rejected, because that ends terms after 5 s and loses the locks.

**Measured** with `chaos --faults stalled-rows`, three nodes, 300 transactions a second with rows of 10 KB: the leaders had moved 2.2 to 2.6 s after the freeze, and up to 3.3 s on a loaded machine.
The node noticed nothing before its next checkpoint. The probe therefore now writes its byte every 0.4 s, and syncs it only during a long checkpoint: a frozen file system blocks the write itself.
The same three faults then took 1.13 to 1.35 s. No transaction ended in either run.

A device that blocks only syncs still had the earlier times, so every probe now ends with `fdatasync`. That costs 2.5 one-block writes a second, and unlike `fsync` commits no journal of the file system.
Seven faults of `stalled-row-syncs` took 1.24 to 1.56 s, and ended no transaction.

**Limit.** The node still takes entries at the lowest rate that debt allows, 256 KiB/s from each event loop of a leader, so its log and memory grow until the thaw.

**Tests.** `TestStalledDiskBlocksTheProbe`, `TestProbesFinishDuringALongCheckpoint`, `TestNodeIsReadyOnlyWithUsableVoters` and `TestNodeWithAStalledRowStoreIsDiskStalled`.
`TestNodeWithAFrozenRowVolumeStopsLeading` uses `fsfreeze` on real processes, and `TestLeadersWithBlockedRowSyncsMoveInTime` checks the 2 s.
