package explain

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	stateHealthy     = "ok"
	stateUnreachable = "unreachable"
)

var slowStates = [health.SignalCount]string{
	health.RoundTrip: "network-slow", health.LinkBandwidth: "network-slow", health.SyncLatency: "disk-slow", health.DiskBandwidth: "disk-slow",
	health.CPUWait: "cpu-slow", health.Flapping: "flapping", health.Lag: "lagging",
}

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
	case node.IsDiskFull():
		return "disk-full"
	case node.Replication.StalledLoops > 0, node.IsRowStoreStalled:
		return "disk-stalled"
	case node.Replication.ConflictingReplicas > 0:
		return "history-conflict"
	case node.Replication.DataLostReplicas > 0:
		return "data-lost"
	case node.Replication.UncreatedReplicas > 0:
		return "not-created"
	case node.Replication.DamagedReplicas > 0:
		return "damaged"
	case node.IsDraining:
		return "draining"
	case isRecovering:
		return "recovering"
	case node.Stats.Health.Level != health.Healthy:
		return slowStates[node.Stats.Health.Reason]
	case isOverloaded:
		return "overloaded"
	default:
		return stateHealthy
	}
}

// describeSlowness returns the text that follows the state of a slow node, or "".
func describeSlowness(status health.Status) string {
	switch status.Level {
	case health.Avoided:
		return fmt.Sprintf(" (%s); leaders and clients avoid it", status.Reason)
	case health.Slow:
		return fmt.Sprintf(" (%s); not avoided, because other nodes are", status.Reason)
	default:
		return ""
	}
}
