package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// VictimQuery asks whether a shard has aborted Txn as a deadlock victim. Coordinator repeats it until it gets a VictimReply.
type VictimQuery struct {
	Txn         model.TxnID
	Coordinator uint32
	Number      model.Timestamp
	// IsForwarded means that the leader has passed the query to the earlier leader that made the abort.
	IsForwarded bool
}

// Kind implements Message.
func (*VictimQuery) Kind() Kind { return KindVictimQuery }

// Code implements codec.Value.
func (m *VictimQuery) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Coordinator)
	codec.Int(c, &m.Number)
	codec.Bool(c, &m.IsForwarded)
}

// VictimReply answers the VictimQuery with Number.
type VictimReply struct {
	Number model.Timestamp
	Shard  model.ShardID
	// Certificate is empty unless the transaction is a victim of Shard.
	Certificate []byte
}

// Kind implements Message.
func (*VictimReply) Kind() Kind { return KindVictimReply }

// Code implements codec.Value.
func (m *VictimReply) Code(c *codec.Codec) {
	codec.Int(c, &m.Number)
	codec.Int(c, &m.Shard)
	codec.Bytes(c, &m.Certificate)
}
