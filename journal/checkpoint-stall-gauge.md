# A stalled checkpoint was missing from the stall gauge

- **Found by** an independent model tester: `edgechase_disk_stall_seconds{store="rows"}` stayed 0 on a volume frozen for 45 s.
- **Cause:** each commit removed its metadata mirrors before `MeasureSync` began, and blocked there.
- **Fix:** the removal is part of the measured function.
- **Test:** `TestBlockedMirrorRemovalCountsAsStall` failed without the fix. On a node process with a frozen volume, the gauge now read 34.8.
- **Cost:** the reported sync durations of the row store include the removal and its directory sync.
- **Twins:** a freeze could also first meet the writes after the ingestion: the commit number, the new mirror, or the removal of value files. They now run in `MeasureStall`, which feeds the gauge and counts no sync.
  `TestBlockedMirrorWriteCountsAsStall` and `TestBlockedCommitNumberWriteCountsAsStall` failed without it.
