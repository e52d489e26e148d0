package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// commitPrimary decides the transactions whose first write is on this shard, and reports the decisions.
type commitPrimary struct {
	env        *environment
	txns       *txnRegistry
	state      *replicatedState
	proposer   *proposer
	releaser   *lockReleaser
	early      *earlyReleaser
	reclaims   *reclaimPeriod
	findCommit func(txn model.TxnID, done func(model.Outcome))
	// requestAbort is txnAuditor.requestAbort.
	requestAbort func(*transaction) (isOwnerSilent bool)

	// unacknowledged has the participants that have not confirmed each replicated decision.
	unacknowledged flatmap.TxnMap[model.TxnID, []model.ShardID]
}

func (p *commitPrimary) startCommit(txn *transaction, request *wire.CommitRequest) {
	p.env.buffers.proposed.commit = stored.CommitBody{
		CallDigest: request.CallDigest, Participants: request.Participants, Writes: p.env.buffers.convertWrites(request.Writes),
	}
	p.early.proposeCommit(txn, &p.env.buffers.proposed.commit, request.HasClaimableRead)
}

func (p *commitPrimary) finishCommit(id model.TxnID) {
	txn := p.txns.borrow(id)
	p.early.finishCommit(txn)
	p.releaser.endTxn(txn, model.OutcomeCommitted)
	p.announceDecision(id)
	p.env.sendCommitReply(id, txn.State.owner, wire.CommitApplied)
}

// repeatCommitReply answers the commit request of a transaction that has no locks here.
func (p *commitPrimary) repeatCommitReply(id model.TxnID, owner model.Owner) {
	p.reclaims.closeTxn(id)
	p.findCommit(id, func(outcome model.Outcome) {
		switch {
		case p.state.restrictions.isReplaced(id, owner): // Its successor may commit, or have committed, other writes.
			p.env.sendCommitReply(id, owner, wire.CommitNotOwner)
		case outcome == model.OutcomeCommitted:
			p.env.sendCommitReply(id, owner, wire.CommitApplied)
		case outcome == model.OutcomeLockLost: // A deposed leader also lacks the commits of its successor.
			p.proposer.runWhenConfirmed(func() { p.env.sendCommitReply(id, owner, wire.CommitLockLost) })
		default:
			p.env.sendCommitReply(id, owner, wire.CommitOutcomeUnknown)
		}
	})
}

// announceDecision tells the participants of a committed transaction, if it has any.
func (p *commitPrimary) announceDecision(id model.TxnID) {
	if body := p.state.decisions.Get(id); body != nil {
		decision := p.env.buffers.decodeCommit(body)
		p.unacknowledged.Set(id, slices.Clone(decision.Participants))
		p.sendDecision(id, decision.Timestamp, selectAllShards)
	}
}

func (p *commitPrimary) sendDecision(id model.TxnID, timestamp model.Timestamp, isSelected func(model.ShardID) bool) {
	decision := setBody(&p.env.buffers.sentDecision, wire.Decision{Txn: id, Shard: p.env.shard, IsCommitted: true, Timestamp: timestamp})
	for _, participant := range p.unacknowledged.Get(id) {
		if isSelected(participant) {
			p.env.router.Send(participant, decision)
		}
	}
}

// repeatDecisions follows a possible loss of the messages to or from the participants that isSelected accepts.
func (p *commitPrimary) repeatDecisions(isSelected func(model.ShardID) bool) {
	for _, id := range collectSortedIDs(p.unacknowledged.Keys) {
		p.sendDecision(id, p.getCommitTimestamp(id), isSelected)
	}
}

// getCommitTimestamp requires that the state has the decision of id.
func (p *commitPrimary) getCommitTimestamp(id model.TxnID) model.Timestamp {
	if seededbug.IsActive(seededbug.UnstoredDecisionTimestamp) {
		return p.env.context.NextTimestamp()
	}
	return p.env.buffers.decodeCommit(p.state.decisions.Get(id)).Timestamp
}

