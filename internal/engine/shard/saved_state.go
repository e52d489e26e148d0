package shard

import (
	"iter"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// SaveState implements replication.StateMachine. The state is the commands that rebuild it.
func (r *replica) SaveState() []byte {
	r.storeRecentCommits()
	r.deleteExpiredRecords()
	var batch []byte
	if r.state.isFromFirstRelease && r.state.epoch == 0 {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetRetentionV1,
			model.TxnID{}, &stored.RetentionBody{Retention: (*stored.RetentionV1)(&r.state.retention)})
	}
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetRetention,
		model.TxnID{}, &stored.RetentionBody{Retention: &r.state.retention})
	appendBody := func(kind stored.Kind, txn model.TxnID, body []byte) {
		batch = stored.AppendCommand(batch, &r.buffers.codec, kind, txn, new(stored.EncodedBody(body)))
	}
	for _, txn := range collectSortedIDs(r.state.prepared.Keys) {
		appendBody(stored.Prepare, txn, r.state.prepared.Get(txn))
	}
	for _, txn := range collectSortedIDs(r.state.decisions.Keys) {
		appendBody(stored.KeepDecision, txn, r.state.decisions.Get(txn))
	}
	for _, txn := range sortTxnIDs(r.state.fences) {
		appendBody(stored.Fence, txn, r.state.fences[txn])
	}
	r.state.restrictions.deleteExpiredRecords(r.context.NextTimestamp(), r.cluster.Limits.OutcomeRetention)
	r.state.restrictions.archiveUnchanged(r.context.NextTimestamp())
	batch = r.state.restrictions.appendCommands(batch, &r.buffers.codec)
	batch = r.state.endedTokens.appendCommands(batch, &r.buffers.codec)
	batch = r.state.refusals.appendCommands(batch, &r.buffers.codec, r.context.NextTimestamp())
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetEpoch, model.TxnID{}, &stored.EpochBody{Epoch: r.state.epoch})
	if r.state.restore.Phase != model.RestoreNone || r.state.outcomeFloor != 0 {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetRestoreState, model.TxnID{},
			&stored.RestoreStep{State: r.state.restore, OutcomeFloor: r.state.outcomeFloor})
	}
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetWitnesses, model.TxnID{},
		&stored.WitnessesBody{UnsettledFloor: r.state.restrictions.unsettledFloor, Witnesses: r.state.witnesses})
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetLastCommit, model.TxnID{},
		&stored.LastCommitBody{CommitNumber: r.state.lastCommit})
	if r.state.clockBound != 0 {
		batch = r.buffers.appendClockBound(batch, r.state.clockBound)
	}
	if r.state.isFeedEnabled() {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.EnableFeed, model.TxnID{}, &r.state.feed)
	}
	if r.state.longestLease != 0 {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetLease, model.TxnID{}, &stored.LeaseBody{Lease: r.state.longestLease})
	}
	if r.state.leaseExtension != 0 {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetLeaseExtension, model.TxnID{},
			&stored.LeaseExtensionBody{Extension: r.state.leaseExtension})
	}
	batch = r.state.next.appendSaved(r.appendGeneration(batch), &r.buffers.codec)
	for _, part := range r.state.handoverParts {
		appendBody(stored.KeepHandoverPart, model.TxnID{}, part)
	}
	if r.state.handover != nil {
		appendBody(stored.Handover, model.TxnID{}, r.state.handover)
	}
	return batch
}

// RestoreState implements replication.StateMachine.
func (r *replica) RestoreState(saved []byte) error {
	r.views.closeAll()
	r.feedSource.Close()
	r.state = newReplicatedState(r.rows)
	return stored.VisitCommands(slices.Clone(saved), r.applyCommand)
}

func sortTxnIDs[V any](byTxn map[model.TxnID]V) []model.TxnID {
	return collectSortedIDs(maps.Keys(byTxn))
}

func collectSortedIDs(ids iter.Seq[model.TxnID]) []model.TxnID {
	return slices.SortedFunc(ids, model.TxnID.Compare)
}
