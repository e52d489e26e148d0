package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// FailureQuery asks whether a shard has ended a lock request of Txn with a deadlock or a conflict. Coordinator repeats it until it gets a FailureReply.
type FailureQuery struct {
	Txn         model.TxnID
	Coordinator uint32
	// Generation, unless it is 0, is that of Coordinator as the owner that has ended the transaction. After the reply, no earlier owner can wait on the shard.
	Generation uint8
	Number     model.Timestamp
	// Certificate is set once the leader has passed the query to the node that made this abort, which may have no replica any more.
	Certificate []byte
}

// Kind implements Message.
func (*FailureQuery) Kind() Kind { return KindFailureQuery }

// Code implements codec.Value.
func (m *FailureQuery) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Coordinator)
	codec.Int(c, &m.Generation)
	codec.Int(c, &m.Number)
	codec.Bytes(c, &m.Certificate)
}

// FailureReply answers the FailureQuery with Number.
type FailureReply struct {
	Number model.Timestamp
	Shard  model.ShardID
	// Outcome is OutcomeOpen if Shard knows of no failure. The other fields are as in LockReply.
	Outcome     model.Outcome
	Certificate []byte
	Key         string
	Blocker     Blocker
}

// Kind implements Message.
func (*FailureReply) Kind() Kind { return KindFailureReply }

// Code implements codec.Value.
func (m *FailureReply) Code(c *codec.Codec) {
	codec.Int(c, &m.Number)
	codec.Int(c, &m.Shard)
	codec.Int(c, &m.Outcome)
	codec.Bytes(c, &m.Certificate)
	codec.String(c, &m.Key)
	m.Blocker.Txn.Code(c)
	codec.String(c, &m.Blocker.Label)
}
