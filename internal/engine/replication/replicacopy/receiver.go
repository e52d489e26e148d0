package replicacopy

import (
	"bytes"
	"errors"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// maxOrphanIdleTicks without a piece end a transfer whose sender no longer leads. The leader starts no other meanwhile.
	maxOrphanIdleTicks = 20
	// A reply is repeated after replyTicks. That replaces a lost one, and finds out whether the sender has given up.
	replyTicks = 4
	// maxEarlyPieceCount bounds the pieces that wait for an earlier one. Their sender repeats any others.
	maxEarlyPieceCount = maxBufferedBytes / 2 / maxPieceBytes
	// After a copy that did not fit, offers are refused for minBackoffTicks plus backoffFactor times its duration.
	minBackoffTicks, backoffFactor = 100, 4
)

// Target is the replica into which a Receiver installs.
type Target interface {
	// CanImport reports whether a transfer may continue.
	CanImport() bool
	// IsFollowing is CanImport with node as the leader, which alone may start a transfer.
	IsFollowing(node model.NodeID) bool
	// IsCookieValid reports whether node may send messages with cookie.
	IsCookieValid(node model.NodeID, cookie uint64) bool
	// SendReply must not retain reply.
	SendReply(node model.NodeID, reply *Reply)
	// BeginInstall returns nil to refuse the copy with metadata, and may then have called Abort. Otherwise the replica
	// must not use its rows until finish is called, which it is unless Abort is. After a failure, the rows are unchanged.
	BeginInstall(metadata []byte) (finish func(isInstalled bool))
}

// Importer is the part of storage.Replica that a Receiver uses.
type Importer interface{ OpenImport() storage.Import }

// Progress describes the copy that a replica receives. It is zero if there is none.
type Progress struct {
	// Index is at or before the position of the copied rows.
	Index  uint64
	Sender model.NodeID
}

// Receiver imports one copy at a time. The replica's own rows stay until all of it has arrived.
type Receiver struct {
	scheduler *Scheduler
	shard     model.ShardID
	rows      Importer
	target    Target
	// current is counted in scheduler.incomingCount unless it is nil.
	current *incoming
	// backoffTicks remain until an offer is accepted again.
	backoffTicks int
}

// incoming is the receiving end of an outgoing.
type incoming struct {
	Progress
	id uint64
	// rows is nil during the installation.
	rows storage.Import
	// sequence and cookie are those of the last of the consecutive pieces. earlyPieces has later ones, by sequence.
	sequence, cookie uint64
	earlyPieces      map[uint64]*Piece

	metadata []byte
	// chunkParts are the pieces of the incomplete chunk.
	chunkParts [][]byte
	// unwrittenBytes is the part of receivedBytes that is in the writeCount calls of rows.WriteChunk in progress.
	receivedBytes, unwrittenBytes int64
	writeCount                    int
	hasLastChunk                  bool
	tickCount, idleTicks          int
}

// MakeReceiver returns an idle Receiver, which must not be copied after its first use.
func MakeReceiver(scheduler *Scheduler, shard model.ShardID, rows Importer, target Target) Receiver {
	return Receiver{scheduler: scheduler, shard: shard, rows: rows, target: target}
}

// IsActive reports whether a copy is being received or installed.
func (r *Receiver) IsActive() bool { return r.current != nil }

// GetProgress describes that copy.
func (r *Receiver) GetProgress() Progress {
	if r.current == nil {
		return Progress{}
	}
	return r.current.Progress
}

// HandlePiece takes a valid message from node. It does not retain piece.
func (r *Receiver) HandlePiece(node model.NodeID, piece *Piece) {
	isCookieValid := r.target.IsCookieValid(node, piece.Cookie)
	isKnown := func() bool { return r.current != nil && r.current.id == piece.Transfer }
	if isCookieValid && piece.Type == pieceOffer && !isKnown() && r.target.IsFollowing(node) {
		r.openImport(&incoming{Progress: Progress{Index: piece.Index, Sender: node}, id: piece.Transfer})
	}
	switch transfer := r.current; {
	case piece.Type == pieceCancel:
		if isKnown() && !transfer.hasLastChunk {
			r.Abort()
		}
	case !isCookieValid || !isKnown():
		r.target.SendReply(node, &Reply{Transfer: piece.Transfer, Status: statusRefused})
	default:
		r.storePiece(transfer, piece)
		r.sendReply(transfer, statusOpen)
	}
}

// openImport replaces any current transfer by opened, unless the Scheduler is at its limit or the last copy did not fit.
func (r *Receiver) openImport(opened *incoming) {
	r.Abort()
	if r.scheduler.incomingCount < maxIncomingCount && r.backoffTicks == 0 {
		r.scheduler.incomingCount++
		r.current, opened.rows, opened.earlyPieces = opened, r.rows.OpenImport(), map[uint64]*Piece{}
	}
}

