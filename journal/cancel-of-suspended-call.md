# The cancel of a suspended call took ten seconds

- **Found by** an independent model tester who read the client. A test with a fake node confirmed it.
- **Symptom.** A node had suspended an `AsyncTxn.CommitSteps`, and no other node could take it yet. `Cancel` then had no result until `OutcomeTimeout`.
- **Cause.** The cancel stopped the attempts to resume, and waited for the node's reply. A suspended call has had its only one.
- **Fix.** Such a call cannot commit, so it ends at once, as it does in a `Txn`.
- **Cost.** None.
- **Test.** `TestCancelEndsASuspendedCallWithoutATarget`.
