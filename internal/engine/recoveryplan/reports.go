package recoveryplan

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

// Request is idempotent. Its effects appear in a later NodeReport, once they are durable.
type Request struct {
	// Generation is the number that the run gives to all its shards.
	Generation uint64  `json:"generation,omitempty"`
	Seals      []Seal  `json:"seals,omitempty"`
	Orders     []Order `json:"orders,omitempty"`
}

// Seal takes a replica out of its group until it adopts the run's generation, or a later one. A node without one only records it.
type Seal struct {
	Shard model.ShardID
	// Candidates are the nodes that can get the run's Order.
	Candidates []model.NodeID
}

// Order makes the node that the same run has sealed the only voter of a new generation.
type Order struct {
	Shard      model.ShardID
	History    History
	Generation generation.Generation
	// Desired starts with the node itself.
	Desired []model.NodeID
	// Restore is the state of the other shards if they are in a restore, and the shard may have lost its record of that.
	Restore model.RestoreState
}

// History identifies one history of a shard. It is zero if the node has none.
type History struct{ Cluster, Shard uint64 }

// NodeReport is the reply to a Request.
type NodeReport struct {
	// ClusterHistory is History.Cluster of the node, or 0.
	ClusterHistory uint64
	// IsCreated means that the node knows of a shard that has committed an entry.
	IsCreated  bool
	Watermarks []model.Watermark
	Shards     []ShardReport
}

// Membership is the configuration of a group, from the entry at Position.
type Membership struct {
	Position                  generation.Position
	Voters, Learners, Desired []model.NodeID
}

// ShardReport is what one node stores about a shard. Log is empty if the node has no replica.
type ShardReport struct {
	Node       model.NodeID
	Shard      model.ShardID
	History    History
	Generation generation.Generation
	// Seal is 0 unless the replica durably stays out of its group. Candidates are those of all runs that have sealed it.
	Seal       uint64
	Candidates []model.NodeID
	Term       uint64
	// Membership is the newest that is known to be committed. Pending has the unapplied ones in the log.
	Membership Membership
	Pending    []Membership

	Log    generation.TermEnds
	Commit generation.Position
	// FirstIndex precedes the entries that the replica can send.
	FirstIndex uint64
	// Lost, unless zero, bounds the entries that the node may have acknowledged and knows that it no longer holds.
	Lost               generation.Position
	HasRows, IsDamaged bool

	// IsServing means that the replica leads, and holds a lease.
	IsServing bool
	// IsStopped means that it has found a loss of data, or a conflict.
	IsStopped    bool
	AwaitedNodes []model.NodeID
	// State includes the entries that the replica has not applied, unless it serves.
	State ShardState
}

// ShardState is the part of a shard's replicated state that concerns other shards.
type ShardState struct {
	Prepares  []Prepare
	Decisions []Decision
	Restore   model.RestoreState
}

// Prepare is a transaction whose writes await the decision of its primary.
type Prepare struct {
	Txn     model.TxnID
	Primary model.ShardID
}

// Decision is a commit that its participants may not all have applied.
type Decision struct {
	Txn          model.TxnID
	Participants []model.ShardID
}

func (r *ShardReport) hasReplica() bool { return len(r.Log) > 0 }

// hasEntries is false for the empty state at index 1, from which every shard starts.
func (r *ShardReport) hasEntries() bool { return r.Log.GetLast().Index > 1 }

func (r *ShardReport) hasData() bool { return r.hasEntries() || r.Membership.Position.Index > 1 }

func (m *Membership) listMembers() []model.NodeID { return slices.Concat(m.Voters, m.Learners) }
