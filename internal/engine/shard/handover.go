package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxHandoverBytes is the largest lock table that is moved. A larger one stays until it shrinks.
	maxHandoverBytes   = 8 << 20
	minGrantImageBytes = 12
	// transferTimeout is how long a leader that has given up its table waits before it reopens it.
	transferTimeout = time.Second
)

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
		r.Context.Logger.Warn("leader move waits for the lock table to shrink",
			"shard", r.id, "bytes", sizeBytes, "max_bytes", maxHandoverBytes)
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
