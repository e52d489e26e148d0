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
	KindEndNotice
	KindLossNotice
	KindVictimQuery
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
	registerMessage[EndNotice]()
	registerMessage[LossNotice]()
	registerMessage[VictimQuery]()
	registerMessage[LivenessQuery]()
	registerMessage[LivenessPing]()
}

// LivenessQuery asks Coordinator which of Txns it has ended. It uses LaneMain, because its reply must not overtake their releases.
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

// LivenessPing asks whether Coordinator runs, on behalf of all tables of the event loop that hosts Shard.
type LivenessPing struct {
	Coordinator uint32
	Shard       model.ShardID
	// IsLate means that the previous ping is unanswered. A backlog on LaneMain must not expire a coordinator that runs.
	IsLate bool
}

// Kind implements Message.
func (*LivenessPing) Kind() Kind { return KindLivenessPing }

// Code implements codec.Value.
func (m *LivenessPing) Code(c *codec.Codec) {
	codec.Int(c, &m.Coordinator)
	codec.Int(c, &m.Shard)
	codec.Bool(c, &m.IsLate)
}

// GetLane returns the Lane of the ping and of its reply.
func (m *LivenessPing) GetLane() Lane {
	if m.IsLate {
		return LaneControl
	}
	return LaneMain
}

// LivenessPong answers a LivenessPing.
type LivenessPong struct {
	Coordinator uint32
	// IsFromSuccessor is set if the sender is another incarnation than Coordinator.
	IsFromSuccessor bool
}

// Kind implements Message.
func (*LivenessPong) Kind() Kind { return KindLivenessPong }

// Code implements codec.Value.
func (m *LivenessPong) Code(c *codec.Codec) {
	codec.Int(c, &m.Coordinator)
	codec.Bool(c, &m.IsFromSuccessor)
}

// AbandonNotice says that the client of Txn has left its coordinator, and will not resume it.
// It has no reply: if it is lost, the locks end with the coordinator's expiry.
type AbandonNotice struct{ Txn model.TxnID }

// Kind implements Message.
func (*AbandonNotice) Kind() Kind { return KindAbandonNotice }

// Code implements codec.Value.
func (m *AbandonNotice) Code(c *codec.Codec) { m.Txn.Code(c) }

// EndNotice says that Coordinator has ended Txn, and may have sent this shard no release. A shard that has Txn follows it with a LivenessQuery.
type EndNotice struct {
	Txn         model.TxnID
	Coordinator uint32
}

// Kind implements Message.
func (*EndNotice) Kind() Kind { return KindEndNotice }

// Code implements codec.Value.
func (m *EndNotice) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Coordinator)
}

// LossNotice says that its sender has dropped messages to this shard while it had no route, or has sent them to an earlier leader.
type LossNotice struct{}

// Kind implements Message.
func (*LossNotice) Kind() Kind { return KindLossNotice }

// Code implements codec.Value.
func (*LossNotice) Code(*codec.Codec) {}

// VictimQuery is a DecisionQuery for a transaction that its client may still resume. The primary drops it unless it has revoked the transaction.
type VictimQuery struct{ DecisionQuery }

// Kind implements Message.
func (*VictimQuery) Kind() Kind { return KindVictimQuery }
