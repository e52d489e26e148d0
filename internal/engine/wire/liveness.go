package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// LivenessPing asks on LaneControl whether Coordinator runs, after a LivenessQuery was not answered in time.
// The query itself stays on LaneMain: its reply must not overtake the releases of the transactions that it calls ended.
type LivenessPing struct {
	Coordinator uint32
	Shard       model.ShardID
}

// Kind implements Message.
func (*LivenessPing) Kind() Kind { return KindLivenessPing }

// Code implements codec.Value.
func (m *LivenessPing) Code(c *codec.Codec) {
	codec.Int(c, &m.Coordinator)
	codec.Int(c, &m.Shard)
}

// LivenessPong answers a LivenessPing. Only the incarnation that the ping names sends it.
type LivenessPong struct{ Coordinator uint32 }

// Kind implements Message.
func (*LivenessPong) Kind() Kind { return KindLivenessPong }

// Code implements codec.Value.
func (m *LivenessPong) Code(c *codec.Codec) { codec.Int(c, &m.Coordinator) }

// AbandonNotice says that the client of Txn has left its coordinator, and will not resume it.
// It has no reply: if it is lost, the locks end with the coordinator's expiry.
type AbandonNotice struct{ Txn model.TxnID }

// Kind implements Message.
func (*AbandonNotice) Kind() Kind { return KindAbandonNotice }

// Code implements codec.Value.
func (m *AbandonNotice) Code(c *codec.Codec) { m.Txn.Code(c) }
