# A restart under load reported lost data

**Found by** the one-hour soak (`scripts/soak.sh`, seed 8765), whose last fault killed all five nodes.

**Symptom.** Six times in that hour, replicas with intact peers logged `shard is stopped` and advised `--unsafe-accept-data-loss`, and counted as `data-lost`. Their shards had leaders, and the state ended by itself. Each error came 0.7 to 2.5 s after an election or a handover of its shard. No commit was lost.

**Cause.** Recovery compared the newest watermark with the latest reports, whatever their age. Watermarks use the control lane, and reports wait behind appends on the main lane. The watermark of a new leader's term thus met reports from before its election, and after 0.5 s the replica declared a loss. The commit indexes in other reports, which are not simultaneous either, could do the same. A node that was started with `--unsafe-accept-data-loss` at once forced a needless branch on the healthy group.

**Fix.** A replica whose survey ends before a known commit repeats the collect round under the next round number. Only answers to that round can show the loss of that commit. Until then it neither joins, lowers its target, applies the override, nor reports a loss. The conditions for joining are no weaker, so the Spin model, which checks only those, is unchanged. Reports have always echoed the round number, so the protocol is unchanged too.

**Cost.** A real rollback is reported one round trip later. If a voter fails within that round trip, the replica waits for it without reporting a loss.

**Tests.** `TestWatermarkThatOvertakesReportsStopsNoShard`, `TestWatermarkThatOvertakesReportsCausesNoAcceptedLoss`, and for the detection `TestRollbackStopsTheShardDespiteDelayedReports`.
