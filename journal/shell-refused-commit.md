# A refused commit in the shell kept its locks

**Found by** an independent model tester of the clients and tools.

**Symptom.** After `commit` printed `INVALID_ARGUMENT`, the shell showed no transaction, but its rows stayed locked.

**Cause.** A `*LimitError` leaves a `Txn` open, and the shell forgot it.

**Fix.** `commit` always ends with a rollback, which does nothing after any other result.

**Cost.** None.

**Tests.** `TestRefusedCommitReleasesItsLocks`.
