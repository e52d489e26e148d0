# A second upgrade stopped all shards

**Found** after [watermarks](rolled-back-majority.md) were added, and listed as a known issue since.

**Symptom.** An operator upgraded, returned to copies of the data directories and the earlier release, served on, and upgraded again. All shards stopped as `data-lost`.

**Cause.** The first upgrade's watermarks remained beside `cluster.yaml`. The earlier release ignores them, so its logs looked rolled back.

**Fix.** A node removes that file if its directory has a format without watermarks, and its event log shows a start after the file's last write.

**Rejected on paper.** Ignoring the file for every directory of an earlier format would also hide a copy from before the upgrade that is mounted by mistake. File times in the directory change with a copy.

**Limit.** The comparison uses the machine's wall clock. If that has gone back, the shards still stop.

**Test.** `TestSecondUpgradeStopsOnlyIfTheEarlierReleaseHasNotRun`. With the binaries of the third and fifth releases, the second upgrade stopped before the fix and served after it.
