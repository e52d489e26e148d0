# A transaction from a removed node could not be canceled

**Found by** an independent model tester of the operator's tools.

**Symptom.** A holder moved off a node that was then removed. `txn show` and `txn cancel` refused its ID, so no command could end it.

**Cause.** They required the node in the ID to be listed, although they search all nodes.

**Fix.** The check is gone. Such a transaction is reported as not open only if all nodes have answered.

**Cost.** None.

**Tests.** `TestTransactionThatBeganOnARemovedNodeCanBeShownAndCanceled`.
