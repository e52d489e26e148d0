# Tests that were changed after they failed

**Found by** a model's review of the history. Each original case was run again.

| Change | The original case today | Now |
|---|---|---|
| 2b029d4 replaced an overload of the disks with 1 KB rows | Passes for 6 seeds | It is back in `TestOverloadsKeepAllPromises`. |
| 2b029d4 replaced an overload of a link with 64 KiB reads | For 1 of 4 seeds, 780 transactions are open 30 s after the overload. The cause was not examined. | `TestBacklogOfLargeReadsEndsAfterAnOverloadOfALink` is an expected failure. |
| b127d23 delays the workload after a restore until all clocks have passed its end | 1 of 2,500 runs never learns an outcome: a shard answers "unknown" for every ID from before that end. | The delay is gone. A random run that meets the case is an expected failure, like `TestLookupOfAnIDFromBeforeTheEndOfARestoreIsConclusive`. No fix was built: only 15 bits tell this cluster's IDs from those of the backup's source, so trusting them would turn a rare "unknown" into a rarer wrong answer. |
| A later start of the benchmarks among random pauses | Failed for 1 of 600 seeds | Fixed, and the test starts at once: [benchmark-under-noise.md](benchmark-under-noise.md). |

The stricter oracle of [checker-excuses.md](checker-excuses.md) showed 6 `LOCK_LOST` among 12,000 transactions in `TestSlowLeaderMovesBesideADeadReplica`, which the dead
node had excused. In the one that was traced, the simulated client had left its slow node, whose cancel of the old copy reached the shards before the resume's claims. That part is an expected failure.

## Tests that the race detector skipped

All 15 were run under it, one at a time, on an oversubscribed machine. None showed a data race. Twelve passed twice, and `.ci/run` now runs them serially.

| Still skipped | With instrumentation |
|---|---|
| `TestLogSyncsStayShortBesideBackgroundWork` | It passes, in 16 minutes. |
| `TestConcurrentSnapshotReadsHaveBoundedMemory` | Its 2,400 MiB outlast the 30 s for which the client repeats a read, in 3 of 3 runs. |
| `TestDemoShowsCycleAndDeletesItsFiles` | One event loop per node, with 400 shards, made about 20 commits a second. The run was stopped after 5 minutes. |
