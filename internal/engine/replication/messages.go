package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Message kinds. The route of each is its shard.
const (
	kindRaft = wire.FirstReplicationKind + iota
	kindQuery
	kindReport
	kindCookieRejection
	_ // replicacopy.KindPiece
	_ // replicacopy.KindReply
	kindCreatedShards
	kindTargetQuery
	kindTargetOffer
	kindTokenOffer
	kindHistoryRuns
	kindWatermarks

	kindHeartbeat  = wire.HeartbeatKind
	kindUrgentRaft = wire.UrgentReplicationKind
)

// controlMessage is a pointer to a message other than raftMessage.
type controlMessage[T any] interface {
	*T
	wire.Message
	isValid() bool
}

func decodeAndHandle[T any, P controlMessage[T]](from model.NodeID, payload []byte, handle func(model.NodeID, P)) error {
	message := P(new(T))
	if codec.Unmarshal(payload, message) != nil || !message.isValid() {
		return codec.ErrMalformed
	}
	handle(from, message)
	return nil
}

// deliverToReplica is decodeAndHandle for messages that are dropped if target has no replica.
func deliverToReplica[T any, P controlMessage[T]](
	target *slot, from model.NodeID, payload []byte, handle func(*replica, *peer, P),
) error {
	return decodeAndHandle(from, payload, func(from model.NodeID, message P) {
		if r := target.replica; r != nil {
			handle(r, r.peers.get(from), message)
		}
	})
}

func codePosition(c *codec.Codec, value *position) {
	codec.Int(c, &value.Term)
	codec.Int(c, &value.Index)
}

func codeMembership(c *codec.Codec, value *membership) {
	codePosition(c, &value.Position)
	codec.Slice(c, &value.Voters, codec.Int[model.NodeID])
	codec.Slice(c, &value.Learners, codec.Int[model.NodeID])
	codec.Slice(c, &value.Desired, codec.Int[model.NodeID])
}

func codeHistoryClaim(c *codec.Codec, value *historyClaim) {
	codec.Fixed64(c, &value.ID.Cluster)
	codec.Fixed64(c, &value.ID.Shard)
	codec.Bool(c, &value.IsBinding)
	codec.Int(c, &value.Fingerprint.Node)
	codec.Fixed64(c, &value.Fingerprint.Hash)
	codec.Int(c, &value.Generation.Number)
	codec.Int(c, &value.Generation.ID)
	codec.Int(c, &value.Generation.Parent)
	codec.Int(c, &value.Generation.FirstTerm)
	codec.Slice(c, (*[]generation.Position)(&value.Generation.Base), func(c *codec.Codec, end *generation.Position) { codePosition(c, (*position)(end)) })
	codec.Int(c, &value.Generation.HighestNode)
	codec.Bool(c, &value.Generation.AcceptsLoss)
	codec.Bool(c, &value.Generation.IsUnverified)
	codePosition(c, &value.LastEntry.Position)
	codec.Int(c, &value.LastEntry.Hash)
	codec.Int(c, &value.Content)
	codePosition(c, &value.Commit)
}

// query asks for a report. It creates the receiver's replica if Membership lists the receiver.
type query struct {
	Incarnation uint64
	Round       queryRound
	History     historyClaim
	Membership  membership
	// UnheardVoters need a relay from the receiver for Incarnation. Relays are for the receiver.
	UnheardVoters []model.NodeID
	Relays        []relay
}

func (*query) Kind() wire.Kind { return kindQuery }

func (m *query) isValid() bool {
	return m.Membership.isValid() && isEmptyOrNodeSet(m.UnheardVoters) && !slices.ContainsFunc(m.Relays, func(r relay) bool { return !isValidNode(r.Node) })
}

func (m *query) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Incarnation)
	codec.Int(c, &m.Round)
	codeHistoryClaim(c, &m.History)
	codeMembership(c, &m.Membership)
	codec.Slice(c, &m.UnheardVoters, codec.Int[model.NodeID])
	codec.Slice(c, &m.Relays, codec.Struct[relay])
}

