package balancer

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// ShardLoad describes a shard on its leader. All values are averages over about the last second.
type ShardLoad struct {
	Shard model.ShardID `json:"shard"`
	Loop  int           `json:"loop"`
	// Load is the shard's part of the load of its event loop.
	Load float64 `json:"load"`
	// RequestsPerSecond counts the messages of coordinators and other shards, and BytesPerSecond also those of its followers.
	RequestsPerSecond float64 `json:"requests_per_second"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
}

// Status is the load of a node and of the shards that it leads.
type Status struct {
	NodeLoad
	Shards []ShardLoad `json:"shards"`
	// IsIdle means that the node has so few requests that it evens out the counts of leaders with other idle nodes, whatever their loads.
	IsIdle bool `json:"idle"`
	// MoveCounts has the handovers that the balancer has started on this node, by reason.
	MoveCounts map[string]uint64 `json:"moves"`
}

// GetMoveCount returns the loop's part of the sum of Status.MoveCounts.
func (a *Agent) GetMoveCount() (sum uint64) {
	for _, count := range a.moveCounts {
		sum += count
	}
	return sum
}

// AddStatus adds the loop's part to status, which is complete once all loops of the node have done so.
func (a *Agent) AddStatus(status *Status) {
	if status.MoveCounts == nil {
		status.MoveCounts = map[string]uint64{}
	}
	for cause := range reasonLimit {
		status.MoveCounts[cause.String()] += a.moveCounts[cause]
	}
	if a.planner != nil {
		status.NodeLoad = NodeLoad{Process: a.planner.own.Process, Loops: slices.Clone(a.planner.own.Loops), Reads: a.planner.own.Reads}
		status.IsIdle = slices.Max(a.planner.own.ledWorks) < minActiveWork/4 // It stays idle with the shards of a peer.
	}
	for shard := range a.options.Replicas.ListLedShards {
		averages := a.rates[shard]
		status.Shards = append(status.Shards, ShardLoad{
			Shard: shard, Loop: a.options.Context.LoopIndex, Load: a.load * averages.work / max(a.work, 1),
			RequestsPerSecond: averages.requests, BytesPerSecond: averages.bytes,
		})
	}
}
