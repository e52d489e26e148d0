package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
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
	// hasQueue means that others remained in the queue of a granted row.
	hasQueue bool
	// awaitedKey is that of the last wire.WaiterNotice, or 0.
	awaitedKey wire.KeyHash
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
	// replyIndex counts the replies before the one with the shard's first grant.
	replyIndex int32
	// queuedLeader is the node for whose credit commitRequest waits, or 0.
	queuedLeader model.NodeID
	hasWrites    bool
	isCommitSent bool
	// isContended means that a reply has named one of the shard's rows as the contended key.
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
		h.participants = append(h.participants, participant{shard: shard, token: token, epoch: epoch, replyIndex: h.grants.replyCount})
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

// initialize prepares h for a new transaction, with the empty log grants.
func (h *heldLocks) initialize(grants grantLog) {
	h.grants, h.participants = grants, h.inlineParticipants[:0]
}

func (h *heldLocks) isEmpty() bool { return len(h.participants) == 0 }

// appendShards appends the shard of each participant to shards.
func (h *heldLocks) appendShards(shards []model.ShardID) []model.ShardID {
	for index := range h.participants {
		shards = append(shards, h.participants[index].shard)
	}
	return shards
}

// addGrant adds the next keys of call, and reports whether grant shows contention.
func (h *heldLocks) addGrant(call *lockCall, pipeline *pipelinedCall, grant shardGrant) (isContended bool) {
	keys := call.keys[call.grantedCount:][:grant.keyCount]
	h.addParticipant(keys[0].shard, grant.token, grant.epoch)
	for _, key := range keys {
		if !key.isLogged {
			h.grants.appendGrant(loggedGrant{
				key: call.getKey(key), mode: key.mode, token: grant.token, epoch: grant.epoch, dependency: grant.dependency, change: pipeline.getChange(key),
			})
		}
	}
	if isContended = grant.hasQueue || grant.dependency > 0 && !h.hasDependency; isContended {
		h.findParticipant(keys[0].shard).isContended = true
	}
	h.hasDependency, h.hasQueue = h.hasDependency || grant.dependency > 0, h.hasQueue || grant.hasQueue
	return isContended
}

// selectContendedKey returns pb.Reply.ContendedKey for a lock call. A row that another transaction waits for
// takes precedence over one with a provisional value, so a chain of waits passes on at each member's primary.
func (t *transaction) selectContendedKey(routes shardRoutes) []byte {
	h, key := &t.held, t.call.getKey(t.call.contendedKey)
	if h.awaitedKey == 0 || h.hasQueue || t.requests.lockCount > maxStagedLocks {
		return key
	}
	h.grants.visitGrants(func(grant loggedGrant) {
		if grant.isPrefix || grant.mode != model.Exclusive || wire.HashKey(grant.key) != h.awaitedKey {
			return
		}
		if held := h.findParticipant(routes.findShard(grant.key)); held != nil {
			key, held.isContended = grant.key, true
		}
	})
	return key
}

// restoreGrants adds the grants in a client's resumeState. isComplete is the result of grantLog.restoreState.
func (h *heldLocks) restoreGrants(id model.TxnID, resumeState []byte, routes shardRoutes) (grantCount int32, isComplete bool) {
	hasIncrement := false // No reply has one, and a shard restores it without a test.
	isComplete = h.grants.restoreState(id, resumeState, func(grant loggedGrant) {
		grantCount, hasIncrement = grantCount+1, hasIncrement || grant.mode == model.Increment && !grant.isPrefix
		h.hasDependency = h.hasDependency || grant.dependency > 0
		h.addParticipant(routes.findShard(grant.key), grant.token, grant.epoch)
	})
	return grantCount, isComplete && !hasIncrement
}

// mayBeResumedWithout reports whether a state that lacks its last replies can list held, but not the shard primary.
func (h *heldLocks) mayBeResumedWithout(held *participant, primary model.ShardID) bool {
	deciding := h.findParticipant(primary)
	return deciding != nil && held.replyIndex < deciding.replyIndex
}

func (h *heldLocks) removeParticipant(shard model.ShardID) {
	h.participants = slices.DeleteFunc(h.participants, func(held participant) bool { return held.shard == shard })
}

// markPreparedAhead marks the written shards other than primary.
func (h *heldLocks) markPreparedAhead(primary model.ShardID) {
	for index := range h.participants {
		held := &h.participants[index]
		held.isPreparedAhead = held.hasWrites && held.shard != primary
	}
}

// keepPreparedAhead removes all other participants.
func (h *heldLocks) keepPreparedAhead() {
	h.participants = slices.DeleteFunc(h.participants, func(held participant) bool { return !held.isPreparedAhead })
}
