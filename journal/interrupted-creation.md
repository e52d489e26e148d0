# An interrupted creation continued a returned history

**Found by** the Spin model of creations and overrides. It was not seen on real processes, where a node must stop within about 100 ms of a mistaken `cluster create`.

**Symptom.** Two nodes without their volumes had joined a new, still empty group when the third returned with its volume. They adopted its history as voters that had lost nothing. The shard could then continue from that one copy, or from their empty logs.

**Cause.** Joining a new group clears a replica's record of a lost disk, but an empty replica adopted any history with data.

**Fix.** A replica that has joined refuses a history with data that it has not held. One that has restarted since counts as lost again when it adopts the history of another cluster.

**Tests.** `TestInterruptedCreationDoesNotContinueAReturnedHistory`, and `BUG_ADOPT_AFTER_CREATION` in `spec/overrides.pml`.