// report answers a query. Incarnation and Cookie are 0 if the sender has no replica.
type report struct {
	QueryIncarnation uint64
	QueryRound       queryRound
	Incarnation      uint64
	// Cookie must accompany the Raft messages and snapshot chunks for the sender.
	Cookie      uint64
	Term        uint64
	Last        position
	Lost        position // see durableState.lost
	IsCreated   bool     // the sender's ShardRegistry contains the shard
	IsRecovered bool     // the sender's recovery is durably complete
	HasRevoked  bool     // all its witnesses discard the messages of its earlier incarnations
	IsLeader    bool
	Membership  membership
	// Pending lists the memberships in the sender's log that it has not applied.
	Pending []membership
	History historyClaim
	// ClusterHistory is historyID.Cluster of any data on the sender's node, or 0.
	ClusterHistory uint64
	// IsConflict means that the sender ignored the query, which came from another history.
	IsConflict bool
	// Watermark is the sender's for the history and the generation of the query.
	Watermark model.Watermark
	// QueryUnheardVoters and QueryRelays confirm those fields of the query. UnheardVoters are the sender's own.
	QueryUnheardVoters, UnheardVoters []model.NodeID
	QueryRelays                       []relay
	IsSettled                         bool // see rejoin.Survey.IsSettled
	// RestartToken is that of the querying incarnation or its predecessor, or nil.
	RestartToken *restartToken
}

func (*report) Kind() wire.Kind { return kindReport }

func (m *report) isValid() bool {
	for index := range m.Pending {
		if !m.Pending[index].isValid() {
			return false
		}
	}
	return m.Membership.isValid() && isEmptyOrNodeSet(m.UnheardVoters)
}

func (m *report) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.QueryIncarnation)
	codec.Int(c, &m.QueryRound)
	codec.Fixed64(c, &m.Incarnation)
	codec.Fixed64(c, &m.Cookie)
	codec.Int(c, &m.Term)
	codePosition(c, &m.Last)
	codePosition(c, &m.Lost)
	codec.Bool(c, &m.IsCreated)
	codec.Bool(c, &m.IsRecovered)
	codec.Bool(c, &m.HasRevoked)
	codec.Bool(c, &m.IsLeader)
	codeMembership(c, &m.Membership)
	codec.Slice(c, &m.Pending, codeMembership)
	codeHistoryClaim(c, &m.History)
	codec.Fixed64(c, &m.ClusterHistory)
	codec.Bool(c, &m.IsConflict)
	codeWatermark(c, &m.Watermark)
	codec.Slice(c, &m.QueryUnheardVoters, codec.Int[model.NodeID])
	codec.Slice(c, &m.UnheardVoters, codec.Int[model.NodeID])
	codec.Slice(c, &m.QueryRelays, codec.Struct[relay])
	codec.Bool(c, &m.IsSettled)
	if c.IsDecoding() && !c.IsAtEnd() {
		m.RestartToken = new(restartToken)
	}
	if m.RestartToken != nil {
		m.RestartToken.Code(c)
	}
}

// tokenOffer makes the receiver the holder of the sender's restart token.
type tokenOffer struct {
	Cookie uint64
	Token  restartToken
}

func (*tokenOffer) Kind() wire.Kind { return kindTokenOffer }

func (*tokenOffer) isValid() bool { return true }

func (m *tokenOffer) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Cookie)
	m.Token.Code(c)
}

// cookieRejection tells the receiver to obtain a new cookie with a query.
type cookieRejection struct{}

func (*cookieRejection) Kind() wire.Kind { return kindCookieRejection }

func (*cookieRejection) isValid() bool { return true }

func (*cookieRejection) Code(*codec.Codec) {}

// createdShards carries the sender's ShardRegistry, with one bit per shard.
type createdShards struct {
	Bitmap []byte
	// ActiveHistory is historyID.Cluster of the sender if it is active, or else 0; see NodeHistory.
	ActiveHistory uint64
}

func (*createdShards) Kind() wire.Kind { return kindCreatedShards }

func (*createdShards) isValid() bool { return true }

func (m *createdShards) Code(c *codec.Codec) {
	codec.Bytes(c, &m.Bitmap)
	codec.Fixed64(c, &m.ActiveHistory)
}
