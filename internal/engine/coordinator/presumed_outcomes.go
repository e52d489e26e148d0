package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// mayHaveOmittedCommit reports whether another owner of txn, which is in stateResuming, may commit a call that the resume does not
// repeat. Only the shards of its grants can exclude that, and only if they belong to the cluster history that made the grants.
func (t *txnTable) mayHaveOmittedCommit(txn *transaction) bool {
	history := txn.held.grants.clusterHistory
	return len(txn.resumption.heldShards) > 0 || txn.client.isReplaced || history != 0 && history != t.context.ClusterHistory
}

// presumeFailure replaces a failure in reply with OUTCOME_UNKNOWN, and keeps it for a client that knows its resume to be correct (P5).
func presumeFailure(reply *pb.Reply) {
	if outcome := reply.GetOutcome(); outcome != pb.Outcome_OUTCOME_COMMITTED && outcome != pb.Outcome_OUTCOME_UNKNOWN {
		reply.Outcome, reply.PresumedOutcome = pb.Outcome_OUTCOME_UNKNOWN, outcome
	}
}
