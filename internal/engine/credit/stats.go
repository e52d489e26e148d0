package credit

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Stats describes the work that waits for credit, in one or more event loops.
type Stats struct {
	// QueuedTotal counts all work that has been queued.
	QueuedTotal uint64 `json:"queued_total"`
	QueuedBytes uint64 `json:"queued_bytes"`
	// QueueDelay is the age of the oldest queued work. It waits for LimitingResource of LimitingNode.
	QueueDelay       time.Duration `json:"queue_delay_ns"`
	LimitingNode     model.NodeID  `json:"limiting_node,omitempty"`
	LimitingResource string        `json:"limiting_resource,omitempty"`
}

// Add merges other into s.
func (s *Stats) Add(other Stats) {
	s.QueuedTotal += other.QueuedTotal
	s.QueuedBytes += other.QueuedBytes
	if other.QueueDelay > s.QueueDelay {
		s.QueueDelay, s.LimitingNode, s.LimitingResource = other.QueueDelay, other.LimitingNode, other.LimitingResource
	}
}

// GetStats returns the current counters and gauges.
func (q *Queue) GetStats() Stats {
	stats := Stats{QueuedTotal: q.addedCount}
	for _, f := range q.flows {
		stats.Add(Stats{
			QueuedBytes: uint64(f.queuedBytes), QueueDelay: q.context.Now() - f.work[0].addTime,
			LimitingNode: f.limit.Node, LimitingResource: f.limit.Resource.String(),
		})
	}
	return stats
}
