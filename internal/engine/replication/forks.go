package replication

import "slices"

// isFork reports whether committed supersedes the slot's membership, but does not continue its committed log.
// A node that did not know of this replica has then forced a quorum. Obeying it would delete the better copy.
func (s *slot) isFork(committed *membership) bool {
	r := s.replica
	if r == nil || !committed.isNewerThan(&s.state.newestMembership) {
		return false
	}
	return committed.Position.Index <= r.log.getCommitIndex() && !r.log.memory.hasPosition(committed.Position) ||
		r.log.contradictsCommit(committed.Position)
}

// isForkedPeer reports whether the sender of a query or report has a replica of the slot's history that has diverged from the slot's.
func (s *slot) isForkedPeer(claim *historyClaim, committed *membership, incarnation uint64) bool {
	return s.replica != nil && claim.ID == s.state.history && (s.replica.hasDivergedFrom(&claim.Log) || incarnation != 0 && s.isFork(committed))
}

// learnPeerMembership is learnMembership for the membership in a query or report.
func (s *slot) learnPeerMembership(committed *membership) {
	if !s.isFork(committed) {
		s.learnMembership(committed)
	}
}

// disputeFork stops the sender's group if an operator has declared this voter a survivor too. Only the operator can
// choose between the two, because each may hold acknowledged commits. A lost node that returns has no override, and stops nothing.
func (s *slot) disputeFork(sender *peer) {
	if s.replica.override.ForceQuorum && slices.Contains(s.state.newestMembership.Voters, s.env.self) {
		s.env.sendMessage(sender.node, s.shard, &forkDispute{})
	}
}

func (r *replica) handleForkDispute(sender *peer, _ *forkDispute) {
	r.peers.disputeExpiryTick = r.env.tickCount + conflictExpiryTicks
	r.history.recordConflict(sender, true)
}

// isSuspended reports whether the replica must not lead.
func (p *peerSet) isSuspended() bool {
	return p.env.isSuspended() || p.env.tickCount < p.disputeExpiryTick
}
