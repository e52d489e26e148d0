package replicacopy

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Message kinds, among those of package replication. The route of each is its shard.
const (
	KindPiece = wire.FirstReplicationKind + 4 + iota
	KindReply
)

// pieceType is the content of a Piece. A transfer sends the types in this order, except that
// pieceChunkPrefix may precede any end of a chunk, and that pieceCancel may come at any time.
type pieceType uint8

const (
	pieceOffer pieceType = iota // no data; reserves capacity on the receiver
	pieceMetadata
	pieceChunkPrefix // a part of a storage.Export chunk, other than its end
	pieceChunkEnd
	pieceLastChunkEnd
	pieceCancel // no data and no sequence
)

// Piece is one message of a transfer. Its receiver may get it late, twice or never.
type Piece struct {
	Cookie   uint64
	Transfer uint64
	// Sequence is 1 for the offer, and counts up.
	Sequence uint64
	// Index is that of Progress, in an offer.
	Index uint64
	Type  pieceType
	Data  []byte
}

// Kind implements wire.Message.
func (*Piece) Kind() wire.Kind { return KindPiece }

// Code implements wire.Message.
func (m *Piece) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Cookie)
	codec.Fixed64(c, &m.Transfer)
	codec.Int(c, &m.Sequence)
	codec.Int(c, &m.Index)
	codec.Int(c, &m.Type)
	codec.Bytes(c, &m.Data)
}

// IsValid reports whether a sender can have made the decoded message.
func (m *Piece) IsValid() bool { return m.Type <= pieceCancel && len(m.Data) <= maxPieceBytes }

// replyStatus is the state of a transfer on its receiver.
type replyStatus uint8

const (
	statusRefused replyStatus = iota
	statusOpen
	// statusInstalled means that the receiver durably holds the position of the copy.
	statusInstalled
)

// Reply is the state of a transfer. It follows each piece and each write, and is repeated periodically.
type Reply struct {
	Transfer uint64
	Status   replyStatus
	// Sequence is the last of the consecutive pieces that have arrived.
	Sequence uint64
	// LimitBytes is the total size of the data of all pieces, from which the sender must wait for a higher limit.
	LimitBytes int64
	// Delay is the part of the round trip that the receiver's event loop has caused.
	Delay time.Duration
}

// Kind implements wire.Message.
func (*Reply) Kind() wire.Kind { return KindReply }

// Code implements wire.Message.
func (m *Reply) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Transfer)
	codec.Int(c, &m.Status)
	codec.Int(c, &m.Sequence)
	codec.Int(c, &m.LimitBytes)
	codec.Int(c, &m.Delay)
}

// IsValid reports whether a receiver can have made the decoded message.
func (m *Reply) IsValid() bool { return m.Status <= statusInstalled }
