# Stopped shards hid a cycle among serving ones

**Found by** an independent model tester of the core.

**Symptom.** A cycle of two through a row with 200 readers lasted for all 15 s of observation. Its shards and coordinators were healthy, but 32 other waiters of that row held rows on stopped shards.

**Cause.** Such a row is searched by sweeps, which ask the lowest shards first, within a window. Silent shards filled the window, the sweep timed out before it had asked the rest, and each later sweep did the same.

**Fix.** A sweep that is about to time out asks all remaining shards at once, and awaits them.

**Cost.** Such a sweep lasts about 370 ms longer.

**Test.** `TestSweepAsksEveryShardBeforeItTimesOut`.
