package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxOrphanIdleTicks without a chunk end a transfer whose sender no longer leads. The leader starts no other meanwhile.
const maxOrphanIdleTicks = 20

// snapshotTarget is the replica into which a snapshotReceiver installs.
type snapshotTarget interface {
	// canImport reports whether Raft runs as a follower, and the replica's admission is durable. A snapshot is
	// acknowledged without a log sync, so a learner could otherwise be promoted while its disk still records a loss.
	canImport() bool
	// isFollowing is canImport with node as the leader.
	isFollowing(node model.NodeID) bool
	// beginInstall stops all use of the rows if it returns true. It may close the replica.
	beginInstall(received position) (isAccepted bool)
	// finishInstall continues from the imported rows.
	finishInstall(received *checkpoint)
	// cancelInstall continues from the previous rows, after a failed import.
	cancelInstall()
}

// incomingSnapshot is the receiving end of an outgoingSnapshot.
type incomingSnapshot struct {
	sender      model.NodeID
	transfer    uint64
	index       uint64        // see copyProgress
	sequence    uint64        // of the last chunk received
	arrivalTime time.Duration // of that chunk
	metadata    []byte
	rowsPrefix  []byte
	rows        storage.Import
	isWriting   bool // a call on rows is in progress, so it must not be aborted
	idleTicks   int
}

// snapshotReceiver imports a leader's snapshot. The replica's own rows stay until all chunks have arrived.
type snapshotReceiver struct {
	env       *environment
	shard     model.ShardID
	scheduler *snapshotScheduler
	rows      storage.Replica
	target    snapshotTarget

	// current is counted in scheduler.incomingCount unless it is nil.
	current *incomingSnapshot
}

func (r *snapshotReceiver) isActive() bool { return r.current != nil }

func (r *snapshotReceiver) getProgress() copyProgress {
	if r.current == nil {
		return copyProgress{}
	}
	return copyProgress{Index: r.current.index, Sender: r.current.sender}
}

func (r *snapshotReceiver) handleChunk(sender *peer, chunk *snapshotChunk) {
	isCookieValid := chunk.Cookie == sender.incomingCookie
	if isCookieValid && chunk.Type == chunkOffer {
		r.acceptOffer(sender.node, chunk)
	}
	switch incoming := r.current; {
	case !isCookieValid || incoming == nil || incoming.transfer != chunk.Transfer || chunk.Sequence > incoming.sequence+1:
		r.env.sendMessage(sender.node, r.shard, &snapshotReply{Transfer: chunk.Transfer, Sequence: chunk.Sequence})
	case incoming.isWriting: // a duplicate; the reply follows the write
	case chunk.Sequence <= incoming.sequence:
		r.sendReply(incoming, true)
	default:
		r.storeChunk(incoming, chunk)
	}
}

func (r *snapshotReceiver) acceptOffer(sender model.NodeID, offer *snapshotChunk) {
	if !r.target.isFollowing(sender) || r.isActive() && r.current.transfer == offer.Transfer {
		return
	}
	r.openImport(&incomingSnapshot{sender: sender, transfer: offer.Transfer, index: offer.Index, arrivalTime: r.env.context.Now()})
}

// openImport replaces any current snapshot by incoming, unless the Host is at its limit.
func (r *snapshotReceiver) openImport(incoming *incomingSnapshot) (isOpen bool) {
	r.abort()
	if r.scheduler.incomingCount < maxIncomingSnapshots {
		r.scheduler.incomingCount++
		r.current, incoming.rows = incoming, r.rows.OpenImport()
	}
	return r.isActive()
}

func (r *snapshotReceiver) sendReply(incoming *incomingSnapshot, isAccepted bool) {
	context := r.env.context
	r.env.sendMessage(incoming.sender, r.shard, &snapshotReply{
		Transfer: incoming.transfer, Sequence: incoming.sequence, IsAccepted: isAccepted,
		Delay: context.Now() - incoming.arrivalTime + context.GetCPUDelay(),
	})
}

func (r *snapshotReceiver) storeChunk(incoming *incomingSnapshot, chunk *snapshotChunk) {
	incoming.sequence, incoming.arrivalTime, incoming.idleTicks = chunk.Sequence, r.env.context.Now(), 0
	switch chunk.Type {
	case chunkOffer, chunkMetadata:
		incoming.metadata = append(incoming.metadata, chunk.Data...)
		r.sendReply(incoming, true)
	case chunkRowsPrefix:
		incoming.rowsPrefix = append(incoming.rowsPrefix, chunk.Data...)
		r.sendReply(incoming, true)
	default:
		r.writeRows(incoming, chunk)
	}
}

func (r *snapshotReceiver) writeRows(incoming *incomingSnapshot, chunk *snapshotChunk) {
	data := slices.Concat(incoming.rowsPrefix, chunk.Data)
	incoming.isWriting, incoming.rowsPrefix = true, incoming.rowsPrefix[:0]
	incoming.rows.WriteChunk(data, func(err error) {
		incoming.isWriting = false
		switch {
		case r.current != incoming:
			incoming.rows.Abort()
		case err != nil:
			r.rejectMalformed(err)
		case chunk.Type == chunkLastRows:
			r.install(incoming)
		default:
			r.sendReply(incoming, true)
		}
	})
}

func (r *snapshotReceiver) install(incoming *incomingSnapshot) {
	var received checkpoint
	if err := decodeCheckpoint(incoming.metadata, &received); err != nil {
		r.rejectMalformed(err)
		return
	}
	if !r.target.beginInstall(received.applied) {
		// An acceptance would acknowledge the position, which the log may hold only in memory.
		r.sendReply(incoming, false)
		r.abort()
		return
	}
	incoming.isWriting = true
	incoming.rows.Commit(incoming.metadata, func(err error) {
		if r.current != incoming { // the replica is closed
			return
		}
		r.release()
		r.sendReply(incoming, err == nil)
		if err != nil {
			r.target.cancelInstall()
			return
		}
		r.target.finishInstall(&received)
	})
}

func (r *replica) cancelInstall() {
	r.changePhase(replicaInstalling, replicaRunning)
	r.driver.start()
}

func (r *snapshotReceiver) rejectMalformed(err error) {
	r.env.context.Logger.Error("malformed snapshot", "shard", r.shard, "sender", r.current.sender, "error", err)
	r.abort()
}

func (r *snapshotReceiver) runTick() {
	if incoming := r.current; incoming != nil && !incoming.isWriting {
		incoming.idleTicks++
		isOrphaned := incoming.idleTicks > maxOrphanIdleTicks && !r.target.isFollowing(incoming.sender)
		if incoming.idleTicks > snapshotTimeoutTicks || isOrphaned || !r.target.canImport() {
			r.abort()
		}
	}
}

func (r *snapshotReceiver) abort() {
	if incoming := r.current; incoming != nil {
		r.release()
		if !incoming.isWriting {
			incoming.rows.Abort()
		}
	}
}

func (r *snapshotReceiver) release() {
	r.current = nil
	r.scheduler.incomingCount--
}
