# Convoys behind a slow reader

**Problem.** Every booking reads a tariff. One report holds it for 2 s, and one update a second waits for the report. All bookings then queued behind the update: their p99 was 1.9 to 2.0 s.

Readers may always pass only if writers may starve. The rule is therefore that a reader passes while a holder from *before every waiting writer* remains.
Those holders only leave, so a writer waits for them and for one generation of readers that passed.

| Question | Choice | Rejected |
|---|---|---|
| When a holder is slow | After 50 ms with the lock | After the writer has waited for 50 ms: each update would still stop the bookings that long. At once: every writer of a busy row would wait twice as long. |
| Readers that are already queued | A check every 10 ms, for the locks that have shared holders and shared waits | |
| The cost of a pass | The lock keeps the holder that it has found, because later writers follow it too. | A search of holders and queue for each request |
| Probes | The grant carries the lock's rank, as `deadlock.Detector.GetGrantFloor` provides. | A probe for each reader, which would exceed the lock's budget at once |

`verify` and the simulator's oracle each check every grant that has not waited, and every grant marked `passing`, against the waiting writers.
Neither checks the ordinary order of a queue, because the records do not have its levels.

## What I missed

A holder is often slow because it is in a deadlock with the writer. Each reader that passes can then form another cycle. `TestBacklogAfterAHealMakesNoLeaderSlow` failed with a
cycle of 1.04 s, against its limit of 1 s. Lifetimes of cycles after the heal in that simulation, as means over seeds:

| | Seeds | Median, ms | Longest, ms |
|---|---|---|---|
| Before all changes | 12 | 99 | 670 |
| Without passing | 6 | 106 | 756 |
| Passing | 6 | 140 | 797 |
| **A writer that others wait for is passed only after 500 ms** | 12 | 116 | 755 |

The longest lifetime varies by about 150 ms between seeds, so the remaining differences may be noise. One of the last twelve seeds, which the test does not use, had 1.03 s.

## Gain

At 3,000 bookings a second, on three nodes with 2 ms added, their p99 falls from 2.0 s to 38 ms, and the update takes as long as before. `Txn`, `RunTransaction` and `AsyncTxn` have 36-47 ms.
[hot-row-fixes.md](hot-row-fixes.md) has repeated runs.

Two slow readers that overlap still stop the row: once the first has left, the writer waits for the second, and nobody passes. Letting readers pass then would starve the writer.
