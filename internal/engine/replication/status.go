package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Role is a replica's part in its group.
type Role string

// Roles.
const (
	RoleLeader    Role = "leader"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	RoleLearner   Role = "learner"
)

// ReplicaStatus describes one replica. Its slices are immutable, so other goroutines may read them.
type ReplicaStatus struct {
	Shard    model.ShardID  `json:"shard"`
	Role     Role           `json:"role"`
	Term     uint64         `json:"term"`
	Leader   model.NodeID   `json:"leader"`
	Voters   []model.NodeID `json:"voters"`
	Learners []model.NodeID `json:"learners,omitempty"`
	Desired  []model.NodeID `json:"desired"`

	LastIndex       uint64 `json:"last_index"`
	CommitIndex     uint64 `json:"commit_index"`
	AppliedIndex    uint64 `json:"applied_index"`
	CheckpointIndex uint64 `json:"checkpoint_index"`
	// Lag is the number of committed entries that the slowest member lacked at the last heartbeat. Leaders only.
	Lag uint64 `json:"lag"`
	// LaggingNodes are the members that are unresponsive or over a heartbeat interval behind. Leaders only.
	LaggingNodes []model.NodeID `json:"lagging_nodes,omitempty"`
	// SlowNodes are the members that get no leadership because their disks are much slower than the leader's. Leaders only.
	SlowNodes []model.NodeID `json:"slow_nodes,omitempty"`
	// IsRecovering is set from a start until the replica durably holds all that it may have acknowledged before.
	IsRecovering bool `json:"recovering"`
	// AwaitedNodes are the nodes whose reports a recovering replica lacks.
	AwaitedNodes []model.NodeID `json:"awaited_nodes,omitempty"`
}

// GetReplicaStatuses returns the status of each replica, in shard order.
func (h *Host) GetReplicaStatuses() []ReplicaStatus {
	statuses := make([]ReplicaStatus, 0, len(h.replicas))
	for _, s := range h.slots {
		if s != nil && s.replica != nil {
			statuses = append(statuses, s.replica.getStatus())
		}
	}
	return statuses
}

func (r *replica) getStatus() ReplicaStatus {
	status := ReplicaStatus{
		Shard: r.shard, Role: r.getRole(), Term: r.hardState.Term, Leader: r.leader,
		Voters: r.membership.Voters, Learners: r.membership.Learners, Desired: r.membership.Desired,
		LastIndex: r.log.getLastIndex(), CommitIndex: r.hardState.Commit,
		AppliedIndex: r.applied.Index, CheckpointIndex: r.checkpointIndex,
		IsRecovering: !r.isDurablyRecovered(),
	}
	if r.isLeading {
		status.Lag = r.previousCommit - min(r.replicatedIndex, r.previousCommit)
		status.LaggingNodes = r.excludePeers(r.membership.listMembers(), func(remote *peer) bool { return remote.isCaughtUp })
		status.SlowNodes = r.excludePeers(r.membership.Voters, func(remote *peer) bool { return !r.hasDegradedDisk(remote) })
	}
	if r.isQuerying {
		status.AwaitedNodes = r.excludePeers(r.listWitnesses(), r.hasReported)
	}
	return status
}

// excludePeers returns nodes without this node and those that satisfy isExcluded.
func (r *replica) excludePeers(nodes []model.NodeID, isExcluded func(*peer) bool) []model.NodeID {
	return slices.DeleteFunc(removeNode(nodes, r.self), func(node model.NodeID) bool { return isExcluded(r.getPeer(node)) })
}

func (r *replica) isDurablyRecovered() bool {
	return !r.isRecovering() && r.host.syncs.isComplete(r.catchUpSync)
}

func (r *replica) getRole() Role {
	switch {
	case r.isLeading:
		return RoleLeader
	case !slices.Contains(r.membership.Voters, r.self):
		return RoleLearner
	case r.role == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// CanReadRows reports whether shard has a replica here whose rows are not being replaced by a snapshot.
func (h *Host) CanReadRows(shard model.ShardID) bool {
	s := h.findSlot(shard)
	return s != nil && s.replica != nil && s.replica.incomingSnapshot == nil
}
