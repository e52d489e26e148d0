# A reader's lock point could follow that of a later writer

**Found by** argument, as a limit of [an earlier fix](feature-interactions.md), and then reproduced in the simulator.

**Symptom.** A transaction without writes committed, all nodes lost power, and their clocks came back 4 s earlier. The next writer of its row had a lower lock point.

**Cause.** A read-only vote needed no Raft entry while its Timestamp was near the agreed wall time, because the next leader's clock was assumed to be past it.

**Fix.** Only the replicated clock bound covers a vote.

**Cost.** A read-only vote waits for one Raft round if its shard has had no entry for 100 ms.

**Test.** `TestLockPointOfAReaderSurvivesARestartWithEarlierClocks`.
