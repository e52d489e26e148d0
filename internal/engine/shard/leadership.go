package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// replica is one shard on this node. It implements replication.StateMachine.
type replica struct {
	set      *Set
	context  *loop.Context
	cluster  *config.Cluster
	buffers  *buffers
	recorder *recorder

	id             model.ShardID
	group          replication.Group
	rows           storage.Rows
	state          replicatedState
	views          snapshotViews
	feedSource     *feed.Source // nil before the first read of changes
	appliedIndex   uint64
	lastExpiryPass time.Duration
	isDirty        bool
	// entryBound is the clock bound of the entry at appliedIndex. It is set before the commands of that entry are applied.
	entryBound model.Timestamp

	// term is 0 unless this replica leads.
	term           uint64
	openTimer      *timers.Timer
	handoverTarget model.NodeID
	departure      *departure // nil unless the last table has left an avoided node, or is leaving it
	opening        *opening
	table          *table
	// commitsBehindClaims has an entry for each transaction whose claim is looking for its commit.
	commitsBehindClaims map[model.TxnID][]deferredMessage
	// deposedTable is the table of an ended term that still has pins.
	deposedTable *table
	// lapseMessages wait for the lease of the table that opened at tableOpenTime.
	lapseMessages []deferredMessage
	tableOpenTime time.Duration
}

// StartLeading implements replication.StateMachine.
func (r *replica) StartLeading(term uint64) {
	r.term = term
	r.proposeOpen()
}

// StopLeading implements replication.StateMachine.
func (r *replica) StopLeading() {
	r.term, r.handoverTarget = 0, 0
	r.openTimer.Stop()
	r.cancelOpening()
	if t := r.table; t != nil {
		r.detachTable()
		r.deposedTable = t
		t.detector.Close(func() {
			r.deposedTable = nil
			t.close(eventlog.Record{Outcome: model.OutcomeLockLost})
		})
	}
}

// Close implements replication.StateMachine.
func (r *replica) Close() {
	r.StopLeading()
	r.views.closeAll()
	r.feedSource.Close()
	r.set.replicas[r.id] = nil
}

// proposeOpen logs this node's lease before a table can rely on it, because the next leader may have other timers.
func (r *replica) proposeOpen() {
	entry := r.buffers.encodeEntry(r.context.NextTimestamp(), stored.RaiseLease, &stored.LeaseBody{Lease: r.cluster.Timers.Lease})
	r.group.Propose(stored.AppendCommand(entry, &r.buffers.codec, stored.Open, model.TxnID{}, &stored.OpenBody{Term: r.term}))
}

func (b *buffers) encodeEntry(clockBound model.Timestamp, kind stored.Kind, body codec.Value) []byte {
	return stored.AppendCommand(b.appendClockBound(nil, clockBound), &b.codec, kind, model.TxnID{}, body)
}

func (r *replica) openTable(openIndex uint64, image *stored.TableImage) {
	r.openRestoredTable(openIndex, restoreLocks(image))
}

func (r *replica) openRestoredTable(openIndex uint64, content restoredLocks) {
	r.context.ObserveTimestamp(r.state.clockBound)
	r.table, r.tableOpenTime = newTable(r, openIndex, content), r.context.Now()
	r.departure, r.table.proposer.next = nil, r.state.next
	r.set.workingSets[r.id] = makeWorkingSet(r.table)
	r.table.restoreImage(content.image)
	for _, txn := range collectSortedIDs(r.state.decisions.Keys) {
		r.table.primary.announceDecision(txn)
	}
	r.set.startSweeps()
	r.table.auditor.start()
	r.table.feed.start()
	r.markDirty()
}

// detachTable stops the table from receiving messages and applied commands.
func (r *replica) detachTable() {
	r.table.env.isCurrent = false
	r.table, r.set.workingSets[r.id] = nil, workingSet{}
}

// handleOpenApplied opens the table of a leader, which has now applied all entries of earlier terms. A handover
// shows that the previous table is closed. Otherwise that table may serve until its lease ends.
func (r *replica) handleOpenApplied(term uint64, handover []byte, handoverParts [][]byte) error {
	previous := endedEpoch{number: r.state.epoch, lastCommit: r.state.lastCommit}
	r.state.lastCommit = max(r.state.lastCommit, term<<tokenEpochShift)
	if handover == nil {
		r.state.epoch = term
	}
	r.views.closeUnsealed()
	if term != r.term {
		return nil
	}
	if handover != nil {
		r.receiveTable(decodeBody(r.buffers, handover, new(stored.HandoverBody)), handoverParts)
		return nil
	}
	extension := seededbug.SelectValue(seededbug.IgnoreLeaseExtension, r.state.leaseExtension, 0)
	lease := seededbug.SelectValue(seededbug.WaitForOwnLease, r.state.longestLease, r.cluster.Timers.Lease)
	delay := max(r.group.GetEarlierLeaseExpiry(lease+extension)-r.context.Now(), 1)
	r.startOpening(previous, delay)
	return nil
}

func (r *replica) isServing() bool { return r.hasLeasedTable() && !r.recorder.sink.IsBacklogged() }

func (r *replica) hasLeasedTable() bool {
	return r.table != nil && r.handoverTarget == 0 && r.context.Now() < r.table.lease.getExpiry()
}

// deliverUnpin lets a table that does not serve end its pins early. It reports whether envelope was consumed.
func (r *replica) deliverUnpin(envelope wire.Envelope) bool {
	t := r.getRecordedTable()
	var detection wire.ShardDetection
	if t == nil || envelope.Kind != wire.KindShardDetection || r.buffers.codec.Decode(envelope.Payload, &detection) != nil ||
		!detection.IsUnpin() {
		return false
	}
	t.detector.HandleMessage(detection.Message)
	return true
}

// getRecordedTable returns the table that the event log shows as open, or nil.
func (r *replica) getRecordedTable() *table {
	if r.table != nil {
		return r.table
	}
	return r.deposedTable
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.set.dirty = append(r.set.dirty, r)
	}
}
