package replication

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// incomingSnapshot is the receiving end of an outgoingSnapshot.
type incomingSnapshot struct {
	sender    model.NodeID
	transfer  uint64
	sequence  uint64 // of the last chunk received
	metadata  []byte
	rows      storage.Import
	isWriting bool // a call on rows is in progress
	idleTicks int
}

func (r *replica) handleSnapshotChunk(sender *peer, chunk *snapshotChunk) {
	isTokenValid := chunk.Token == sender.incomingToken
	if isTokenValid && chunk.Type == chunkOffer {
		r.acceptSnapshotOffer(sender.node, chunk.Transfer)
	}
	switch incoming := r.incomingSnapshot; {
	case !isTokenValid || incoming == nil || incoming.transfer != chunk.Transfer || chunk.Sequence > incoming.sequence+1:
		r.send(sender.node, &snapshotReply{Transfer: chunk.Transfer, Sequence: chunk.Sequence})
	case incoming.isWriting: // a duplicate; the reply follows the write
	case chunk.Sequence <= incoming.sequence:
		r.acknowledgeChunk(incoming)
	default:
		r.storeChunk(incoming, chunk)
	}
}

func (r *replica) acceptSnapshotOffer(sender model.NodeID, transfer uint64) {
	if r.raft == nil || sender != r.leader || r.incomingSnapshot != nil && r.incomingSnapshot.transfer == transfer {
		return
	}
	r.abortIncomingSnapshot()
	if r.host.incomingSnapshotCount < maxIncomingSnapshots {
		r.host.incomingSnapshotCount++
		r.incomingSnapshot = &incomingSnapshot{sender: sender, transfer: transfer, rows: r.rows.OpenImport()}
	}
}

func (r *replica) acknowledgeChunk(incoming *incomingSnapshot) {
	r.send(incoming.sender, &snapshotReply{Transfer: incoming.transfer, Sequence: incoming.sequence, IsAccepted: true})
}

func (r *replica) storeChunk(incoming *incomingSnapshot, chunk *snapshotChunk) {
	incoming.sequence, incoming.idleTicks = chunk.Sequence, 0
	if chunk.Type < chunkRows {
		incoming.metadata = append(incoming.metadata, chunk.Data...)
		r.acknowledgeChunk(incoming)
		return
	}
	incoming.isWriting = true
	incoming.rows.WriteChunk(chunk.Data, func(err error) {
		r.flush()
		incoming.isWriting = false
		switch {
		case r.incomingSnapshot != incoming:
			incoming.rows.Abort()
		case err != nil:
			r.rejectMalformedSnapshot(err)
		case chunk.Type == chunkLastRows:
			r.installSnapshot(incoming)
		default:
			r.acknowledgeChunk(incoming)
		}
	})
}

// installSnapshot replaces the replica's rows and log. Raft is stopped meanwhile.
// If a crash separates the two steps, restoreLog discards the old log at the next start.
func (r *replica) installSnapshot(incoming *incomingSnapshot) {
	var received checkpoint
	if err := decodeVersioned(incoming.metadata, &received); err != nil {
		r.rejectMalformedSnapshot(err)
		return
	}
	if received.applied.Index <= r.hardState.Commit || r.log.hasPosition(received.applied) {
		// The log may continue past the snapshot with entries that were acknowledged.
		r.acknowledgeChunk(incoming)
		r.abortIncomingSnapshot()
		return
	}
	r.stopLeading()
	r.raft, incoming.isWriting = nil, true
	incoming.rows.Commit(incoming.metadata, func() {
		if r.isClosed {
			return
		}
		r.releaseIncomingSnapshot()
		if err := r.machine.RestoreState(received.machineState); err != nil {
			r.discardUnusableReplica(err)
			return
		}
		r.host.stats.SnapshotsInstalled++
		r.restoreLog(&received, nil)
		r.checkCatchUp()
		r.startRaft()
		r.acknowledgeChunk(incoming)
		r.learnMembership(&received.membership)
	})
}

func (r *replica) rejectMalformedSnapshot(err error) {
	r.host.context.Logger.Error("malformed snapshot", "shard", r.shard, "sender", r.incomingSnapshot.sender, "error", err)
	r.abortIncomingSnapshot()
}

// checkIncomingSnapshot runs on each tick.
func (r *replica) checkIncomingSnapshot() {
	if incoming := r.incomingSnapshot; incoming != nil && !incoming.isWriting {
		incoming.idleTicks++
		if incoming.idleTicks > snapshotTimeoutTicks || incoming.sender != r.leader {
			r.abortIncomingSnapshot()
		}
	}
}

func (r *replica) abortIncomingSnapshot() {
	if incoming := r.incomingSnapshot; incoming != nil {
		r.releaseIncomingSnapshot()
		if !incoming.isWriting {
			incoming.rows.Abort()
		}
	}
}

func (r *replica) releaseIncomingSnapshot() {
	r.incomingSnapshot = nil
	r.host.incomingSnapshotCount--
}
