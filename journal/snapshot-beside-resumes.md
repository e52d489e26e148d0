# Continuous resumes keep a snapshot from opening

**Found by** the simulator. It is still open: `TestSnapshotOpensBesideContinuousResumes` is an expected failure.

**Cause.** An attempt fails if an exclusive holder is being resumed, or changes its owner before the seal. An opening gives up after `timers.unavailable`.

**Considered, and not built.** A resuming owner could report its transaction as not yet ordered, if the resumed call is no commit. But the earlier owner may have released a read for a commit that this resume omits and a later one completes. The snapshot would then have a later writer of that row without it.
Progress needs all coordinators to delay new resumes while a snapshot opens. That is a new protocol step, and it would delay failovers.
