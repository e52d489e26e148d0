package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of liveness checks to shards.
const (
	KindLivenessReply = firstShardKind + livenessKinds + iota
	KindLivenessPong
	KindAbandonNotice
)

// Kinds of the messages of liveness checks to coordinators.
const (
	KindLivenessQuery = FirstCoordinatorKind + livenessKinds + iota
	KindLivenessPing
)

func init() {
	registerMessage[LivenessReply]()
	registerMessage[LivenessPong]()
	registerMessage[AbandonNotice]()
	registerMessage[LivenessQuery]()
	registerMessage[LivenessPing]()
}

// LivenessQuery asks Coordinator about transactions that have been on Shard for a while.
type LivenessQuery struct {
	Coordinator uint32
	Shard       model.ShardID
	Txns        []model.TxnID
	// RequestsAbort has the coordinator first abort those of Txns that have not begun to commit.
	RequestsAbort bool
}

// Kind implements Message.
func (*LivenessQuery) Kind() Kind { return KindLivenessQuery }

// Code implements codec.Value.
func (m *LivenessQuery) Code(c *codec.Codec) {
	codec.Int(c, &m.Coordinator)
	codec.Int(c, &m.Shard)
	codec.ReusedSlice(c, &m.Txns, codec.Struct)
	codec.Bool(c, &m.RequestsAbort)
}

// LivenessReply lists the queried transactions that Coordinator no longer runs.
type LivenessReply struct {
	Serial      Serial
	Coordinator uint32
	Ended       []model.TxnID
	// IsFromSuccessor is set if the sender is another incarnation than Coordinator.
	IsFromSuccessor bool
	// MayBeResumed means that the successor is so recent that clients still have time to resume the transactions in Ended.
	MayBeResumed bool
}

// Kind implements Message.
func (*LivenessReply) Kind() Kind { return KindLivenessReply }

// Code implements codec.Value.
func (m *LivenessReply) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Serial)
	codec.Int(c, &m.Coordinator)
	codec.ReusedSlice(c, &m.Ended, codec.Struct)
	codec.Bool(c, &m.IsFromSuccessor)
	codec.Bool(c, &m.MayBeResumed)
}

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
