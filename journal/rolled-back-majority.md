# An old disk beside an old or empty one undid commits

**Found by** the Spin model of the recovery, and listed as a limit since.

**Symptom.** Node 3 lagged, node 1 returned with an old copy of its directory, and node 2 with an old or empty one. The shard served on without its later commits.

**Cause.** Only the voters' logs were compared, and an old log looks like one that has lagged. Other nodes knew only that the shard existed.

**Fix.** Nodes tell their observers the committed position of each replica, and store these watermarks inside and outside the data directory. A replica whose survey ends before
one stops as for other lost data. An override raises the term by 1,024, so that the group's next entry supersedes the watermarks of nodes that were down.

**No complete fix exists.** If every node that knew of a commit is rolled back or silent, the remaining state equals one in which it never happened.
Waiting for every observer would let one dead node stop each restart of a cluster. A commit that waited for an observer would only move the limit to a third disk.
`TestRollbackOfTheLastCommitsStopsTheShard` is the expected failure.

**Failed attempt.** With watermarks alone, Spin still repeated a term whose leader had committed nothing; see [that fix](repeated-first-term.md).

**Cost.** 8 messages a second per event loop, and two small files every 2 s under writes. A majority's restart takes 0.5 s longer beside a dead observer.
A cluster that is restored from copies of its directories needs `--unsafe-accept-data-loss`.

**Tests.** `TestOldDiskBesideAnEmptyOneStopsTheShard`, `TestAcceptedRollbackSupersedesTheWatermarks`, `TestRolledBackClusterStopsAtTheWatermarksBesideItsConfiguration`, and `WATERMARKS` in `spec/recovery.pml`.
