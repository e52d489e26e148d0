package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Intent tells a replica that the lock table of Epoch may abort Victim.
type Intent struct {
	Victim model.TxnID
	Epoch  uint64
}

// IsQuery reports whether the message has no Victim, and only asks for an IntentAck.
func (m *Intent) IsQuery() bool { return m.Victim == model.TxnID{} }

// Kind implements Message.
func (*Intent) Kind() Kind { return KindIntent }

// Code implements codec.Value.
func (m *Intent) Code(c *codec.Codec) {
	m.Victim.Code(c)
	codec.Int(c, &m.Epoch)
}

// IntentAck says that the replica with WitnessID will refuse Victim in any later epoch.
type IntentAck struct {
	Victim    model.TxnID
	WitnessID uint64
}

// Kind implements Message.
func (*IntentAck) Kind() Kind { return KindIntentAck }

// Code implements codec.Value.
func (m *IntentAck) Code(c *codec.Codec) {
	m.Victim.Code(c)
	codec.Fixed64(c, &m.WitnessID)
}
