package coordinator

import (
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// reusedVotes has the claim replies of a resumed commit that decide whether it can keep the order point of an earlier owner.
type reusedVotes struct {
	hasVote bool
	// lowestGeneration is the lowest wire.ClaimReply.VoteGeneration, if hasVote is set.
	lowestGeneration uint8
	// minGeneration is the highest wire.ClaimReply.MinVoteGeneration of the shards that the commit writes to.
	minGeneration uint8
}

// checkReusedVotes turns reply into a refusal if the resumed commit of txn needs a vote that can precede a snapshot without its writes (P5).
func (d *resumeDriver) checkReusedVotes(txn *transaction, reply *wire.ClaimReply) {
	if !txn.resumption.isCommit || reply.Status != wire.ClaimAccepted {
		return
	}
	v := &txn.commit.votes
	if reply.HasVoted && (!v.hasVote || reply.VoteGeneration < v.lowestGeneration) {
		v.hasVote, v.lowestGeneration = true, reply.VoteGeneration
	}
	if d.hasWritesOn(txn.resumption, reply.Shard) {
		v.minGeneration = max(v.minGeneration, reply.MinVoteGeneration)
	}
	if v.hasVote && v.lowestGeneration < v.minGeneration {
		reply.Status = wire.ClaimLockLost
	}
}
