# The tutorial reported a committed call as failed

**Found by** an independent model tester of the clients and tools.

**Symptom.** A node died between committing `assignSlot` and replying. The program exited with status 1, although the slot was assigned.

**Cause.** The call has an `Add` step, so it can return `ErrRowsLost`, which the program passed on as a failure.

**Fix.** That error is a success. The tutorial's other pipelined call has no step whose row can be lost.

**Cost.** None.

**Tests.** `TestAssignmentWhoseRowsWereLostSucceeds`.
