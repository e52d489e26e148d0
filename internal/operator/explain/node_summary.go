package explain

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	stateHealthy     = "ok"
	stateUnreachable = "unreachable"
)

// NodeSummary is the state of one node.
type NodeSummary struct {
	Node    model.NodeID `json:"node"`
	Address string       `json:"admin_address"`
	// State is "ok", or the node's most serious problem.
	State string `json:"state"`
	Zone  string `json:"zone,omitempty"`
	// NodeCounts has no meaning for an unreachable node.
	NodeCounts
}

// NodeCounts are the gauges of a NodeSummary.
type NodeCounts struct {
	Leaders          int    `json:"leaders"`
	Replicas         int    `json:"replicas"`
	Recovering       int    `json:"recovering_replicas"`
	OpenTransactions uint64 `json:"open_transactions"`
	Waiters          uint64 `json:"waiters"`
}

// IsHealthy reports whether the node has no problem.
func (n NodeSummary) IsHealthy() bool { return n.State == stateHealthy }

// FormatCounts returns the fields of NodeCounts in their order.
func (n NodeSummary) FormatCounts() []any {
	if n.State == stateUnreachable {
		return []any{unknownValue, unknownValue, unknownValue, unknownValue, unknownValue}
	}
	return []any{n.Leaders, n.Replicas, n.Recovering, n.OpenTransactions, n.Waiters}
}

func getNodeState(node *admin.NodeStatus, isRecovering, isOverloaded bool) string {
	switch {
	case node.RaftLog.IsFull || node.Rows.IsFull || node.IsEventLogFull:
		return "disk-full"
	case node.Replication.StalledLoops > 0:
		return "disk-stalled"
	case node.Replication.ConflictingReplicas > 0:
		return "history-conflict"
	case node.Replication.DataLostReplicas > 0:
		return "data-lost"
	case node.Replication.DamagedReplicas > 0:
		return "damaged"
	case node.IsDraining:
		return "draining"
	case isRecovering:
		return "recovering"
	case isOverloaded:
		return "overloaded"
	case node.Replication.SlowReplicas > 0:
		return "disk-slow"
	default:
		return stateHealthy
	}
}
