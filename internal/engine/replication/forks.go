package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// isFork reports whether committed supersedes the slot's membership, but does not continue its committed log.
// A node that did not know of this replica has then forced a quorum. Obeying it would delete the better copy.
func (s *slot) isFork(committed *membership) bool {
	return s.replica != nil && committed.isNewerThan(&s.state.newestMembership) && s.replica.log.contradictsMembership(committed)
}

// reconcileFork reports whether node has a replica of the slot's history that has diverged from the slot's. It may close the replica.
func (s *slot) reconcileFork(node model.NodeID, claim *historyClaim, committed *membership) (isFork bool) {
	if claim.ID != s.state.history {
		return false
	}
	s.yieldBranches(claim, committed)
	if s.replica == nil {
		return false
	}
	isFork = claim.Log.hasReplica() && (s.hasDivergedFrom(&claim.Log) || s.isFork(committed))
	if peers := &s.replica.peers; claim.Log.supersedesLog(s.summarizeLog()) {
		peers.supersedingNode = node
	} else if !isFork && peers.supersedingNode == node {
		peers.supersedingNode = 0
	}
	return isFork
}

// learnPeerMembership is learnMembership for the membership in a query or report. Terms do not order
// the memberships of incompatible branches, so each is stored with its branches, and compared only if those agree.
func (s *slot) learnPeerMembership(claim *historyClaim, committed *membership) {
	if !committed.isNewerThan(&s.state.newestMembership) || s.isFork(committed) || s.summarizeLog().isIncompatible(&claim.Log) {
		return
	}
	if used := claim.Log.Branches.selectUsed(claim.Log.BoundTerm); s.replica != nil {
		s.replica.peers.adoptBranches(used)
	} else {
		s.state.branches.addBranches(used)
	}
	if s.replica == nil || !s.replica.deferRemoval(committed, &claim.Log) {
		s.learnMembership(committed)
	}
}

// announceBranches tells a node outside the group that this leader continues an overridden log. The voters of an
// undone membership may all be such nodes, and would otherwise serve as a second group. No answer is needed.
func (r *replica) announceBranches(node model.NodeID) {
	if state := r.log.state; len(state.branches) > 0 && !state.newestMembership.hasMember(node) && node != r.env.self {
		r.env.sendMessage(node, state.shard, &query{History: r.history.getHistoryClaim(), Membership: state.newestMembership})
	}
}

// announceBranchesInTurn runs on each tick of a leader. It takes one node per tick in the first round, and then one per gossipRepeatTicks.
func (r *replica) announceBranchesInTurn(leader *leadership) {
	nodes := r.env.cluster.Nodes
	if leader.announcementCount < len(nodes) || r.env.tickCount%gossipRepeatTicks == 0 {
		leader.announcementCount++
		r.announceBranches(nodes[(int(r.log.state.shard)+leader.announcementCount)%len(nodes)].ID)
	}
}

// disputeFork stops the sender's group if an operator has declared this voter a survivor too. Only the operator can
// choose between the two, because each may hold acknowledged commits. A lost node that returns has no override, and stops nothing.
func (s *slot) disputeFork(sender *peer) {
	if s.replica != nil && s.replica.override.ForceQuorum && slices.Contains(s.state.newestMembership.Voters, s.env.self) {
		s.env.sendMessage(sender.node, s.shard, &forkDispute{})
	}
}

func (r *replica) handleForkDispute(sender *peer, _ *forkDispute) {
	r.peers.disputeExpiryTick = r.env.tickCount + conflictExpiryTicks
	r.history.recordConflict(sender, true)
}

func (p *peerSet) isDisputed() bool { return p.env.tickCount < p.disputeExpiryTick }

// isSuspended reports whether the replica must neither join nor lead.
func (p *peerSet) isSuspended() bool { return p.isSuspendedByConflict() || p.removal.isPending() }

func (p *peerSet) isSuspendedByConflict() bool {
	return p.env.isSuspended() || p.isDisputed() || p.supersedingNode != 0
}
