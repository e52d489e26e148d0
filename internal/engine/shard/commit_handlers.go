package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

func init() {
	tableHandlers[wire.KindCommitRequest] = func(t *table, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, &t.env.buffers.commitRequest, func(request *wire.CommitRequest) {
			r, message := t.replica, deferredMessage{from, envelope}
			if !r.deferBehindClaim(request.Txn, message) && !t.deferIfAbsent(request.Txn, message) &&
				!r.deferUntilLoaded(&r.state.refusals.txns, request.Txn, message) {
				t.participant.handleCommitRequest(request, message)
			}
		})
	}
	tableHandlers[wire.KindDecision] = func(t *table, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, &t.env.buffers.decision, func(decision *wire.Decision) {
			t.participant.handleDecision(decision, deferredMessage{from, envelope})
		})
	}
	tableHandlers[wire.KindDecisionAck] = func(t *table, _ model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, &t.env.buffers.decisionAck, t.primary.handleDecisionAck)
	}
	setTableHandler(func(t *table, message *wire.DecisionQuery) { t.primary.handleDecisionQuery(message) })
	tableHandlers[wire.KindOutcomeQuery] = func(t *table, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, new(wire.OutcomeQuery), func(query *wire.OutcomeQuery) {
			t.primary.handleOutcomeQuery(*query, from, wire.Route(envelope.SourceLoop))
		})
	}

	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		commit := r.buffers.decodeCommit(body)
		r.applyWrites(txn, commit.Writes)
		r.state.recentCommits = append(r.state.recentCommits, txn)
		r.state.callDigests.addDigest(commit.CallDigest)
		r.state.lastCommit++
		if len(commit.Participants) > 0 {
			const typicalDecisionBytes = 32
			decision := setBody(commit, stored.CommitBody{CallDigest: commit.CallDigest, Participants: commit.Participants, Writes: commit.Writes[:0], Timestamp: r.entryBound})
			r.state.decisions.Set(txn, r.buffers.codec.Append(r.context.Buffers.Allocate(typicalDecisionBytes)[:0], decision))
		}
		return nil
	}, stored.Commit)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		r.state.prepared.Set(txn, r.context.Buffers.Clone(body))
		return nil
	}, stored.Prepare)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		r.applyCommitPrepared(txn, body)
		return nil
	}, stored.CommitPrepared)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, _ []byte) error {
		r.state.restrictions.add(txn, restriction{isRevoked: true})
		r.state.prepared.Delete(txn)
		return nil
	}, stored.AbortPrepared)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		r.state.decisions.Set(txn, r.context.Buffers.Clone(body))
		return nil
	}, stored.KeepDecision)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, _ []byte) error {
		r.context.Buffers.Release(r.state.decisions.Take(txn))
		return nil
	}, stored.ForgetDecision)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.lastCommit = decodeBody(r.buffers, body, new(stored.LastCommitBody)).CommitNumber
		return nil
	}, stored.SetLastCommit)

	setFinisher(func(t *table, _ stored.Kind, txn model.TxnID) {
		t.sums.finishSums(txn)
		t.primary.finishCommit(txn)
	}, stored.Commit)
	setFinisher(func(t *table, _ stored.Kind, txn model.TxnID) { t.participant.finishPrepare(txn) }, stored.Prepare)
	setFinisher(func(t *table, _ stored.Kind, txn model.TxnID) {
		t.sums.finishSums(txn)
		t.participant.finishCommitPrepared(txn)
	}, stored.CommitPrepared)
	setFinisher(func(t *table, _ stored.Kind, txn model.TxnID) { t.participant.finishAbortPrepared(txn) }, stored.AbortPrepared)
}

// applyCommitPrepared accepts the log of an earlier release, in which stored.AbortPrepared can precede the commit.
// The writes are not recovered, because a replica with a checkpoint between the two commands no longer has them.
func (r *replica) applyCommitPrepared(txn model.TxnID, commitBody []byte) {
	body := r.state.prepared.Take(txn)
	if body == nil {
		r.context.Logger.Error("a committed transaction lacks its writes on this shard, because an earlier release aborted its prepare; write those rows again",
			"shard", r.id, "txn", txn.String(), "entry", r.appliedIndex)
		return
	}
	r.applyWrites(txn, r.buffers.decodePreparedWrites(body))
	if sums := decodeBody(r.buffers, commitBody, &r.buffers.decoded.commitPrepared).Sums; len(sums) > 0 {
		r.applyWrites(txn, sums)
	}
	r.context.Buffers.Release(body)
}

func (r *replica) applyWrites(txn model.TxnID, writes []stored.Write) {
	r.prefetchWrites(writes)
	writeRows(r.rows, writes)
	r.views.observeCommit(txn, writes)
}

func writeRows(rows storage.Rows, writes []stored.Write) {
	for index := range seededbug.SelectValue(seededbug.LostWrite, len(writes), min(len(writes), 1)) {
		if write := &writes[index]; write.HasValue() {
			rows.Write(write.Key, write.Value)
		}
	}
}
