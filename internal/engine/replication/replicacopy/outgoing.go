package replicacopy

import (
	"math/bits"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// maxUnsentCount chunks are read ahead of the link.
	maxUnsentCount = 3
	// Unacknowledged pieces are repeated after repeatTicks without progress, a power of two, and after each doubling.
	repeatTicks = 8
)

// phase is the state of an outgoing transfer. Any phase can end in phaseClosed.
//
//	queued ──> offered ──> sending ──> sent
type phase uint8

const (
	phaseQueued phase = iota
	phaseOffered
	phaseSending
	phaseSent // the last piece is in flight, or the receiver writes and installs
	phaseClosed
)

// outgoing sends a replica's applied state to one node.
type outgoing struct {
	sender *Sender
	node   model.NodeID
	id     uint64
	credit *credit.Bulk

	phase phase
	// idleTicks have passed without progress, and silentTicks without any reply.
	idleTicks, silentTicks int
	offeredIndex           uint64
	// These are set together once the receiver has accepted the offer.
	export        storage.Export
	exportedIndex uint64

	// unsent has the rest of the metadata and of the chunks that were read, each with the type of its last piece.
	unsent []Piece
	// canRead is false during a read of export, and after the last.
	canRead bool
	// unacknowledged ends with lastSequence.
	unacknowledged        []sentPiece
	lastSequence          uint64
	sentBytes, limitBytes int64
	nextPieceTimer        *timers.Timer
}

type sentPiece struct {
	Piece
	credit credit.Piece
	// isRepeated means that its round trip is unknown.
	isRepeated bool
}

func (t *outgoing) runTick() {
	if t.phase != phaseQueued {
		t.idleTicks, t.silentTicks = t.idleTicks+1, t.silentTicks+1
	}
	switch {
	case t.idleTicks > timeoutTicks || t.sender.source.ShouldAbandon(t.node, t.silentTicks, t.phase == phaseSent):
		t.sender.finish(t, false)
	case t.idleTicks >= repeatTicks && bits.OnesCount(uint(t.idleTicks)) == 1:
		for index := range t.unacknowledged {
			t.unacknowledged[index].isRepeated = true
			t.sender.source.SendPiece(t.node, &t.unacknowledged[index].Piece)
		}
	}
}

func (t *outgoing) sendOffer() {
	t.phase, t.offeredIndex = phaseOffered, t.sender.source.GetAppliedIndex()
	t.sendPiece(sentPiece{Piece: Piece{Type: pieceOffer, Index: t.offeredIndex}})
}

func (t *outgoing) sendPiece(next sentPiece) {
	t.lastSequence++
	next.Transfer, next.Sequence = t.id, t.lastSequence
	t.unacknowledged, t.sentBytes = append(t.unacknowledged, next), t.sentBytes+int64(len(next.Data))
	t.sender.source.SendPiece(t.node, &t.unacknowledged[len(t.unacknowledged)-1].Piece)
}

func (t *outgoing) handleReply(reply *Reply) {
	if reply.Status != statusOpen {
		t.sender.finish(t, reply.Status == statusInstalled && t.phase == phaseSent)
		return
	}
	if t.silentTicks = 0; reply.LimitBytes > t.limitBytes {
		t.limitBytes, t.idleTicks = reply.LimitBytes, 0
	}
	t.acknowledgePieces(reply)
	if t.phase == phaseOffered {
		source := t.sender.source
		t.phase, t.exportedIndex, t.canRead = phaseSending, source.GetAppliedIndex(), true
		t.unsent = []Piece{{Type: pieceMetadata}}
		t.unsent[0].Data, t.export = source.OpenExport()
	}
	t.continueSending()
}

// acknowledgePieces keeps the last piece until the end, so that its repetition ends the transfer if the last reply is lost.
func (t *outgoing) acknowledgePieces(reply *Reply) {
	for len(t.unacknowledged) > 0 && t.unacknowledged[0].Sequence <= reply.Sequence && t.unacknowledged[0].Type != pieceLastChunkEnd {
		if first := &t.unacknowledged[0]; first.isRepeated || first.credit.ByteCount == 0 {
			t.credit.Release(first.credit)
		} else {
			t.credit.Acknowledge(first.credit, credit.Sample{ByteCount: first.credit.ByteCount, InputDelay: reply.Delay})
		}
		t.unacknowledged[0] = sentPiece{}
		t.unacknowledged, t.idleTicks = t.unacknowledged[1:], 0
	}
}

func (t *outgoing) continueSending() {
	// A frame is delivered whole. So each piece has its own iteration, or a window would be one frame, and the link idle until its reply.
	if !t.nextPieceTimer.IsPending() && t.canSend() {
		t.sendUnsent()
		t.nextPieceTimer = t.sender.scheduler.Context.Schedule(time.Nanosecond, t.continueSending)
	}
	if t.canRead && len(t.unsent) < maxUnsentCount {
		t.canRead = false
		t.export.ReadChunk(t.handleChunk)
	}
}

// canSend allows one piece in flight without credit, so that a congested link cannot keep a shard without its replica.
func (t *outgoing) canSend() bool {
	return len(t.unsent) > 0 && t.sentBytes < t.limitBytes && (len(t.unacknowledged) == 0 || !t.credit.FindLimit(credit.MinPieceBytes).IsReached())
}

func (t *outgoing) sendUnsent() {
	first := &t.unsent[0]
	next := sentPiece{Piece: *first, credit: t.credit.Acquire(min(len(first.Data), credit.MinPieceBytes), min(len(first.Data), maxPieceBytes))}
	next.Data, first.Data = first.Data[:next.credit.ByteCount], first.Data[next.credit.ByteCount:]
	if len(first.Data) == 0 {
		t.unsent[0], t.unsent = Piece{}, t.unsent[1:]
	} else if next.Type != pieceMetadata {
		next.Type = pieceChunkPrefix
	}
	if t.sendPiece(next); next.Type == pieceLastChunkEnd {
		t.phase = phaseSent
	}
}

func (t *outgoing) handleChunk(data []byte, isLast bool, err error) {
	switch {
	case t.phase == phaseClosed:
	case err != nil:
		t.sender.finish(t, false)
	case !isLast && seededbug.IsActive(seededbug.SkipCopyChunk):
		t.export.ReadChunk(t.handleChunk)
	default:
		if len(t.unacknowledged) == 0 { // Otherwise the next piece would be repeated early.
			t.idleTicks = 0
		}
		read := Piece{Type: pieceChunkEnd, Data: data}
		if t.canRead = !isLast; isLast {
			read.Type = pieceLastChunkEnd
		}
		t.unsent = append(t.unsent, read)
		t.continueSending()
	}
}
