package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// mayHaveOmittedCommit reports whether outcome, which ends the resume, could hide a commit that the resumed call does not repeat.
// A refusal never excludes one, because a shard keeps no record of most votes, and the commit's primary may be any shard.
func (r *resumption) mayHaveOmittedCommit(outcome model.Outcome) bool {
	return outcome != model.OutcomeCommitted && !r.hasRecordedCancel
}

// presumeOutcome replaces the outcome of reply with OUTCOME_UNKNOWN, and keeps it for a client that knows its resume to be correct (P5).
func presumeOutcome(reply *pb.Reply) {
	if outcome := reply.GetOutcome(); outcome != pb.Outcome_OUTCOME_UNKNOWN {
		reply.Outcome, reply.PresumedOutcome = pb.Outcome_OUTCOME_UNKNOWN, outcome
	}
}
