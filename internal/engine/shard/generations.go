package shard

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxDescribedTxnCount bounds each list of a recoveryplan.ShardState, which is only printed.
const maxDescribedTxnCount = 1024

// generationTerms has the first terms of the last recovery, and of the last one that may have lost commits. They are 0 without one.
type generationTerms struct{ first, loss uint64 }

func init() {
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		begun, state := decodeBody(r.buffers, body, new(stored.GenerationBody)), &r.state
		state.generation = generationTerms{begun.FirstTerm, max(state.generation.loss, begun.LossTerm)}
		state.outcomeFloor = max(state.outcomeFloor, begun.OutcomeFloor)
		state.handover, state.handoverParts = nil, nil // A lost leader may have opened that table.
		if state.restore.IsBehind(begun.Restore) {
			state.restore = begun.Restore
		}
		return nil
	}, stored.BeginGeneration)
}

// EncodeGenerationStart implements replication.StateMachine.
func (r *replica) EncodeGenerationStart(order *recoveryplan.Order) []byte {
	body, now := stored.GenerationBody{FirstTerm: order.Generation.FirstTerm, Restore: order.Restore}, r.context.NextTimestamp()
	if order.Generation.AcceptsLoss {
		body.LossTerm, body.OutcomeFloor = body.FirstTerm, now
	}
	return r.buffers.encodeEntry(now, stored.BeginGeneration, &body)
}

// appendGeneration must precede the handover in a saved state.
func (r *replica) appendGeneration(batch []byte) []byte {
	if terms := r.state.generation; terms.first != 0 {
		return stored.AppendCommand(batch, &r.buffers.codec, stored.BeginGeneration, model.TxnID{}, &stored.GenerationBody{FirstTerm: terms.first, LossTerm: terms.loss})
	}
	return batch
}

// refusesClaimsOf reports whether a recovery has followed epoch. Lost entries may have revoked its locks, or granted their rows again.
func (g generationTerms) refusesClaimsOf(epoch uint64) bool {
	return epoch < g.first && !seededbug.IsActive(seededbug.ReclaimAfterRecovery)
}

// mayHaveLostEnd reports whether the shard may have committed and acknowledged the prepare with token in an entry that is lost.
func (g generationTerms) mayHaveLostEnd(token uint64) bool {
	return token>>tokenEpochShift < g.loss && !seededbug.IsActive(seededbug.AbortForgottenCommit)
}

// answerAfterLoss answers from the record of the commit, because the primary forgets a decision that all participants have acknowledged.
func (p *commitPrimary) answerAfterLoss(query wire.DecisionQuery) {
	p.findCommit(query.Txn, func(outcome model.Outcome) {
		p.env.router.Send(query.Shard, &wire.Decision{Txn: query.Txn, Shard: p.env.shard, IsCommitted: outcome == model.OutcomeCommitted})
	})
}

// DescribeState implements replication.StateMachine.
func (r *replica) DescribeState(unapplied [][]byte) recoveryplan.ShardState {
	result := recoveryplan.ShardState{Restore: r.state.restore}
	decided := map[model.TxnID][]byte{}
	for txn := range r.state.decisions.Keys {
		decided[txn] = r.state.decisions.Get(txn)
	}
	visitCommand := func(kind stored.Kind, txn model.TxnID, body []byte) error {
		switch kind { //nolint:exhaustive // No other command changes the result.
		case stored.Commit:
			decided[txn] = body
		case stored.ForgetDecision:
			delete(decided, txn)
		case stored.Restore, stored.SetRestoreState:
			if next := decodeBody(r.buffers, body, new(stored.RestoreStep)).State; kind == stored.SetRestoreState || result.Restore.CanAdvanceTo(next) {
				result.Restore = next
			}
		}
		return nil
	}
	for _, data := range unapplied {
		_ = stored.VisitCommands(data, visitCommand) // Apply reports a malformed entry.
	}
	maps.DeleteFunc(decided, func(_ model.TxnID, body []byte) bool { return len(r.buffers.decodeCommit(body).Participants) == 0 })
	prepares := collectProposedPrepares(r.state.prepared, unapplied)
	preparedTxns := prepares.listTxns()
	for _, txn := range preparedTxns[:min(len(preparedTxns), maxDescribedTxnCount)] {
		result.Prepares = append(result.Prepares, recoveryplan.Prepare{Txn: txn, Primary: r.buffers.decodePrepare(prepares.findBody(txn)).Primary})
	}
	for _, txn := range sortTxnIDs(decided)[:min(len(decided), maxDescribedTxnCount)] {
		result.Decisions = append(result.Decisions, recoveryplan.Decision{Txn: txn, Participants: slices.Clone(r.buffers.decodeCommit(decided[txn]).Participants)})
	}
	return result
}
