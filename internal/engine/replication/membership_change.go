package replication

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// MaxReplicaCount is the largest number of desired replicas of a shard.
const MaxReplicaCount = 5

// ErrNotLeader reports that a Host does not lead the shard.
var ErrNotLeader = errors.New("this node does not lead the shard")

// ChangeReplicas starts to move shard, which this Host must lead, to the desired nodes; the
// first is the preferred leader. Once ReplicaStatus.Desired shows the list it is replicated,
// and any later leader completes the move. Until then the caller should repeat the call.
func (h *Host) ChangeReplicas(shard model.ShardID, desired []model.NodeID) error {
	if len(desired) > MaxReplicaCount || !isNodeSet(desired) {
		return fmt.Errorf("desired replicas %v must be 1 to %d distinct node IDs from 1 to %d",
			desired, MaxReplicaCount, model.MaxNodeID)
	}
	target := h.findSlot(shard)
	if target == nil || target.replica == nil || !target.replica.isLeading {
		return fmt.Errorf("change replicas of shard %d: %w", shard, ErrNotLeader)
	}
	target.replica.requestedReplicas = slices.Clone(desired)
	return nil
}

// proposeNextMembership takes one step toward the desired replicas, if the previous step is applied.
func (r *replica) proposeNextMembership() {
	if r.applied.Index < r.membershipBarrier || r.transferTarget != 0 {
		return
	}
	next := r.membership
	isChanged := r.planDesiredChange(&next) || planLearnerChange(&next) || r.planVoterChange(&next)
	if isChanged {
		r.membershipBarrier = r.log.getLastIndex() + 1
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgProp, From: uint64(r.self), Entries: []raftpb.Entry{next.buildEntry()}})
		r.proposalBarrier = r.membershipBarrier
	}
}

func (r *replica) planDesiredChange(next *membership) (isChanged bool) {
	isChanged = r.requestedReplicas != nil && !slices.Equal(r.requestedReplicas, next.Desired)
	if isChanged {
		next.Desired = r.requestedReplicas
	}
	r.requestedReplicas = nil
	return isChanged
}

func planLearnerChange(next *membership) (isChanged bool) {
	for _, node := range next.Learners {
		if !slices.Contains(next.Desired, node) {
			next.Learners = removeNode(next.Learners, node)
			return true
		}
	}
	for _, node := range next.Desired {
		if !next.hasMember(node) {
			next.Learners = addNode(next.Learners, node)
			return true
		}
	}
	return false
}

// planVoterChange removes a surplus voter, or else promotes a learner that has caught up.
func (r *replica) planVoterChange(next *membership) (isChanged bool) {
	if node := r.findSurplusVoter(); node != 0 {
		next.Voters = removeNode(next.Voters, node)
		return true
	}
	for _, node := range next.Learners {
		if r.getPeer(node).isCaughtUp {
			next.Voters, next.Learners = addNode(next.Voters, node), removeNode(next.Learners, node)
			return true
		}
	}
	return false
}

// findSurplusVoter returns an undesired voter without which a quorum is responsive, or 0.
// It prefers an unresponsive one. An undesired leader hands over and is removed by its successor.
func (r *replica) findSurplusVoter() (surplus model.NodeID) {
	voters, desired := r.membership.Voters, r.membership.Desired
	if len(voters) <= len(desired) {
		return 0
	}
	for _, node := range removeNode(voters, r.self) {
		isRemovable := !slices.Contains(desired, node) && r.hasFollowerQuorum(removeNode(voters, node), (*peer).isResponsive)
		if isRemovable && (surplus == 0 || !r.getPeer(node).isResponsive()) {
			surplus = node
		}
	}
	return surplus
}

func (r *replica) applyNextMembership() {
	previous, next := r.membership, &r.pendingMemberships[0]
	r.membership, r.pendingMemberships = *next, r.pendingMemberships[1:]
	r.host.stats.MembershipChanges++
	for _, node := range next.listMembers() {
		if changeType := next.getChangeType(node); changeType != previous.getChangeType(node) {
			r.changeRaftMember(node, changeType)
		}
	}
	removedNodes := slices.DeleteFunc(previous.listMembers(), next.hasMember)
	for _, node := range removedNodes {
		r.changeRaftMember(node, raftpb.ConfChangeRemoveNode)
	}
	r.learnMembership(next)
	if !r.isLeading {
		return
	}
	r.sendHeartbeats() // followers apply the change without waiting for the next append
	for _, node := range removedNodes {
		remote := r.getPeer(node)
		remote.snapshot.finish()
		remote.followerState = followerState{}
		r.sendQuery(remote) // makes the node destroy its replica
	}
}

func (r *replica) changeRaftMember(node model.NodeID, changeType raftpb.ConfChangeType) {
	r.raft.ApplyConfChange(raftpb.ConfChange{Type: changeType, NodeID: uint64(node)})
	r.markTouched()
}

// isExcludedFromQuorum reports whether an acknowledgment comes from a voter whose uncommitted
// removal leaves the quorum size unchanged. Counting it could commit the removal from three
// voters with only one copy of the log among the other two.
func (r *replica) isExcludedFromQuorum(response *raftpb.Message) bool {
	if len(r.pendingMemberships) == 0 || response.Type != raftpb.MsgAppResp || response.Term != r.hardState.Term {
		return false
	}
	last := &r.pendingMemberships[len(r.pendingMemberships)-1]
	return last.Position.Index > r.hardState.Commit && len(last.Voters)%2 == 0 && !last.hasMember(model.NodeID(response.From))
}

// recordPendingMemberships updates pendingMemberships for entries, which replace the end of the log.
func (r *replica) recordPendingMemberships(entries []raftpb.Entry) {
	if len(entries) > 0 && len(r.pendingMemberships) > 0 {
		isReplaced := func(pending membership) bool { return pending.Position.Index >= entries[0].Index }
		r.pendingMemberships = slices.DeleteFunc(r.pendingMemberships, isReplaced)
	}
	for index := range entries {
		if decoded := decodeMembershipEntry(&entries[index]); decoded != nil {
			r.pendingMemberships = append(r.pendingMemberships, *decoded)
		}
	}
}

// learnCommittedMembership does not wait for a backlog to be applied: a replica must
// durably know of a membership before it acknowledges the entries proposed under it.
func (r *replica) learnCommittedMembership() {
	for index := len(r.pendingMemberships) - 1; index >= 0; index-- {
		if pending := &r.pendingMemberships[index]; pending.Position.Index <= r.hardState.Commit {
			r.learnMembership(pending)
			return
		}
	}
}

// isMembershipCommitUnknown reports whether the log holds newestMembership beyond the commit index.
func (r *replica) isMembershipCommitUnknown() bool {
	committed := r.newestMembership.Position
	return committed.Index > r.hardState.Commit && r.log.hasPosition(committed)
}
