package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// peer is what a replica knows about the replica of the same shard on another node.
type peer struct {
	node        model.NodeID
	incarnation uint64
	// incomingCookie must accompany the peer's messages. It is replaced whenever the peer's incarnation
	// changes, and never reused. Without it, an acknowledgment sent before the peer lost its disk could
	// arrive after the peer's recovery and commit an entry that the peer does not hold.
	incomingCookie uint64
	outgoingCookie uint64 // from the peer's report; 0 if there is none
	nextQueryTick  int
	report         *report // the latest answer to a query of this replica's incarnation
	// conflictExpiryTick is in the future while the peer is known to have another history.
	conflictExpiryTick int
	heldToken          heldToken
	// voteTerm is the last term in which the peer has voted for this replica.
	voteTerm uint64
	// relays must reach the peer before any Raft message. relayTargets have been given one for its current incarnation.
	relays       []relay
	relayTargets []model.NodeID
}

// peerSet sends a replica's messages, and keeps those of different incarnations apart.
type peerSet struct {
	env     *environment
	state   *durableState
	history historyKeeper

	// incarnation is random and new for each replica. A report must repeat it and the phase of round.
	incarnation uint64
	round       queryRound
	known       []*peer
	// unheardVoters have not answered this incarnation, in a group that may skip them. The slice is immutable.
	unheardVoters []model.NodeID
	// absentVoters is followerSet.listAbsentVoters, and immutable. Heartbeats carry it to the followers.
	absentVoters []model.NodeID
	silences     []silence
	// timeoutExtension is that of this replica's heartbeats while it leads.
	timeoutExtension time.Duration
	displacements    displacementList
	// urgentIndex is that of the last entry of the last expedited append, or 0. It affects only latency.
	urgentIndex uint64
	// isClosed drops the acknowledgments that still wait for a sync, because their entries are destroyed.
	isClosed bool
}

func (p *peerSet) find(node model.NodeID) *peer {
	for _, remote := range p.known {
		if remote.node == node {
			return remote
		}
	}
	return nil
}

// get returns the peer on node, which it adds if necessary.
func (p *peerSet) get(node model.NodeID) *peer {
	remote := p.find(node)
	if remote == nil {
		remote = &peer{node: node, incomingCookie: p.env.generateID()}
		p.known = append(p.known, remote)
	}
	return remote
}

func (p *peerSet) isCookieValid(node model.NodeID, cookie uint64) bool {
	remote := p.find(node)
	return remote != nil && remote.incomingCookie == cookie
}

func (p *peerSet) replaceIncarnation(remote *peer, incarnation uint64) {
	remote.incarnation = incarnation
	remote.incomingCookie = p.env.generateID()
	remote.outgoingCookie, remote.relayTargets = 0, nil
	remote.heldToken.advanceIncarnation()
}

// revokeCookies stops the exchange of Raft messages and snapshots with each peer until the next report.
func (p *peerSet) revokeCookies() {
	for _, remote := range p.known {
		if remote.incarnation != 0 {
			p.replaceIncarnation(remote, remote.incarnation)
			p.sendQuery(remote)
		}
	}
}

func (p *peerSet) sendQuery(remote *peer) {
	if p.state.isStartingGeneration() {
		return
	}
	remote.nextQueryTick = p.env.tickCount + 1
	message := &query{Incarnation: p.incarnation, Round: p.round, History: p.history.getHistoryClaim(), Membership: p.state.newestMembership, Relays: remote.relays}
	if p.round != roundRevoke {
		message.UnheardVoters = p.unheardVoters
	}
	p.env.sendMessage(remote.node, p.state.shard, message)
}

func (p *peerSet) sendQueryOncePerTick(remote *peer) {
	if p.env.tickCount >= remote.nextQueryTick {
		p.sendQuery(remote)
	}
}

// queryNextNode queries one node of the cluster per tick, in rotation.
func (p *peerSet) queryNextNode() {
	nodes := p.env.cluster.Nodes
	if node := nodes[(int(p.state.shard)+p.env.tickCount)%len(nodes)].ID; node != p.env.self {
		p.sendQueryOncePerTick(p.get(node))
	}
}

// sendRaftMessage drops message, and asks for a cookie, if the receiver has issued none, or has not confirmed a relay.
func (p *peerSet) sendRaftMessage(message *raftpb.Message) {
	if outbound := p.wrapRaftMessage(message); outbound != nil {
		p.env.sendMessage(model.NodeID(message.To), p.state.shard, outbound)
	}
}

// wrapRaftMessage returns a reused buffer, or nil if message cannot be sent.
func (p *peerSet) wrapRaftMessage(message *raftpb.Message) *raftMessage {
	switch receiver := p.get(model.NodeID(message.To)); {
	case p.isClosed:
	case receiver.outgoingCookie == 0 || len(receiver.relays) > 0:
		p.sendQueryOncePerTick(receiver)
	default:
		outbound := &p.env.outbound
		outbound.Cookie, outbound.Message, outbound.isUrgent = receiver.outgoingCookie, *message, p.isUrgent(message)
		return outbound
	}
	return nil
}

// isUrgent reports whether message is an expedited append or its response.
func (p *peerSet) isUrgent(message *raftpb.Message) bool {
	return getLastIndex(message) == p.urgentIndex && (len(message.Entries) > 0 || message.Type == raftpb.MsgAppResp)
}

// sendToAll sends message to nodes other than this one, in the current term.
func (p *peerSet) sendToAll(nodes []model.NodeID, message *raftpb.Message) {
	for _, node := range removeNode(nodes, p.env.self) {
		message.To, message.Term = uint64(node), p.state.hardState.Term
		p.sendRaftMessage(message)
	}
}

func (p *peerSet) sendHeartbeat(message *raftpb.Message, log *replicaLog) {
	setSendTime(message, p.env.context.Now())
	p.env.outbound.Heartbeat = heartbeatFields{
		ReplicatedIndex: log.replicatedIndex, Holds: log.holds, AbsentVoters: p.absentVoters, Silences: p.silences, Displacements: p.displacements,
		Lag: p.env.credits.getBudget(p.env.links, model.NodeID(message.To)).GetLag(), Period: p.env.cluster.Timers.Heartbeat,
		TimeoutExtension: p.timeoutExtension, Next: makeNextHeartbeatFields(p.env.context),
	}
	p.sendRaftMessage(message)
}

func (p *peerSet) sendHeartbeatResponse(message *raftpb.Message, acceptsLeadership bool, damage storage.Damage, progress copyProgress) {
	p.env.outbound.Heartbeat = heartbeatFields{
		AcceptsLeadership: acceptsLeadership, IsOccupied: p.env.isOccupied || p.env.isStarvedTarget(), Damage: damage, Copy: progress, Health: p.env.health, TokenIssuer: p.findTokenIssuer(),
		TimeoutExtension: p.env.getTimeoutExtension(),
	}
	p.sendRaftMessage(message)
}
