package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A majority of a membership's voters stores its successor before any later membership commits. If none of them has a
// successor, a later one is therefore undone, or that majority was rolled back. Either log may then hold acknowledged commits.
// A replica that is in both memberships withholds its report, without which an empty voter cannot join the later one.

// isMembershipSuspect reports whether the replica must defer committed, which includes it and is not in its log.
// A voter that is silent, or that may have the successor, delays the replica by creationDelayTicks only.
func (r *replica) isMembershipSuspect(committed *membership) bool {
	own, removal := &r.log.state.newestMembership, &r.peers.removal
	otherVoters := removeNode(own.Voters, r.env.self)
	if len(otherVoters) == 0 || len(otherVoters) == len(own.Voters) || slices.ContainsFunc(otherVoters, committed.hasMember) ||
		own.hasSuccessorIn(r.log.pendingMemberships) || !isBehind(removal.dismissed, committed.Position) {
		return false
	}
	mayHaveSuccessor := func(node model.NodeID) bool {
		answer := r.peers.get(node).report
		return answer == nil || answer.Membership.Position != committed.Position || len(answer.Pending) == 0 || own.hasSuccessorIn(answer.Pending)
	}
	return !removal.isPending() || removal.tickCount < creationDelayTicks || !slices.ContainsFunc(otherVoters, mayHaveSuccessor)
}

func (m *membership) hasSuccessorIn(others []membership) bool {
	return slices.ContainsFunc(others, func(other membership) bool { return other.isNewerThan(m) })
}

// listReportedMemberships returns report.Pending for node. If report.Membership is an unconfirmed removal, the replica's voters also get its own.
func (r *replica) listReportedMemberships(node model.NodeID) []membership {
	if own := r.log.state.newestMembership; r.peers.removal.isPending() && slices.Contains(own.Voters, node) {
		return append(slices.Clone(r.log.pendingMemberships), own)
	}
	return r.log.pendingMemberships
}

// withholdsReport reports whether node is in a suspect membership with this replica.
func (r *replica) withholdsReport(node model.NodeID) bool {
	members := r.peers.removal.findMembership()
	return members != nil && members.hasMember(r.env.self) && members.hasMember(node)
}
