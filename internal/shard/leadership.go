package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/codec"
	"github.com/edgechase/edgechase/internal/config"
	"github.com/edgechase/edgechase/internal/model"
	"github.com/edgechase/edgechase/internal/replication"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/timers"
	"github.com/edgechase/edgechase/internal/wire"
)

const (
	// maxHandoverBytes is the largest lock table that is moved. A larger one stays until it shrinks.
	maxHandoverBytes   = 8 << 20
	minGrantImageBytes = 12
	// transferTimeout is how long a leader that has given up its table waits before it reopens it.
	transferTimeout = time.Second

	// A leader announces itself to announcementBatchNodes per announcementInterval, because each may need a new link.
	announcementBatchNodes = 16
	announcementInterval   = 100 * time.Millisecond
)

// replica is one shard on this node. It implements replication.StateMachine.
type replica struct {
	*Set
	id             model.ShardID
	group          replication.Group
	rows           storage.Rows
	state          replicatedState
	appliedIndex   uint64
	lastExpiryPass time.Duration
	isDirty        bool

	// term is 0 unless this replica leads.
	term           uint64
	electedAt      time.Duration
	openTimer      *timers.Timer
	handoverTarget model.NodeID
	table          *table
	// deposedTable is the table of an ended term that still has pins.
	deposedTable *table
}

// StartLeading implements replication.StateMachine.
func (r *replica) StartLeading(term uint64) {
	r.term, r.electedAt = term, r.Context.Now()
	r.proposeOpen()
}

// StopLeading implements replication.StateMachine.
func (r *replica) StopLeading() {
	r.term, r.handoverTarget = 0, 0
	r.openTimer.Stop()
	if t := r.table; t != nil {
		r.table, r.deposedTable = nil, t
		t.detector.Close(func() {
			r.deposedTable = nil
			t.close(model.OutcomeLockLost)
		})
	}
}

// Close implements replication.StateMachine.
func (r *replica) Close() {
	r.StopLeading()
	r.replicas[r.id] = nil
}

// BeginHandover implements replication.StateMachine. Messages are redirected from now on, and their
// senders repeat them when the table has reopened.
func (r *replica) BeginHandover(target model.NodeID, isDiskSlow bool) {
	if r.table != nil {
		r.table.isDiskSlow = isDiskSlow
		r.markDirty()
	}
	if !r.hasLeasedTable() {
		return
	}
	// The lower bound avoids encoding a table that is far too large.
	sizeBytes := r.table.locks.GetLockCount() * minGrantImageBytes
	if sizeBytes <= maxHandoverBytes {
		sizeBytes = len(codec.Marshal(r.table.makeImage()))
	}
	if sizeBytes > maxHandoverBytes {
		r.Context.Logger.Warn("leader move waits for the lock table to shrink", "shard", r.id, "bytes", sizeBytes, "max_bytes", maxHandoverBytes)
		return
	}
	t := r.table
	r.handoverTarget = target
	t.detector.Close(func() {
		t.isReadyForHandover = true
		r.markDirty()
	})
}

// canProposeHandover depends on the local disk only through the abort records of unreported deadlocks.
func (t *table) canProposeHandover() bool {
	return t.isReadyForHandover && t.unappliedBytes == 0 && t.queuedReleases == 0 && (t.unreportedDeadlocks == 0 || t.isDiskSlow)
}

// adoptUnreportedVictim handles a victim that was handed over before its abort record was durable. The
// previous leader reports the deadlock once it is. If that leader or its disk has failed, the locks count as lost.
func (t *table) adoptUnreportedVictim(victim *transaction) {
	t.Context.Schedule(t.Cluster.Timers.DiskStall, func() {
		if t.isCurrent() && !victim.State.isEnded {
			t.failRequest(victim, model.OutcomeLockLost)
		}
	})
}

// proposeHandover runs when the table has no pins and no unapplied proposals.
func (r *replica) proposeHandover() {
	body := &commandBody{Data: codec.Marshal(r.table.makeImage())}
	r.table.close(model.OutcomeOpen)
	r.table = nil
	r.group.Propose(appendCommand(nil, &r.codec, commandHandover, model.TxnID{}, body))
}

func (r *replica) handleHandoverApplied() {
	if r.handoverTarget != 0 {
		r.group.TransferLeadership(r.handoverTarget)
		r.handoverTarget = 0
		r.openTimer = r.Context.Schedule(transferTimeout, r.proposeOpen)
	}
}

func (r *replica) proposeOpen() {
	r.group.Propose(appendCommand(nil, &r.codec, commandOpen, model.TxnID{}, &commandBody{Number: r.term}))
}

// handleOpenApplied opens the table of a leader, which has now applied all entries of earlier terms. A handover
// shows that the previous table is closed. Otherwise that table may serve until its lease ends.
func (r *replica) handleOpenApplied(term uint64, handover []byte) error {
	if term != r.term {
		return nil
	}
	index := r.appliedIndex
	if handover != nil {
		var image tableImage
		if err := codec.Unmarshal(r.decodeBody(handover).Data, &image); err != nil {
			return err
		}
		r.stats.Handovers++
		r.openTable(index, &image)
		return nil
	}
	delay := max(r.electedAt+r.Cluster.Timers.Lease-r.Context.Now(), 1)
	r.openTimer = r.Context.Schedule(delay, func() { r.openTable(index, r.makeRecoveryImage()) })
	return nil
}

// announceLeader tells every node that this one serves, so that none waits for a timeout on a stale route.
// A shard's first term has no predecessor to replace.
func (r *replica) announceLeader() {
	const lastInitialIndex = 16
	if r.table.openIndex <= lastInitialIndex && r.Cluster.GetInitialReplicas(r.id)[0] == r.Context.Node {
		return
	}
	r.table.sendAnnouncements(r.Cluster.Nodes)
}

func (t *table) sendAnnouncements(nodes []config.Node) {
	info, batchSize := t.getLeaderInfo(t.id), min(len(nodes), announcementBatchNodes)
	for _, node := range nodes[:batchSize] {
		t.Context.Send(node.ID, wire.RouteAllLoops, &info)
	}
	if batchSize < len(nodes) {
		t.Context.Schedule(announcementInterval, func() {
			if t.isCurrent() {
				t.sendAnnouncements(nodes[batchSize:])
			}
		})
	}
}

func (r *replica) isServing() bool { return r.hasLeasedTable() && !r.Events.IsBacklogged() }

func (r *replica) hasLeasedTable() bool {
	return r.table != nil && r.handoverTarget == 0 && r.Context.Now() < r.group.GetLeaseExpiry()
}

// deliverUnpin lets a table that does not serve end its pins early. It reports whether envelope was consumed.
func (r *replica) deliverUnpin(envelope wire.Envelope) bool {
	t := r.getRecordedTable()
	var detection wire.ShardDetection
	if t == nil || envelope.Kind != wire.KindShardDetection || r.codec.Decode(envelope.Payload, &detection) != nil || !detection.IsUnpin() {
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
		r.dirty = append(r.dirty, r)
	}
}
