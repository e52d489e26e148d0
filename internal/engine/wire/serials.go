package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Serial numbers a coordinator's messages to shards, in the order of their creation.
//
// A shard removes a transaction when a message of its coordinator ends it. Each of that transaction's lock requests has a
// lower Serial than that message. So a first request is new if its Serial is the highest that the shard has seen from
// the coordinator, and may otherwise be a late copy, which would bring the transaction back.
type Serial uint64

// RepeatRequest refuses a lock request that may be a late copy. If the request is still pending, the coordinator
// repeats it with a Serial above HighestSerial, which may be from a previous incarnation.
type RepeatRequest struct {
	Wait          model.WaitID
	Shard         model.ShardID
	HighestSerial Serial
}

// Kind implements Message.
func (*RepeatRequest) Kind() Kind { return KindRepeatRequest }

// Code implements codec.Value.
func (m *RepeatRequest) Code(c *codec.Codec) {
	m.Wait.Code(c)
	codec.Int(c, &m.Shard)
	codec.Fixed64(c, &m.HighestSerial)
}
