package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Blocker is a transaction that held the row of a failed lock request. The zero value means that none is known.
type Blocker struct {
	Txn   model.TxnID
	Label string
}

// Code implements codec.Value. The zero value takes one byte.
func (b *Blocker) Code(c *codec.Codec) {
	isKnown := *b != Blocker{}
	codec.Bool(c, &isKnown)
	if !isKnown {
		*b = Blocker{}
		return
	}
	b.Txn.Code(c)
	codec.String(c, &b.Label)
}

// BlockerQuery asks the coordinator of Blocker whether that is open, on behalf of the no-wait request Blocked.
type BlockerQuery struct {
	Shard   model.ShardID
	Blocked model.WaitID
	Blocker model.TxnID
	// IsResumed means that the shard will ask again unless Blocker is open, because it may have a later owner.
	IsResumed bool
}

// Kind implements Message.
func (*BlockerQuery) Kind() Kind { return KindBlockerQuery }

// Code implements codec.Value.
func (m *BlockerQuery) Code(c *codec.Codec) {
	codec.Int(c, &m.Shard)
	m.Blocked.Code(c)
	m.Blocker.Code(c)
	codec.Bool(c, &m.IsResumed)
}

// BlockerReply answers a BlockerQuery.
type BlockerReply struct {
	Blocked model.WaitID
	Blocker model.TxnID
	// IsOpen means that Blocker has neither ended nor been canceled.
	IsOpen bool
	// HasSuccessor means that only a later owner knows that. Its claim or its release is on its way.
	HasSuccessor bool
}

// Kind implements Message.
func (*BlockerReply) Kind() Kind { return KindBlockerReply }

// Code implements codec.Value.
func (m *BlockerReply) Code(c *codec.Codec) {
	m.Blocked.Code(c)
	m.Blocker.Code(c)
	codec.Bool(c, &m.IsOpen)
	codec.Bool(c, &m.HasSuccessor)
}
