# The operator's commands accepted another cluster

**Found by** an independent model tester of the operator's tools.

**Symptom.** With another plaintext cluster at the configured addresses, `status` said healthy, `check-stop` approved, and `txn cancel` ended one of its transactions.

**Cause.** Only the procedures of `cluster` compared the identity of the nodes that answered.

**Fix.** Each admin call names its cluster and node, and any other node refuses it with status 421 before it acts. Nodes of earlier releases ignore the header.

**Cost.** None.

**Tests.** `TestCommandsRefuseAnotherClusterOrNode`.
