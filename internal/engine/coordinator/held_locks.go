package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// heldLocks has the locks that a transaction was granted, by shard.
type heldLocks struct {
	// participants has every shard that has granted a lock. Lock requests list them, so that
	// a resolver can fence all of a victim's rows (P7).
	participants       []participant
	inlineParticipants [2]participant
	grants             grantLog
	// hasDependency is pb.Reply.Provisional.
	hasDependency bool
}

// participant is a shard where the transaction holds locks.
type participant struct {
	// token is from the shard's first grant. Later requests present it, so a lost lock is noticed.
	token uint64
	// epoch is the last in which the shard has confirmed the locks. A later one needs a claim.
	epoch uint64
	// commitRequest is the encoded request, from the start of the commit until the shard has answered it.
	commitRequest []byte
	shard         model.ShardID
	// queuedLeader is the node for whose credit commitRequest waits, or 0.
	queuedLeader model.NodeID
	hasWrites    bool
	isCommitSent bool
	// isContended means that a grant came from a queue, or with a value that was not yet durable.
	isContended bool
	// isPreparedAhead means that a pipelined call has sent the shard its writes before the last lock.
	isPreparedAhead bool
	// hasClaimableRead is wire.CommitRequest.HasClaimableRead.
	hasClaimableRead bool
}

func (p *participant) hasAnswered() bool { return p.commitRequest == nil }

// addParticipant notes that shard has confirmed locks of the transaction in epoch.
func (h *heldLocks) addParticipant(shard model.ShardID, token, epoch uint64) {
	if held := h.findParticipant(shard); held != nil {
		held.epoch = max(held.epoch, epoch)
	} else {
		h.participants = append(h.participants, participant{shard: shard, token: token, epoch: epoch})
	}
}

func (h *heldLocks) findParticipant(shard model.ShardID) *participant {
	for index := range h.participants {
		if h.participants[index].shard == shard {
			return &h.participants[index]
		}
	}
	return nil
}
