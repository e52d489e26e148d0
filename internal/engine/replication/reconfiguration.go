package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
	"github.com/edgechase/edgechase/internal/storage"
)

// While a state machine retains its entries, a leader that was just copied keeps the responsive voters for minLogOverlap. A small shard
// could otherwise lose all its replicas within a second, and with them the entries that a current reader has yet to take.
const minLogOverlap = 5 * time.Second

// reconfiguration moves a leader's group toward its desired replicas, one member at a time.
type reconfiguration struct {
	env       *environment
	peers     *peerSet
	log       *replicaLog
	followers *followerSet
	proposals *proposalQueue
	getDamage func() storage.Damage
	machine   StateMachine

	// barrierIndex must be applied before the next step. It is that of the previous step, or of the term's
	// first entry. Two steps in progress at once could have quorums that do not intersect.
	barrierIndex uint64
	requested    []model.NodeID // from Host.ChangeReplicas, until proposed
}

func (r *reconfiguration) isIdle() bool {
	return r.requested == nil && r.log.applied.Index >= r.barrierIndex
}

func (r *reconfiguration) proposeNextStep() {
	if r.log.applied.Index < r.barrierIndex {
		return
	}
	next := r.log.membership
	if r.planDesiredChange(&next) || planLearnerChange(&next) || r.planVoterChange(&next) || r.planDemotion(&next) || r.needsSettling() {
		r.barrierIndex = r.proposals.submitMembership(new(next))
	}
}

// needsSettling reports whether four of five voters do not know that none of them may still count a quorum of two, as after a
// restart of all. Until they have committed their membership once more, a restarted one would wait for a dead one.
func (r *reconfiguration) needsSettling() bool {
	members := &r.log.membership
	return len(members.Voters) == rejoin.MinSkippingVoterCount && len(members.Desired) > len(members.Voters) && !r.log.isMembershipSettled()
}

func (r *reconfiguration) planDesiredChange(next *membership) (isChanged bool) {
	isChanged = r.requested != nil && !slices.Equal(r.requested, next.Desired)
	if isChanged {
		next.Desired = r.requested
	}
	r.requested = nil
	return isChanged
}

// planLearnerChange keeps one undesired learner for each missing voter, because a demoted one may return before its replacement has caught up.
func planLearnerChange(next *membership) (isChanged bool) {
	undesired := slices.DeleteFunc(slices.Clone(next.Learners), func(node model.NodeID) bool { return slices.Contains(next.Desired, node) })
	if len(undesired) > max(len(next.Desired)-len(next.Voters), 0) {
		next.Learners = removeNode(next.Learners, undesired[len(undesired)-1])
		return true
	}
	for _, node := range next.Desired {
		if !next.hasMember(node) {
			next.Learners = addNode(next.Learners, node)
			return true
		}
	}
	return false
}

// planVoterChange removes a surplus voter, or else promotes a learner that has caught up. One that restores an odd count
// needs only to have acknowledged an entry: the quorum stays as large, and the group can then lose another voter.
func (r *reconfiguration) planVoterChange(next *membership) (isChanged bool) {
	if node := r.findSurplusVoter(); node != 0 {
		next.Voters = removeNode(next.Voters, node)
		return true
	}
	keepsQuorumSize := len(next.Voters)%2 == 0 && len(next.Voters) < len(next.Desired)
	for _, node := range next.Learners {
		if learner := r.followers.get(node); (learner.isCaughtUp || keepsQuorumSize && learner.matchIndex > 0) && learner.hasIntactCopy() {
			next.Voters, next.Learners = addNode(next.Voters, node), removeNode(next.Learners, node)
			return true
		}
	}
	return false
}

// findSurplusVoter returns an undesired voter without which a quorum is responsive and undamaged, or 0.
// It prefers an unresponsive one. An undesired leader hands over and is removed by its successor.
func (r *reconfiguration) findSurplusVoter() (surplus model.NodeID) {
	voters, desired := r.log.membership.Voters, r.log.membership.Desired
	if len(voters) <= len(desired) || r.getDamage() != storage.DamageNone {
		return 0
	}
	needsOverlap := r.env.context.Now() < r.log.overlapEnd && r.machine.GetRetainedLogBytes() > 0
	for _, node := range removeNode(voters, r.env.self) {
		isRemovable := !slices.Contains(desired, node) && r.followers.hasQuorum(removeNode(voters, node), (*follower).hasIntactCopy)
		if isRemovable && (surplus == 0 && !needsOverlap || !r.followers.get(node).isResponsive()) {
			surplus = node
		}
	}
	return surplus
}
