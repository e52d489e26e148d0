# Two histories without an ID overwrote each other

**Found by** a review of [history identity](history-identity.md), which listed it as a limit.

**Symptom.** An early release had started without its volumes. When one of them returned after an upgrade, the log with the higher term replaced the other.

**Cause.** All data from before directory format 3 has the same reserved ID.

**Fix.** At its upgrade, each such replica stores a hash of its state and last entry. Its peers remember the first hash of each node once they have joined their group, and treat another as a conflict.
A shard also stops if its best log ends before a voter's commit index.

**Still open.** If the two histories meet in the very first start, and the one with the higher or equal term is also the longer, the other looks like a lagging replica. Their logs
are truncated and hold no identity, so the disks equal those of one history with a node that was down. Refusing that would stop ordinary upgrades.

**Cost.** Log state version 4, and directory format 5. A copy of a directory from before the upgrade is refused, unless it is from the last stop; empty it instead.

**Tests.** `TestHistoriesWithoutAnIDConflict`, `TestShorterHistoryWithoutAnIDOverwritesNoCommit`; `TestMixOfHistoriesAtTheUpgradeIsRefused` shows the rest.
