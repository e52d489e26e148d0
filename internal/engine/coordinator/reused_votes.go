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

// addReply reports whether the commit may continue. It may not if a vote can precede a snapshot that lacks its writes (P5).
func (v *reusedVotes) addReply(reply *wire.ClaimReply, hasWrites bool) (canCommit bool) {
	if reply.HasVoted && (!v.hasVote || reply.VoteGeneration < v.lowestGeneration) {
		v.hasVote, v.lowestGeneration = true, reply.VoteGeneration
	}
	if hasWrites {
		v.minGeneration = max(v.minGeneration, reply.MinVoteGeneration)
	}
	return !v.hasVote || v.lowestGeneration >= v.minGeneration
}
