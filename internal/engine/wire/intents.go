package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of intents to shards.
const (
	KindIntent = firstShardKind + intentKinds + iota
	KindIntentAck
	KindIntentReportRequest
	KindIntentReport
)

func init() {
	registerMessage[Intent]()
	registerMessage[IntentAck]()
	registerMessage[IntentReportRequest]()
	registerMessage[IntentReport]()
}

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

// IntentReportRequest is sent by the leader that opens Epoch, if it may have missed intents of the previous one.
type IntentReportRequest struct{ Epoch uint64 }

// Kind implements Message.
func (*IntentReportRequest) Kind() Kind { return KindIntentReportRequest }

// Code implements codec.Value.
func (m *IntentReportRequest) Code(c *codec.Codec) { codec.Int(c, &m.Epoch) }

// IntentReport answers an IntentReportRequest. The replica with WitnessID acknowledges no more intents of epochs before Epoch.
type IntentReport struct {
	Epoch     uint64
	WitnessID uint64
	// Victims has its intents that the log may lack.
	Victims []model.TxnID
}

// Kind implements Message.
func (*IntentReport) Kind() Kind { return KindIntentReport }

// Code implements codec.Value.
func (m *IntentReport) Code(c *codec.Codec) {
	codec.Int(c, &m.Epoch)
	codec.Fixed64(c, &m.WitnessID)
	codec.Slice(c, &m.Victims, codec.Struct)
}
