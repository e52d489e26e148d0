# The outcome of an ID from before the end of a restore stays unknown

**Found by** the simulator. It is still open: `TestLookupOfAnIDFromBeforeTheEndOfARestoreIsConclusive` is an expected failure.

**Cause.** A backup has no commit records, so a shard denies no transaction whose ID precedes the end of its restore. A client can still hold an ID that was reserved earlier.

| Considered, and not built | Why not |
|---|---|
| Lower the floor by the age of a reservation, or drop it for the runs of this history | A source's transaction with the same run number, 1 in 32,767, could get a wrong "not committed". |
| Drop it if the client says that its transaction ran in this history | Volumes that were reverted to an empty state keep their history and runs, but lose the commit records. The restored backup then has commits that the cluster would deny. |
| Refuse calls with such an ID | The lookup is for a call that may never have arrived. |
| Use the time of the backup's snapshot as the floor | It covers every commit of the copy, but the restore API would have to carry that time. It does not help just after a backup. |
| Set the floor at the start of the restore | It misses an ID from before that, and would deny a transaction that the running source commits during the restore, if its run number matches. |
| Ask the process that reserved the ID | A lookup usually follows the failure of that process. |
