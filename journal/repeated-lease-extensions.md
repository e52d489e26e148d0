# Each attempt waited for another lease extension

**Found by** the simulator: one more byte in a message gave `TestSharedNoiseMovesNoLeader` a cycle of 2.1 s. All nodes have delays of 60 ms there, and short pauses.

**Cause.** A long pin waits for a replicated lease extension. The resolver measures that wait as the shard's delay, so its next attempt asks for a longer pin, which needs another extension.
In a traced cycle of two, pins of 319, 656 and 1,077 ms each waited 400-800 ms.

**Fix.** The second increase goes to the maximum. The longest cycle of 24 seeds fell from 1.83 to 1.23 s. `spec/leases.pml` is unchanged, since only the choice of the value differs.

**Cost.** A shard whose pins have outgrown one extension fails over a full second later, until about a second after its last long pin.

**Test.** `TestGrowingPinsWaitForAtMostTwoLeaseExtensions`.
