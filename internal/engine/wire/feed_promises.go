package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages between the shards of a change feed.
const (
	KindPromiseQuery = firstShardKind + promiseKinds + iota
	KindPromise
)

func init() {
	registerMessage[PromiseQuery]()
	registerMessage[Promise]()
}

// PromiseQuery asks the primary of Txns, which Shard has prepared, for a Promise. It may be lost.
type PromiseQuery struct {
	Shard model.ShardID
	Txns  []model.TxnID
}

// Kind implements Message.
func (*PromiseQuery) Kind() Kind { return KindPromiseQuery }

// Code implements codec.Value.
func (m *PromiseQuery) Code(c *codec.Codec) {
	codec.Int(c, &m.Shard)
	codec.Slice(c, &m.Txns, codec.Struct)
}

// Promise says that Shard gives each of Txns a commit timestamp above Floor, unless every participant has already applied its commit.
type Promise struct {
	Shard model.ShardID
	Floor model.Timestamp
	Txns  []model.TxnID
}

// Kind implements Message.
func (*Promise) Kind() Kind { return KindPromise }

// Code implements codec.Value.
func (m *Promise) Code(c *codec.Codec) {
	codec.Int(c, &m.Shard)
	codec.Fixed64(c, &m.Floor)
	codec.Slice(c, &m.Txns, codec.Struct)
}
