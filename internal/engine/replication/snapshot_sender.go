package replication

import (
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// Concurrent transfers per Host. Each has one chunk in flight, and its sender also holds a sorted copy of the dirty rows.
	maxOutgoingSnapshots = 1
	maxIncomingSnapshots = 16

	maxMetadataChunkBytes = 1 << 20
	// An unanswered chunk is resent after minResendTicks, a power of two, and after each doubling.
	minResendTicks       = 8
	snapshotTimeoutTicks = 300
	// snapshotRetentionTicks is the time that a follower has to catch up from the log after a snapshot.
	snapshotRetentionTicks = 30
)

// outgoingSnapshot sends a leader's applied state to a follower whose next entry is no longer in memory.
type outgoingSnapshot struct {
	replica  *replica
	receiver *peer
	chunk    snapshotChunk // the last one sent

	isStarted       bool
	isAwaitingReply bool
	isReading       bool
	idleTicks       int

	// These are set once the receiver has accepted the offer.
	export   storage.Export
	index    uint64
	metadata []byte // the part not yet sent
}

func (r *replica) enqueueSnapshot(node model.NodeID) {
	receiver := r.findPeer(node)
	if !r.isLeading || receiver != nil && receiver.snapshot != nil {
		return
	}
	if receiver == nil || !receiver.isResponsive() {
		r.reportSnapshotEnd(node)
		return
	}
	receiver.snapshot = &outgoingSnapshot{replica: r, receiver: receiver, chunk: snapshotChunk{Transfer: r.host.generateID()}}
	r.host.outgoingSnapshots = append(r.host.outgoingSnapshots, receiver.snapshot)
	r.host.startOutgoingSnapshots()
}

// reportSnapshotEnd makes the library probe node after its next heartbeat response. It reports
// success even after a failure: the probe then starts at a recent index, not at the match index,
// which is 0 for a restarted follower that may need no snapshot.
func (r *replica) reportSnapshotEnd(node model.NodeID) {
	r.raft.ReportSnapshot(uint64(node), raft.SnapshotFinish)
}

func (h *Host) startOutgoingSnapshots() {
	for _, transfer := range h.outgoingSnapshots[:min(len(h.outgoingSnapshots), maxOutgoingSnapshots)] {
		if !transfer.isStarted {
			transfer.isStarted = true
			transfer.sendNextChunk(chunkOffer, nil)
		}
	}
}

// checkOutgoingSnapshots runs on each tick.
func (h *Host) checkOutgoingSnapshots() {
	for _, transfer := range slices.Clone(h.outgoingSnapshots) {
		if transfer.isStarted {
			transfer.idleTicks++
		}
		if transfer.idleTicks > snapshotTimeoutTicks || transfer.isReceiverDown() {
			transfer.finish()
		} else if transfer.isAwaitingReply && transfer.idleTicks >= minResendTicks &&
			bits.OnesCount(uint(transfer.idleTicks)) == 1 {
			transfer.sendChunk()
		}
	}
	h.startOutgoingSnapshots()
}

// isReceiverDown allows for the installation, during which a receiver answers no heartbeats.
func (t *outgoingSnapshot) isReceiverDown() bool {
	host := t.replica.host
	if t.chunk.Type == chunkLastRows {
		return t.receiver.unresponsiveTicks > host.syncs.stallTicks
	}
	return t.receiver.unresponsiveTicks > host.electionTicks
}

func (t *outgoingSnapshot) sendNextChunk(nextType chunkType, data []byte) {
	t.chunk.Sequence++
	t.chunk.Type, t.chunk.Data = nextType, data
	t.isAwaitingReply, t.idleTicks = true, 0
	t.sendChunk()
}

func (t *outgoingSnapshot) sendChunk() {
	host := t.replica.host
	t.chunk.Token = t.receiver.outgoingToken
	sizeBytes := host.context.SendOnLane(t.receiver.node, wire.LaneBulk, wire.Route(t.replica.shard), &t.chunk)
	host.stats.SnapshotBytesSent += uint64(sizeBytes)
}

func (r *replica) handleSnapshotReply(sender *peer, reply *snapshotReply) {
	r.flush()
	transfer := sender.snapshot
	if transfer == nil || !transfer.isAwaitingReply || reply.Transfer != transfer.chunk.Transfer ||
		reply.Sequence != transfer.chunk.Sequence {
		return
	}
	transfer.isAwaitingReply = false
	switch {
	case !reply.IsAccepted:
		transfer.finish()
	case transfer.chunk.Type == chunkLastRows:
		r.host.stats.SnapshotsSent++
		r.stepRaft(&raftpb.Message{
			Type: raftpb.MsgAppResp, From: uint64(sender.node), Term: r.hardState.Term, Index: transfer.index,
		})
		transfer.finish()
	default:
		transfer.readNextChunk()
	}
	r.host.startOutgoingSnapshots()
}

func (t *outgoingSnapshot) readNextChunk() {
	if r := t.replica; t.export == nil {
		t.index, t.metadata = r.applied.Index, r.encodeCheckpoint()
		t.export = r.rows.OpenExport()
	}
	if size := min(len(t.metadata), maxMetadataChunkBytes); size > 0 {
		t.sendNextChunk(chunkMetadata, t.metadata[:size])
		t.metadata = t.metadata[size:]
		return
	}
	t.isReading = true
	t.export.ReadChunk(func(data []byte, isLast bool, err error) {
		t.isReading = false
		switch {
		case t.receiver.snapshot != t:
			t.export.Close()
		case err != nil:
			t.finish()
		case isLast:
			t.sendNextChunk(chunkLastRows, data)
		default:
			t.sendNextChunk(chunkRows, data)
		}
	})
}

// finish ends the transfer, complete or not. It does nothing if t is nil.
func (t *outgoingSnapshot) finish() {
	if t == nil {
		return
	}
	if t.export != nil && !t.isReading {
		t.export.Close()
	}
	host := t.replica.host
	host.outgoingSnapshots = slices.DeleteFunc(host.outgoingSnapshots, func(other *outgoingSnapshot) bool { return other == t })
	t.receiver.snapshot = nil
	t.replica.reportSnapshotEnd(t.receiver.node)
}
