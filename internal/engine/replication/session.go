package replication

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// peer is a replica's session with the replica of the same shard on another node.
type peer struct {
	node        model.NodeID
	incarnation uint64
	// incomingToken is replaced whenever the peer's incarnation changes, and never
	// reused. Without it, an acknowledgment sent before the peer lost its disk could
	// arrive after the peer's recovery and commit an entry that the peer does not hold.
	incomingToken uint64
	outgoingToken uint64
	nextQueryTick int
	report        *report // the latest answer to a query of this incarnation

	followerState
}

func (r *replica) findPeer(node model.NodeID) *peer {
	for _, remote := range r.peers {
		if remote.node == node {
			return remote
		}
	}
	return nil
}

// getPeer returns the peer on node, which it adds if necessary.
func (r *replica) getPeer(node model.NodeID) *peer {
	remote := r.findPeer(node)
	if remote == nil {
		remote = &peer{node: node, incomingToken: r.host.generateID()}
		r.peers = append(r.peers, remote)
	}
	return remote
}

// findSession returns the peer on node if token is the one that it was last issued.
func (s *slot) findSession(node model.NodeID, token uint64) *peer {
	if s.replica != nil {
		if remote := s.replica.findPeer(node); remote != nil && remote.incomingToken == token {
			return remote
		}
	}
	return nil
}

func (r *replica) sendQuery(remote *peer) {
	remote.nextQueryTick = r.host.tickCount + 1
	r.send(remote.node, &query{Incarnation: r.incarnation, Round: r.round, Membership: r.newestMembership})
}

func (r *replica) sendQueryOncePerTick(remote *peer) {
	if r.host.tickCount >= remote.nextQueryTick {
		r.sendQuery(remote)
	}
}

func (r *replica) handleTokenRejection(sender *peer, _ *tokenRejection) {
	r.sendQueryOncePerTick(sender)
}

func (s *slot) handleQuery(from model.NodeID, message *query) {
	if s.replica != nil {
		s.replica.flush()
	}
	s.learnMembership(&message.Membership)
	if s.replica == nil && s.isMember() && !s.isDestroying {
		if err := s.openReplica(nil); err != nil {
			s.discardUnusableReplica(err)
		}
	}
	answer := report{
		QueryIncarnation: message.Incarnation, QueryRound: message.Round, Term: s.hardState.Term, Membership: s.newestMembership,
	}
	if r := s.replica; r != nil {
		sender := r.getPeer(from)
		if sender.incarnation != message.Incarnation {
			r.resetSession(sender, message.Incarnation)
			r.sendQuery(sender)
		}
		answer.Incarnation = r.incarnation
		answer.Token = sender.incomingToken
		answer.IsLeader = r.isLeading
		answer.Last, answer.Pending = r.log.getLastPosition(), r.pendingMemberships
	}
	s.send(from, &answer)
}

func (r *replica) handleReport(sender *peer, message *report) {
	if message.QueryIncarnation != r.incarnation || message.QueryRound != r.round {
		return
	}
	r.flush()
	r.learnMembership(&message.Membership)
	if r.isClosed {
		return
	}
	if sender.incarnation != message.Incarnation {
		r.resetSession(sender, message.Incarnation)
	}
	sender.outgoingToken, sender.report = message.Token, message
	r.advanceRecovery()
	if r.raft != nil && r.leader == 0 && r.isMembershipCommitUnknown() {
		// The quorum of the applied membership may include a replica that is already destroyed.
		r.startRaft()
	}
}

// resetSession forgets all that the peer's previous incarnation acknowledged. The caller
// must flush first, so that no message meant for that incarnation is sent to the new one.
func (r *replica) resetSession(remote *peer, incarnation uint64) {
	remote.incarnation = incarnation
	remote.incomingToken = r.host.generateID()
	remote.outgoingToken = 0
	if r.isLeading && r.membership.hasMember(remote.node) {
		r.resetFollower(remote)
	}
}
