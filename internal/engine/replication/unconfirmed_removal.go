package replication

import "slices"

// unconfirmedRemoval holds a committed membership without this node until a group with a leader confirms it. An override
// before directory format 6 left no branch, so that membership may be undone, and the replica may be the only current copy.
// Meanwhile the replica keeps its data, but otherwise acts as if it were removed: it neither joins nor leads, and
// passes the membership on. A restart forgets it, which equals the loss of the message that carried it.
// It also holds a membership with this node, while replica.isMembershipSuspect.
type unconfirmedRemoval struct {
	log *replicaLog

	members *membership // nil if none was received
	// dismissed is the position of the last membership that Override.AcceptDataLoss has given up.
	dismissed position
	tickCount int
}

// findMembership returns nil unless a removal awaits its confirmation.
func (u *unconfirmedRemoval) findMembership() *membership {
	if u.members == nil || !u.members.isNewerThan(&u.log.state.newestMembership) || u.log.contradictsMembership(u.members) {
		return nil
	}
	return u.members
}

func (u *unconfirmedRemoval) isPending() bool { return u.findMembership() != nil }

// getNewestMembership returns the membership for the replica's queries and reports.
func (u *unconfirmedRemoval) getNewestMembership() membership {
	if members := u.findMembership(); members != nil {
		return *members
	}
	return u.log.state.newestMembership
}

func (u *unconfirmedRemoval) dismissMembership() {
	if members := u.findMembership(); members != nil {
		u.dismissed, u.members = members.Position, nil
	}
}

// confirmsMembership reports whether the membership at committed is of a branch, and so of directory format 6 or later, or else of
// a group with a leader. One that predates its group's branch is about to be committed again, when that branch has a Base.
func (m *logSummary) confirmsMembership(committed position) bool {
	if used := m.Branches.selectUsed(m.BoundTerm); len(used) > 0 {
		return used[0].Term <= committed.Term
	}
	return m.HasLeader && m.Commit.Index >= committed.Index && m.Commit.Term >= committed.Term
}

// deferRemoval reports whether committed, from a peer with the log sender, would destroy or overwrite the replica without a confirmation.
func (r *replica) deferRemoval(committed *membership, sender *logSummary) (isDeferred bool) {
	if r.log.isEmpty() || r.log.memory.hasPosition(committed.Position) || sender.confirmsMembership(committed.Position) ||
		committed.hasMember(r.env.self) && !r.isMembershipSuspect(committed) {
		return false
	}
	removal := &r.peers.removal
	if known := removal.getNewestMembership(); committed.isNewerThan(&known) && isBehind(removal.dismissed, committed.Position) {
		removal.members, removal.tickCount = new(*committed), 0
	}
	return true
}

// requestRemovalConfirmation runs on each tick. Its queries also tell the replica's own voters of the membership.
func (r *replica) requestRemovalConfirmation() {
	removal := &r.peers.removal
	members := removal.findMembership()
	if members == nil {
		return
	}
	for _, node := range removeNode(slices.Concat(members.Voters, r.log.state.newestMembership.Voters), r.env.self) {
		r.peers.sendQueryOncePerTick(r.peers.get(node))
	}
	r.peers.queryNextNode()
	if removal.tickCount++; removal.tickCount == awaitedLogDelayTicks {
		r.env.context.Logger.Warn("replica is stopped, and keeps its data until the shard's new members confirm its removal",
			"shard", r.log.state.shard, "new_members", members.listMembers())
	}
}

// isBlockedByRemoval is false for a pending removal only if the operator has given up all members of its membership.
// A copy outside the replica's own group still blocks it, because both could otherwise continue.
func (w *witnessSet) isBlockedByRemoval() bool {
	members := w.peers.removal.findMembership()
	if members == nil {
		return false
	}
	hasOtherCopy := slices.ContainsFunc(w.peers.known, func(remote *peer) bool {
		return remote.report != nil && remote.report.History.Log.hasEntries() && !w.log.state.newestMembership.hasMember(remote.node)
	})
	return !w.override.AcceptDataLoss || w.isGroupFound || hasOtherCopy || len(slices.DeleteFunc(members.listMembers(), w.isSkipped)) > 0
}
