package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of routing to shards.
const (
	KindLeaderQuery = firstShardKind + routingKinds + iota
)

// Kinds of messages to routers, and to the engine itself.
const (
	KindLeaderInfo = FirstRouterKind + iota
	KindRedirect
	KindClockReading
	KindCallReply
	KindCreditMarker
	KindFragment
	KindLateLoopNotice
	KindFeedPage
)

func init() {
	registerMessage[LeaderQuery]()
	registerMessage[LeaderInfo]()
	registerMessage[Redirect]()
	registerMessage[ClockReading]()
	registerMessage[CallReply]()
	registerMessage[CreditMarker]()
	registerMessage[Fragment]()
	registerMessage[LateLoopNotice]()
}

// LeaderQuery asks a node for the LeaderInfo of the shard in the Route.
type LeaderQuery struct{}

// Kind implements Message.
func (*LeaderQuery) Kind() Kind { return KindLeaderQuery }

// Code implements codec.Value.
func (*LeaderQuery) Code(*codec.Codec) {}

// LeaderInfo is a node's view of a shard.
type LeaderInfo struct {
	Shard  model.ShardID
	Term   uint64
	Leader model.NodeID
	// Epoch and OpenIndex are set only if the sender is the leader and serves.
	// OpenIndex grows each time a lock table opens; Epoch only when locks were lost.
	Epoch     uint64
	OpenIndex uint64
	// IsOpening means that the leader defers all requests, until its table opens or its lease is renewed.
	IsOpening bool
	Replicas  []model.NodeID
	// Announcer, unless 0, counts as the sender. It is set in announcements that spread over the backbone.
	Announcer model.NodeID
	// NeedsForwarding asks the receiver to pass the announcement to its backbone group in Dimension.
	NeedsForwarding bool
	Dimension       uint8
	// ClusterHistory is that of the sender, or 0 if it is unknown. The other fields are meaningless in another history.
	ClusterHistory uint64
	// Generation is that of the sender's replica, or 0. Terms, epochs and indexes are comparable only within one.
	Generation uint64
	// Time orders the views of one sender, which use several lanes.
	Time model.Timestamp
}

// Kind implements Message.
func (*LeaderInfo) Kind() Kind { return KindLeaderInfo }

// Code implements codec.Value.
func (m *LeaderInfo) Code(c *codec.Codec) {
	codec.Int(c, &m.Shard)
	codec.Int(c, &m.Term)
	codec.Int(c, &m.Leader)
	codec.Int(c, &m.Epoch)
	codec.Int(c, &m.OpenIndex)
	codec.Bool(c, &m.IsOpening)
	codec.ReusedSlice(c, &m.Replicas, codec.Int)
	codec.Int(c, &m.Announcer)
	codec.Bool(c, &m.NeedsForwarding)
	codec.Int(c, &m.Dimension)
	codec.Fixed64(c, &m.ClusterHistory)
	codec.Int(c, &m.Generation)
	codec.Fixed64(c, &m.Time)
}

// Redirect returns a message to its sender unprocessed, because this node does not serve the shard.
type Redirect struct {
	Info    LeaderInfo
	Message Encoded
}

// Kind implements Message.
func (*Redirect) Kind() Kind { return KindRedirect }

// Code implements codec.Value.
func (m *Redirect) Code(c *codec.Codec) {
	m.Info.Code(c)
	codec.Int(c, &m.Message.PayloadKind)
	codec.Bytes(c, &m.Message.Payload)
}

// Encoded is a message that has already been encoded, for sending again.
type Encoded struct {
	PayloadKind Kind
	Payload     []byte
}

// Kind implements Message.
func (m *Encoded) Kind() Kind { return m.PayloadKind }

// Code implements codec.Value.
func (m *Encoded) Code(c *codec.Codec) { codec.Remainder(c, &m.Payload) }
