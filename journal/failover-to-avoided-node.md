# A client stayed on a failed node if its only other node was avoided

- **Found by** an independent model tester.
- **Symptom.** A client had two addresses, one of them of an avoided node. When the other node was isolated or paused, its open transactions failed. When it drained, they did not move.
- **Cause.** `acceptsResumes` required a node that is not avoided, so neither an evacuation nor a drain found a target.
- **Fix.** Any working node accepts resumes. Only a move off a node that is merely avoided needs a target that is not, because transactions would otherwise alternate between two slow nodes.
- **Cost.** Those transactions run at the slow node's speed.
- **Test.** `TestTransactionLeavesAFailedNodeForAnAvoidedOne`.
