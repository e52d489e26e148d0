package wire

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// CreditMarker follows the row values in lock replies and commit requests. Their receiver returns it, and with it their credit.
type CreditMarker struct {
	Sequence   uint64
	IsReturned bool
	// InputDelay is the time for which a returned marker may have waited for the receiver's CPU.
	InputDelay time.Duration
}

// Kind implements Message.
func (*CreditMarker) Kind() Kind { return KindCreditMarker }

// Code implements codec.Value.
func (m *CreditMarker) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Sequence)
	codec.Bool(c, &m.IsReturned)
	codec.Int(c, &m.InputDelay)
}

// Fragment is a part of a message that exceeds its link's window. It has the route of that message.
type Fragment struct {
	// MessageID is unique for the sending loop.
	MessageID            uint64
	MessageKind          Kind
	MessageBytes, Offset int
	Data                 []byte
}

// Kind implements Message.
func (*Fragment) Kind() Kind { return KindFragment }

// Code implements codec.Value.
func (m *Fragment) Code(c *codec.Codec) {
	isReplication := m.MessageKind >= FirstReplicationKind
	codec.Bool(c, &isReplication) // See Envelope.IsReplication.
	codec.Fixed64(c, &m.MessageID)
	codec.Int(c, &m.MessageKind)
	codec.Int(c, &m.MessageBytes)
	codec.Int(c, &m.Offset)
	codec.Bytes(c, &m.Data)
}

// IsReplication reports whether package replication defines the message, or that of which it is a Fragment.
func (e Envelope) IsReplication() bool {
	return e.Kind >= FirstReplicationKind || e.Kind == KindFragment && len(e.Payload) > 0 && e.Payload[0] != 0
}