func (r *Receiver) sendReply(transfer *incoming, status replyStatus) {
	r.target.SendReply(transfer.Sender, &Reply{
		Transfer: transfer.id, Status: status, Sequence: transfer.sequence, Delay: r.scheduler.Context.GetCPUDelay(),
		LimitBytes: transfer.receivedBytes - transfer.unwrittenBytes + int64(r.scheduler.computeBufferBytes()),
	})
}

func (r *Receiver) storePiece(transfer *incoming, piece *Piece) {
	isNext := piece.Sequence == transfer.sequence+1
	if transfer.hasLastChunk || piece.Sequence <= transfer.sequence || !isNext && len(transfer.earlyPieces) >= maxEarlyPieceCount {
		return
	}
	next := new(*piece)
	if next.Data = bytes.Clone(piece.Data); !isNext {
		transfer.earlyPieces[piece.Sequence] = next
		return
	}
	for ; next != nil && !transfer.hasLastChunk; next = transfer.earlyPieces[transfer.sequence+1] {
		delete(transfer.earlyPieces, next.Sequence)
		transfer.sequence, transfer.cookie, transfer.idleTicks = next.Sequence, next.Cookie, 0
		transfer.receivedBytes += int64(len(next.Data))
		if next.Type <= pieceMetadata {
			transfer.metadata = append(transfer.metadata, next.Data...)
		} else if transfer.chunkParts = append(transfer.chunkParts, next.Data); next.Type != pieceChunkPrefix {
			transfer.hasLastChunk = next.Type == pieceLastChunkEnd
			r.writeChunk(transfer)
		}
	}
}

func (r *Receiver) writeChunk(transfer *incoming) {
	chunk := slices.Concat(transfer.chunkParts...)
	byteCount := int64(len(chunk))
	transfer.chunkParts, transfer.unwrittenBytes, transfer.writeCount = nil, transfer.unwrittenBytes+byteCount, transfer.writeCount+1
	transfer.rows.WriteChunk(chunk, func(err error) {
		transfer.unwrittenBytes, transfer.writeCount = transfer.unwrittenBytes-byteCount, transfer.writeCount-1
		switch isComplete := transfer.hasLastChunk && transfer.writeCount == 0; {
		case r.current != transfer:
		case errors.Is(err, storage.ErrNoSpace):
			r.scheduler.Context.Logger.Error("snapshot is discarded; free disk space, or drain this node",
				"shard", r.shard, "received_bytes", transfer.receivedBytes, "error", err)
			r.backoffTicks = minBackoffTicks + backoffFactor*transfer.tickCount
			r.refuse(transfer)
		case err != nil:
			r.scheduler.Context.Logger.Error("malformed snapshot", "shard", r.shard, "sender", transfer.Sender, "error", err)
			r.refuse(transfer)
		case !isComplete:
			r.sendReply(transfer, statusOpen)
		case r.target.CanImport() && r.target.IsCookieValid(transfer.Sender, transfer.cookie): // Either may have changed during the writes.
			r.install(transfer)
		default:
			r.refuse(transfer)
		}
	})
}

func (r *Receiver) refuse(transfer *incoming) {
	r.sendReply(transfer, statusRefused)
	r.Abort()
}

func (r *Receiver) install(transfer *incoming) {
	finish := r.target.BeginInstall(transfer.metadata)
	if finish == nil {
		r.refuse(transfer)
		return
	}
	rows := transfer.rows
	transfer.rows = nil
	rows.Commit(transfer.metadata, func(err error) {
		if r.current != transfer {
			return
		}
		r.release()
		status := statusRefused
		if err == nil {
			status = statusInstalled
		}
		r.sendReply(transfer, status)
		finish(err == nil)
	})
}

// RunTick must run once per heartbeat interval.
func (r *Receiver) RunTick() {
	r.backoffTicks = max(r.backoffTicks-1, 0)
	transfer := r.current
	if transfer == nil {
		return
	}
	if transfer.tickCount++; !transfer.hasLastChunk && transfer.writeCount == 0 {
		transfer.idleTicks++
	}
	isOrphaned := transfer.idleTicks > maxOrphanIdleTicks && !r.target.IsFollowing(transfer.Sender)
	if transfer.rows != nil && (transfer.idleTicks > timeoutTicks || isOrphaned || !r.target.CanImport()) {
		r.refuse(transfer)
	} else if transfer.tickCount%replyTicks == 0 {
		r.sendReply(transfer, statusOpen)
	}
}

// Abort ends the current transfer, if there is one. An installation that has begun still replaces the rows.
func (r *Receiver) Abort() {
	if transfer := r.current; transfer != nil {
		if r.release(); transfer.rows != nil {
			transfer.rows.Abort()
		}
	}
}

func (r *Receiver) release() {
	r.current = nil
	r.scheduler.incomingCount--
}
