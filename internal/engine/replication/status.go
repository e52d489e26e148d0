package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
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
	// SnapshotNodes are the members that can acknowledge no entry until they have received a snapshot. Leaders only.
	SnapshotNodes []model.NodeID `json:"snapshot_nodes,omitempty"`
	// SlowNodes are the members that get no leadership because their nodes are slow. Leaders only.
	SlowNodes []model.NodeID `json:"slow_nodes,omitempty"`
	// IsRecovering is set from a start until the replica durably holds all that it may have acknowledged before.
	IsRecovering bool `json:"recovering"`
	// IsVoter follows the newest known membership, which a recovering replica may not have applied.
	IsVoter bool `json:"voter"`
	// AwaitedNodes are the nodes whose reports a recovering replica lacks.
	AwaitedNodes []model.NodeID `json:"awaited_nodes,omitempty"`
	// IsSealed means that the replica stays out of its group until a recovery has begun a later generation.
	IsSealed bool `json:"sealed,omitempty"`
	// Generation is 0 unless the shard has been recovered.
	Generation uint64 `json:"generation,omitempty"`
	// IsDamaged is set from the discovery of damage to the replica's rows or log until a peer has replaced the data.
	IsDamaged bool `json:"damaged"`
	// IsDataLost means that the replica keeps its shard stopped, for the reason in ErrDataLost or ErrHistoryConflict.
	IsDataLost bool `json:"data_lost"`
	// ConflictingNodes hold another history, which keeps this replica stopped.
	ConflictingNodes []model.NodeID `json:"conflicting_nodes,omitempty"`
	// IsCritical means that stopping this replica stops its shard.
	IsCritical bool `json:"critical"`
	// AbsentVoters are those that the leader finds silent, lagging for maxLagDuration, or damaged.
	AbsentVoters []model.NodeID `json:"absent_voters,omitempty"`
	// IsAbsent means that this replica is one of them.
	IsAbsent bool `json:"absent"`
	// IsDiskBlocked means that the node's disk is stalled. The admin server also sets it for a full disk.
	IsDiskBlocked bool `json:"disk_blocked"`
}

// IsUsable reports whether the shard can rely on this replica when another stops. It is the definition for all
// of the operator's checks. One that also has the leader's status must exclude its AbsentVoters, which may not hear the leader.
func (s *ReplicaStatus) IsUsable() bool {
	return !s.IsRecovering && !s.IsDamaged && !s.IsDataLost && !s.IsAbsent && !s.IsDiskBlocked
}

// GetReplicaStatuses returns the status of each replica, in shard order.
func (h *Host) GetReplicaStatuses() []ReplicaStatus {
	statuses := make([]ReplicaStatus, 0, len(h.replicas.open))
	for _, s := range h.slots {
		if s != nil && s.replica != nil {
			statuses = append(statuses, buildStatus(s.replica))
		}
	}
	return statuses
}

func buildStatus(r *replica) ReplicaStatus {
	members := &r.log.membership
	status := ReplicaStatus{
		Shard: r.log.state.shard, Role: getRole(r), Term: r.log.getTerm(), Leader: r.election.leader,
		Voters: members.Voters, Learners: members.Learners, Desired: members.Desired,
		LastIndex: r.log.memory.getLastIndex(), CommitIndex: r.log.getCommitIndex(),
		AppliedIndex: r.log.applied.Index, CheckpointIndex: r.checkpointer.durable.Index,
		IsRecovering: isRecovering(r), IsDamaged: isDamaged(r), IsDataLost: isDataLost(r), ConflictingNodes: listConflictingNodes(r),
		IsVoter: slices.Contains(r.log.state.newestMembership.Voters, r.env.self), IsCritical: isCritical(r), AbsentVoters: r.peers.absentVoters,
		IsAbsent: slices.Contains(r.peers.absentVoters, r.env.self) && r.election.leader != 0, IsDiskBlocked: r.env.syncs.isStalled(),
		IsSealed: r.log.state.seal != 0, Generation: r.log.state.generation.Number,
	}
	if leader := r.driver.leadership; leader != nil {
		followers := &leader.followers
		status.Lag = followers.previousCommitIndex - min(followers.leastMatchIndex, followers.previousCommitIndex)
		status.LaggingNodes = followers.selectNodes(members.listMembers(), func(f *follower) bool { return !f.isCaughtUp })
		status.SnapshotNodes = followers.selectNodes(members.listMembers(), func(f *follower) bool { return f.isBehindLog })
		status.SlowNodes = followers.selectNodes(members.Voters, (*follower).isSlow)
	}
	status.AwaitedNodes = r.listAwaitedNodes()
	return status
}

func isRecovering(r *replica) bool { return !r.recovery.isDurablyComplete() || !r.applier.hasRows }

func isDamaged(r *replica) bool {
	return r.applier.getDamage() != storage.DamageNone || r.log.state.isLogDamaged()
}

func isDataLost(r *replica) bool {
	return r.recovery.isDataLost() || listConflictingNodes(r) != nil ||
		r.driver.leadership != nil && r.driver.leadership.isEveryCopyLost()
}

func getRole(r *replica) Role {
	switch {
	case r.driver.leadership != nil:
		return RoleLeader
	case !slices.Contains(r.log.membership.Voters, r.env.self):
		return RoleLearner
	case r.election.role == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// CanReadRows reports whether shard has a replica here that has rows, and is not replacing them by a snapshot.
func (h *Host) CanReadRows(shard model.ShardID) bool {
	r := h.findReplica(shard)
	return r != nil && r.applier.hasRows && !r.receiver.IsActive() && !r.recovery.isRefused
}

// CountMovableLeaders returns the number of shards that the Host leads and another voter would accept.
func (h *Host) CountMovableLeaders() (shardCount int) {
	isEligible := func(f *follower) bool { return f.eligibleTicks > 0 }
	for _, r := range h.replicas.open {
		if leader := r.driver.leadership; leader != nil && leader.followers.selectNodes(r.log.membership.Voters, isEligible) != nil {
			shardCount++
		}
	}
	return shardCount
}
