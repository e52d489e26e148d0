package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// replicatedState is what a replica knows besides its rows. Values are encoded command
// bodies, which a follower seldom needs to decode.
type replicatedState struct {
	prepared map[model.TxnID][]byte
	// decisions has the commits whose participants may not all have applied them.
	decisions map[model.TxnID][]byte
	fences    map[model.TxnID][]byte
	handover  []byte
	retention retentionState
	// recentCommits has the commits that are not yet in system records.
	recentCommits []model.TxnID
}

func newReplicatedState() replicatedState {
	return replicatedState{
		prepared:  map[model.TxnID][]byte{},
		decisions: map[model.TxnID][]byte{},
		fences:    map[model.TxnID][]byte{},
	}
}

// Apply implements replication.StateMachine.
func (r *replica) Apply(index uint64, data []byte) {
	r.appliedIndex = index
	// A table opens after its commandOpen, so every later entry is one of its own proposals.
	proposer := r.table
	err := visitCommands(data, func(kind commandKind, txn model.TxnID, body []byte) error {
		err := r.applyCommand(kind, txn, body)
		if proposer != nil {
			proposer.finishCommand(kind, txn)
		}
		return err
	})
	if err != nil {
		panic(fmt.Errorf("shard %d, entry %d: %w", r.id, index, err))
	}
	if proposer != nil {
		proposer.unappliedBytes -= len(data)
		r.markDirty()
	}
	if len(r.state.recentCommits) >= maxRecentCommits {
		r.storeRecentCommits()
	}
}

func (r *replica) applyCommand(kind commandKind, txn model.TxnID, body []byte) error {
	state := &r.state
	switch kind {
	case commandOpen:
		handover := state.handover
		state.handover = nil
		return r.handleOpenApplied(r.decodeBody(body).Number, handover)
	case commandHandover:
		state.handover = body
		r.handleHandoverApplied()
	case commandCommit:
		commit := r.decodeBody(body)
		r.writeRows(commit.Writes)
		state.recentCommits = append(state.recentCommits, txn)
		if len(commit.Shards) > 0 {
			state.decisions[txn] = body
		}
	case commandPrepare:
		state.prepared[txn] = body
	case commandCommitPrepared:
		r.writeRows(r.decodeBody(state.prepared[txn]).Writes)
		delete(state.prepared, txn)
	case commandAbortPrepared:
		delete(state.prepared, txn)
	case commandKeepDecision:
		state.decisions[txn] = body
	case commandForgetDecision:
		delete(state.decisions, txn)
	case commandFence:
		state.fences[txn] = body
	case commandLiftFence:
		delete(state.fences, txn)
	case commandCertify:
		return r.storeCertificate(r.decodeBody(body).Data)
	case commandSetRetention:
		return r.restoreRetention(r.decodeBody(body).Data)
	default:
		return errors.New("unknown kind")
	}
	return nil
}

func (r *replica) writeRows(writes []wire.RowWrite) {
	for index := range seededbug.SelectValue(seededbug.LostWrite, len(writes), 1) {
		r.rows.Write(writes[index].Key, writes[index].Value)
	}
}

// SaveState implements replication.StateMachine. The state is the commands that rebuild it.
func (r *replica) SaveState() []byte {
	r.storeRecentCommits()
	r.deleteExpiredRecords()
	batch := appendCommand(nil, &r.codec, commandSetRetention,
		model.TxnID{}, &commandBody{Data: codec.Marshal(&r.state.retention)})
	appendAll := func(kind commandKind, bodies map[model.TxnID][]byte) {
		for _, txn := range sortTxnIDs(bodies) {
			batch = appendCommand(batch, &r.codec, kind, txn, &wire.Encoded{Payload: bodies[txn]})
		}
	}
	appendAll(commandPrepare, r.state.prepared)
	appendAll(commandKeepDecision, r.state.decisions)
	appendAll(commandFence, r.state.fences)
	if r.state.handover != nil {
		appendAll(commandHandover, map[model.TxnID][]byte{{}: r.state.handover})
	}
	return batch
}

// RestoreState implements replication.StateMachine.
func (r *replica) RestoreState(saved []byte) error {
	r.state = newReplicatedState()
	return visitCommands(slices.Clone(saved), r.applyCommand)
}

func sortTxnIDs[V any](byTxn map[model.TxnID]V) []model.TxnID {
	return slices.SortedFunc(maps.Keys(byTxn), model.TxnID.Compare)
}
