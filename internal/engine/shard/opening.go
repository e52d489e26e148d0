package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// minOpeningDuration is the time that coordinators get to learn of a new epoch and claim their locks before it grants any.
const minOpeningDuration = 100 * time.Millisecond

// An opening lasts up to maxOpeningExtension longer while claims read the disk, so that nobody is granted their rows.
const (
	maxOpeningExtension = time.Second
	openingPollInterval = 2 * time.Millisecond
)

// opening is a new epoch between its stored.Open command and its table. Routes already lead to it, and it keeps
// what arrives. Its duration bounds its size: coordinators send each request once, and wait for the reply.
type opening struct {
	index    uint64
	previous endedEpoch
	claims   []*wire.Claim
	messages []deferredMessage
	// extension is how long it has waited for the archived restrictions of its claims.
	extension time.Duration
}

// endedEpoch is what the log says of the epoch before an opening. number is 0 if there was none.
type endedEpoch struct {
	number, lastCommit uint64
}

type deferredMessage struct {
	from     model.NodeID
	envelope wire.Envelope
}

func makeDeferredMessage(from model.NodeID, envelope wire.Envelope) deferredMessage {
	envelope.Payload = slices.Clone(envelope.Payload)
	return deferredMessage{from, envelope}
}

func (o *opening) deferMessage(from model.NodeID, envelope wire.Envelope) {
	o.messages = append(o.messages, makeDeferredMessage(from, envelope))
}

// startOpening opens a new epoch after leaseWait at the earliest.
func (r *replica) startOpening(previous endedEpoch, leaseWait time.Duration) {
	r.opening = &opening{index: r.appliedIndex, previous: previous}
	r.state.restrictions.isArchivingPaused = true
	if previous.number != 0 {
		leaseWait = max(leaseWait, minOpeningDuration)
	}
	r.queryMissedIntents()
	r.openTimer = r.context.Schedule(leaseWait, r.finishOpening)
	// Routers first ask the initial leader. That adds a round trip to the first cycle on each route, which a small cluster can avoid cheaply.
	if previous.number != 0 || r.cluster.GetInitialReplicas(r.id)[0] != r.context.Node || backbone.New(r.cluster.Nodes).IsFullMesh() {
		r.announceLeader()
	}
}

// finishOpening handles the claims before all other messages. Those of committing transactions come
// last, because one that was validated has released its rows, possibly to another claimant.
func (r *replica) finishOpening() {
	finished := r.opening
	if len(r.state.restrictions.archive.loads) > 0 && finished.extension < maxOpeningExtension {
		finished.extension += openingPollInterval
		r.openTimer = r.context.Schedule(openingPollInterval, r.finishOpening)
		return
	}
	r.opening = nil
	r.openTable(finished.index, r.makeRecoveryImage())
	if finished.previous.number != 0 {
		r.context.ObserveTimestamp(r.state.clockBound + model.Timestamp(minOpeningDuration)) // See readVoter.isClockCovered.
		r.table.intents.settleIntents()
		r.table.claims.period.start(finished.previous)
		if r.state.generation.refusesClaimsOf(finished.previous.number) {
			r.table.claims.period.refuseClaims()
		}
		for _, txn := range r.table.txns.list { // After its decision, a recovered prepare would otherwise count as a lost lock.
			r.table.claims.period.closeTxn(txn.ID)
		}
	}
	for _, isCommitting := range []bool{false, true} {
		for _, claim := range finished.claims {
			if claim.IsCommitting == isCommitting {
				r.passClaim(claim)
			}
		}
	}
	r.deliverDeferred(finished.messages)
	r.state.restrictions.isArchivingPaused = false
}

// cancelOpening redirects the deferred messages.
func (r *replica) cancelOpening() {
	if canceled := r.opening; canceled != nil {
		r.opening, r.state.restrictions.isArchivingPaused = nil, false
		r.deliverDeferred(canceled.messages)
	}
}

func (r *replica) deliverDeferred(messages []deferredMessage) {
	for _, message := range messages {
		if err := r.set.Deliver(message.from, message.envelope); err != nil {
			r.context.Logger.Warn("dropped a malformed message", "shard", r.id, "peer", message.from, "error", err)
		}
		if message.envelope.Kind == wire.KindLockRequest && r.table != nil { // A link reset since its arrival has not found the transaction.
			r.table.auditor.suspects = append(r.table.auditor.suspects, decodeRequester(&r.buffers.codec, message.envelope))
		}
	}
}

// receiveClaim first excludes that the transaction has committed here, or it could commit twice.
// A resume that asks for the locks of an earlier epoch is checked on every shard, whatever its call is.
func (r *replica) receiveClaim(claim *wire.Claim) {
	mayRestoreLocks := claim.IsResume && claim.Token != 0 && claim.HeldEpoch != claim.Epoch
	if !claim.MayHaveCommitted && !mayRestoreLocks || seededbug.IsActive(seededbug.ReclaimAfterCommit) {
		r.passClaim(claim)
		return
	}
	if _, isPending := r.commitsBehindClaims[claim.Txn]; !isPending {
		r.commitsBehindClaims[claim.Txn] = nil
	}
	r.findCommit(claim.Txn, func(outcome model.Outcome) {
		if status := convertOutcome(claim, outcome, &r.state.callDigests); status == wire.ClaimAccepted {
			r.passClaim(claim)
		} else {
			r.sendClaimReply(claim, wire.ClaimReply{Status: status})
		}
		commits := r.commitsBehindClaims[claim.Txn]
		delete(r.commitsBehindClaims, claim.Txn)
		r.deliverDeferred(commits)
	})
}

// deferBehindClaim keeps a commit request of txn while its claim reads the disk. The request would otherwise find no locks.
func (r *replica) deferBehindClaim(txn model.TxnID, message deferredMessage) (isDeferred bool) {
	commits, isDeferred := r.commitsBehindClaims[txn]
	if isDeferred {
		r.commitsBehindClaims[txn] = append(commits, makeDeferredMessage(message.from, message.envelope))
	}
	return isDeferred
}

// passClaim answers a claim for another epoch with the current one, for which its sender claims again. It drops that of an ID from the future.
func (r *replica) passClaim(claim *wire.Claim) {
	switch restrictions := &r.state.restrictions; {
	case r.opening == nil && !r.isServing():
		r.deliverDeferred([]deferredMessage{makeOwnMessage(r.context, r.id, claim)})
	case r.opening == nil && r.table.epoch != claim.Epoch:
		r.context.SendToCoordinator(claim.Owner.GetCoordinator(claim.Txn), new(r.set.getLeaderInfo(r.id)))
	case claim.Txn.Sequence > uint64(r.context.NextTimestamp())+uint64(wire.MaxIDLead):
	case !restrictions.isLoaded(claim.Txn):
		r.loadForRequest(restrictions, claim.Txn, claim, func() { r.passClaim(claim) })
	case r.opening != nil:
		r.opening.claims = append(r.opening.claims, claim)
	default:
		r.table.claims.handleClaim(claim)
	}
}

func (r *replica) sendClaimReply(claim *wire.Claim, reply wire.ClaimReply) {
	reply.Txn, reply.Owner, reply.Shard, reply.Epoch = claim.Txn, claim.Owner, r.id, claim.Epoch
	r.context.SendToCoordinator(claim.Owner.GetCoordinator(claim.Txn), &reply)
}
