# Package deadlock shared slices with its host

**Found by** an independent model tester of the package, with a host of its own. The store was not affected.

**Symptom.** A host that reused the buffer of `Wait.HeldShards`, or filtered the shards of `CommitFence` in place, got unbroken cycles, false lock losses and early grants of a victim's rows.

**Cause.** The detector kept these slices, and its documentation did not say so.

**Fix.** It copies the slices that cross its API, in both directions.

**Cost.** One small allocation per fence and two per victim.

**Test.** `TestDetectorSharesNoSliceWithItsHost`.
