package replication

// findUnconfirmedRemoval returns nil unless the replica has heard of its removal, but not yet from a node with a later copy.
// All members may then be lost, and its data the last. It keeps that, and otherwise acts like a slot without a replica.
func (s *durableState) findUnconfirmedRemoval() *membership {
	if s.unconfirmedRemoval.isNewerThan(&s.newestMembership) {
		return &s.unconfirmedRemoval
	}
	return nil
}

// learnClaimedMembership is learnMembership, except that it destroys entries only if the claim's log has committed that membership.
func (s *slot) learnClaimedMembership(claim *historyClaim, committed *membership) {
	r := s.replica
	isConfirmed := claim.Content == contentEntriesAndRows && !isBehind(claim.Commit, committed.Position)
	if isConfirmed || r == nil || r.log.isEmpty() || r.phase == replicaInstalling || committed.hasMember(s.env.self) {
		s.learnMembership(committed)
		return
	}
	if committed.isNewerThan(&s.state.newestMembership) && committed.isNewerThan(&s.state.unconfirmedRemoval) {
		s.state.unconfirmedRemoval = *committed
		r.restartRecovery()
	}
}
