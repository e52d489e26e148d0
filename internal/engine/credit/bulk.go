package credit

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// MinPieceBytes is the least credit for a piece of a bulk transfer. Smaller pieces would cost more CPU than their bytes.
const MinPieceBytes = minTimedBytes

// Bulk has the credit for transfers to or from one node that can be cut into pieces of any size, such as scans and replica copies.
//
// A Window allows for the transfer time of its largest value. Bulk declares a piece as several small values,
// so the piece's own time counts as a queue. That is what it is for the messages behind it.
type Bulk struct {
	window *Window
	// hasLargePiece is set while a piece is in flight that could not be cut to MinPieceBytes. There is one at
	// a time, because a second on a slow link would outlast each drain, and its queue would become the baseline.
	hasLargePiece bool
}

// Piece is the credit of one piece in flight.
type Piece struct {
	ByteCount int
	sendTime  time.Duration
	isLarge   bool
}

// NewBulk returns the unused credit for node, which may be the local one.
func NewBulk(context *loop.Context, node model.NodeID) *Bulk {
	return &Bulk{window: NewWindow(context, node)}
}

// FindLimit implements Source, for the minBytes of Acquire.
func (b *Bulk) FindLimit(minBytes int) Limit {
	if b.hasLargePiece && minBytes > MinPieceBytes {
		return Limit{b.window.node, ResourceLink}
	}
	return b.window.FindLimit(CatchUp, minBytes)
}

// Acquire takes as much of maxBytes as is free. It takes minBytes, the size of what cannot be cut, even if there is no credit.
func (b *Bulk) Acquire(minBytes, maxBytes int) Piece {
	byteCount := max(min(b.window.GetFreeBytes(CatchUp), maxBytes), minBytes)
	b.window.Acquire(CatchUp, minBytes)
	for remainingBytes := byteCount - minBytes; remainingBytes > 0; remainingBytes -= MinPieceBytes {
		b.window.Acquire(CatchUp, min(remainingBytes, MinPieceBytes))
	}
	b.window.FindLimit(CatchUp, 0) // It records the demand, and whether the window is full.
	piece := Piece{ByteCount: byteCount, sendTime: b.window.context.Now(), isLarge: minBytes > MinPieceBytes}
	b.hasLargePiece = b.hasLargePiece || piece.isLarge
	return piece
}

// Release returns the credit of a piece that was lost, or whose round trip is unknown.
func (b *Bulk) Release(piece Piece) {
	b.window.Release(CatchUp, piece.ByteCount)
	b.hasLargePiece = b.hasLargePiece && !piece.isLarge
}

// Acknowledge returns the credit of a piece, and adapts the window to sample, whose SendTime it sets.
func (b *Bulk) Acknowledge(piece Piece, sample Sample) {
	b.Release(piece)
	sample.SendTime = piece.sendTime
	b.window.AddSample(sample)
}
