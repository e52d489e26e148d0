# `disk_used_bytes` omitted the files that snapshots keep

**Found by** an independent model tester of the reports: 44 MiB, while the files had 150 MiB.

**Cause.** The metric summed the shards' current value files, and a file leaves that list while a view still needs it.

**Fix.** The registry keeps a file's length until its last reference ends.

**Test.** `TestDiskBytesIncludeTheFilesOfViews`.