func (p *commitPrimary) handleDecisionAck(ack *wire.DecisionAck) {
	pending, exists := p.unacknowledged.Lookup(ack.Txn)
	if !exists {
		return
	}
	p.env.router.MarkAlive(ack.Shard) // The decision would otherwise be followed by a query of its route.
	if pending = slices.DeleteFunc(pending, func(shard model.ShardID) bool { return shard == ack.Shard }); len(pending) > 0 {
		p.unacknowledged.Set(ack.Txn, pending)
	} else {
		p.unacknowledged.Delete(ack.Txn)
		p.proposer.proposeLazily(stored.ForgetDecision, ack.Txn, nil)
	}
}

// handleDecisionQuery presumes an abort: a commit is remembered until every participant has applied it, and a refused
// victim or transaction without locks here can never commit. It holds the query of any other.
func (p *commitPrimary) handleDecisionQuery(query *wire.DecisionQuery) {
	id := query.Txn
	txn, decision := p.txns.find(id), p.state.decisions.Get(id)
	// A shard that is not a participant has prepared the call of an earlier owner.
	isCommitted := decision != nil && slices.Contains(p.env.buffers.decodeCommit(decision).Participants, query.Shard)
	hasNoLocks := txn == nil && !p.reclaims.isClaimExpected(id) || txn != nil && txn.State.isReleased()
	isVictim := txn != nil && txn.State.phase == phaseFailed && txn.State.request.failure == model.OutcomeDeadlock
	// Two owners may each have prepared on the other's primary, and would wait for each other.
	hasOtherPrimary := txn != nil && txn.State.isLiveIn(phasePrepared)
	switch {
	case !isCommitted && !hasNoLocks && !isVictim && !hasOtherPrimary:
		p.txns.held.holdMessage(id, makeOwnMessage(p.env.context, p.env.shard, query))
	case isCommitted:
		p.reclaims.closeTxn(id)
		p.env.router.Send(query.Shard, &wire.Decision{Txn: id, Shard: p.env.shard, IsCommitted: true, Timestamp: p.getCommitTimestamp(id)})
	case p.ensureRefusal(id, func() { p.handleDecisionQuery(query) }):
		if p.reclaims.closeTxn(id); query.IsAfterLoss && decision == nil {
			p.answerAfterLoss(*query)
		} else {
			p.env.router.Send(query.Shard, &wire.Decision{Txn: id, Shard: p.env.shard})
		}
	}
}

// handleOutcomeQuery holds the query until the transaction has ended here.
// It leaves the abort of an open transaction to its owner, which may have staged the commit on another shard (P9).
// If the owner is silent it ends the locks itself, except during a wait, because a coordinator repeats a first request that was lost.
func (p *commitPrimary) handleOutcomeQuery(query wire.OutcomeQuery, node model.NodeID, route wire.Route) {
	id := query.Txn
	if txn := p.txns.find(id); txn != nil && !txn.State.isEnded() {
		message := makeOwnMessage(p.env.context, p.env.shard, &query)
		message.from, message.envelope.SourceLoop = node, uint8(route)
		p.txns.held.holdMessage(id, message)
		switch {
		case txn.State.hasProposedWrites(), txn.State.isLiveIn(phaseStaged) && txn.State.hasDeferredCommit:
		case txn.State.isReleased(), (seededbug.IsActive(seededbug.LookupAbortsStaged) || p.requestAbort(txn)) && txn.Wait == nil:
			p.releaser.revokeTxn(txn, func() {})
		}
		return
	}
	p.reclaims.closeTxn(id)
	if !p.ensureRefusal(id, func() { p.handleOutcomeQuery(query, node, route) }) {
		return
	}
	p.findCommit(id, func(outcome model.Outcome) {
		p.env.context.Send(node, route, &wire.OutcomeReply{Txn: id, Number: query.Number, Shard: p.env.shard, Outcome: outcome})
	})
}
