# Two histories without an ID overwrote each other

**Found by** a review of [history identity](history-identity.md), which listed it as a limit.

**Symptom.** An early release had started without its volumes. When one of them returned after an upgrade, the log with the higher term replaced the other.

**Cause.** All data from before directory format 3 has the same reserved ID.

**Fix.** At its upgrade, each such replica stores a hash of its state and last entry. Its peers remember the first hash of each node once they have joined their group, and treat another as a conflict.
A shard also stops if its best log ends before a voter's commit index.

**The ambiguous case.** If the two histories meet in the very first start, and the one with the higher or equal term is also the longer, the other looks like a lagging replica. Their logs
are truncated and hold no identity, so the disks equal those of one history with a node that was down. The first fix accepted both, which could overwrite a history.
Since [`recover`](recover.md), both are refused: a replica seals itself unless its log still has the peer's last entry. So an upgrade with a replica that is far behind stops that replica's shards.
On real processes, 18 of 24 shards stopped, and `recover --accept-data-loss` kept every row. No rule can serve one case and refuse the other.

**Cost.** Log state version 4, and directory format 5. A copy of a directory from before the upgrade is refused, unless it is from the last stop; empty it instead.

**Tests.** `TestHistoriesWithoutAnIDConflict`, `TestShorterHistoryWithoutAnIDOverwritesNoCommit`; `TestMixOfHistoriesAtTheUpgradeIsRefused` shows the refusal, and `TestUpgradeWithoutAHistoryIDServesBesideALaggingReplica` its cost.
