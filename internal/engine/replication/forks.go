package replication

import "slices"

// isFork reports whether committed supersedes the slot's membership, but does not continue its committed log.
// A node that did not know of this replica has then forced a quorum. Obeying it would delete the better copy.
func (s *slot) isFork(committed *membership) bool {
	r := s.replica
	return r != nil && committed.isNewerThan(&s.state.newestMembership) &&
		committed.Position.Index <= r.log.getCommitIndex() && !r.log.memory.hasPosition(committed.Position)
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
