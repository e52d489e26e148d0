# A read error in a staged replica copy ended the node

**Found by** an independent model tester of the storage. One `EIO` on `rows/staging/1.sst` made the node exit with `could not read footer`.

**Cause.** Pebble reads a table before it ingests it. An import treated each error of that step as fatal, and a checkpoint the second one.

**Fix.** `Import.Commit` reports the error and leaves the replica unchanged. The replica resumes Raft and rejects the copy, so its leader sends another.
A checkpoint or the removal of a replica stages its tables again until they are readable. The node counts this in `edgechase_disk_damage_total`.

**Cost.** Each failed attempt delays the node's checkpoints by 250 ms.

**Tests.** `TestReadErrorInAStagedCopyLeavesTheNodeRunning`, `TestReadErrorsInStagedCheckpointsAndRemovalsAreRetried`, `TestFailedImportIsRepeated`.
