package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// pendingDecision is a commit that some participants have not acknowledged.
type pendingDecision struct {
	participants []model.ShardID
	isSwept      bool
}

func (t *table) handleCommitRequest(request *wire.CommitRequest) {
	id := request.Txn
	txn := t.txns[id]
	isPrimary := request.Primary == t.id && len(request.Writes) > 0
	switch {
	case txn != nil && txn.State.phase >= phaseCommitting && !txn.State.isEnded:
		if txn.State.phase == phasePrepared {
			t.sendCommitReply(id, model.OutcomeOpen)
		}
	case !canContinue(txn, request.Token) && isPrimary:
		t.findCommit(id, func(outcome model.Outcome) { t.sendCommitReply(id, outcome) })
	case !canContinue(txn, request.Token):
		t.sendCommitReply(id, model.OutcomeLockLost)
	case !t.holdsExclusively(txn, request.Writes):
		t.endTxn(txn, model.OutcomeInvalidArgument)
		t.sendCommitReply(id, model.OutcomeInvalidArgument)
	case len(request.Writes) == 0:
		// The transaction held all its locks when the commit began, so it can be ordered at that instant.
		t.endTxn(txn, model.OutcomeOpen)
		t.sendCommitReply(id, model.OutcomeOpen)
	case isPrimary:
		txn.State.phase = phaseCommitting
		t.propose(commandCommit, id, &commandBody{Shards: request.Participants, Writes: request.Writes})
	default:
		txn.State.phase = phasePreparing
		t.propose(commandPrepare, id, &commandBody{
			Number: txn.State.token,
			Shards: []model.ShardID{request.Primary},
			Writes: request.Writes,
			Grants: makeGrantImages(txn),
		})
	}
}

func (t *table) holdsExclusively(txn *transaction, writes []wire.RowWrite) bool {
	for index := range writes {
		if grant := t.locks.FindGrant(txn, writes[index].Key); grant == nil || grant.Mode != model.Exclusive {
			return false
		}
	}
	return true
}

func (t *table) sendCommitReply(txn model.TxnID, outcome model.Outcome) {
	t.commitReply = wire.CommitReply{Txn: txn, Shard: t.id, Outcome: outcome}
	t.Context.SendToCoordinator(txn.Coordinator, &t.commitReply)
}

func (t *table) finishCommit(txn *transaction) {
	t.endTxn(txn, model.OutcomeCommitted)
	t.announceDecision(txn.ID)
	t.sendCommitReply(txn.ID, model.OutcomeCommitted)
}

func (t *table) finishPrepare(id model.TxnID) {
	if txn := t.txns[id]; txn != nil && txn.State.phase == phasePreparing && !txn.State.isEnded {
		txn.State.phase = phasePrepared
		t.appendEvent(eventlog.Record{Type: eventlog.Prepare, Txn: id})
		t.sendCommitReply(id, model.OutcomeOpen)
	}
}

// announceDecision tells the participants of a committed transaction, if it has any.
func (t *table) announceDecision(txn model.TxnID) {
	if body := t.state.decisions[txn]; body != nil {
		t.unacknowledged[txn] = &pendingDecision{participants: slices.Clone(t.decodeBody(body).Shards)}
		t.sendDecision(txn)
	}
}

func (t *table) sendDecision(txn model.TxnID) {
	decision := &wire.Decision{Txn: txn, Shard: t.id, IsCommitted: true}
	for _, participant := range t.unacknowledged[txn].participants {
		t.Router.Send(participant, decision)
	}
}

func (t *table) handleDecision(decision *wire.Decision) {
	id := decision.Txn
	txn := t.txns[id]
	_, isResolving := t.resolving[id]
	switch {
	case isResolving:
	case txn == nil || txn.State.phase != phasePrepared || txn.State.isEnded:
		if decision.IsCommitted {
			t.Router.Send(decision.Shard, &wire.DecisionAck{Txn: id, Shard: t.id})
		}
	case decision.IsCommitted:
		t.commitPrepared(txn, decision.Shard)
	default:
		t.abortPrepared(txn, model.OutcomeLockLost)
	}
}

// commitPrepared writes and releases at once, and lets its command share a later entry. The prepare and
// the decision are both durable, so a successor that does not see the command reaches the same rows. Applying
// it repeats the writes, which is harmless, because every later write to these rows follows it in the log.
func (t *table) commitPrepared(txn *transaction, primary model.ShardID) {
	t.writeRows(t.decodeBody(t.state.prepared[txn.ID]).Writes)
	t.resolving[txn.ID] = primary
	t.proposeLazily(commandCommitPrepared, txn.ID, nil)
	t.endTxn(txn, model.OutcomeCommitted)
}

func (t *table) finishCommitPrepared(txn model.TxnID) {
	t.Router.Send(t.resolving[txn], &wire.DecisionAck{Txn: txn, Shard: t.id})
	delete(t.resolving, txn)
}

// abortPrepared releases at once. Later commands on these rows follow the abort in the log,
// and a successor that does not see it asks the primary.
func (t *table) abortPrepared(txn *transaction, outcome model.Outcome) {
	if !txn.State.isEnded {
		t.proposeLazily(commandAbortPrepared, txn.ID, nil)
		t.endTxn(txn, outcome)
	}
}

func (t *table) handleDecisionAck(ack *wire.DecisionAck) {
	pending := t.unacknowledged[ack.Txn]
	if pending == nil {
		return
	}
	pending.participants = slices.DeleteFunc(pending.participants, func(shard model.ShardID) bool { return shard == ack.Shard })
	if len(pending.participants) == 0 {
		delete(t.unacknowledged, ack.Txn)
		t.proposeLazily(commandForgetDecision, ack.Txn, nil)
	}
}

// handleDecisionQuery presumes an abort: a commit is remembered until every participant has
// applied it, and a transaction without locks here can never commit.
func (t *table) handleDecisionQuery(query *wire.DecisionQuery) {
	isCommitted := t.state.decisions[query.Txn] != nil
	if txn := t.txns[query.Txn]; isCommitted || txn == nil || txn.State.isReleased {
		t.Router.Send(query.Shard, &wire.Decision{Txn: query.Txn, Shard: t.id, IsCommitted: isCommitted})
	}
}

// handleOutcomeQuery stays silent while the commit is in the log; the asker repeats its query.
func (t *table) handleOutcomeQuery(id model.TxnID, node model.NodeID, route wire.Route) {
	if txn := t.txns[id]; txn != nil && !txn.State.isEnded {
		if txn.State.phase >= phaseCommitting {
			return
		}
		t.endTxn(txn, model.OutcomeLockLost)
	}
	t.findCommit(id, func(outcome model.Outcome) {
		t.Context.Send(node, route, &wire.OutcomeReply{Txn: id, Outcome: outcome})
	})
}
