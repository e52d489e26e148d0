package survey

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// replicaRun names one recovery of a shard's replica on node. The other fields are those of the run that has recorded it.
type replicaRun struct {
	node        model.NodeID
	incarnation int64
	startOffset time.Duration
}

// loadRecoveries keeps the shortest period of each recovery, because an earlier copy of a record lacks its end.
func (m *faultModel) loadRecoveries() {
	m.recoveries = map[model.ShardID]map[replicaRun]steady.Interval{}
	for _, p := range m.survey.Input.Processes {
		lifetime := steady.Interval{Start: p.Incarnation + p.Shift, End: steady.MaxTime}
		if p.Successor != nil {
			lifetime.End = p.Successor.Incarnation + p.Successor.Shift
		}
		for _, recovery := range m.survey.Input.Recoveries {
			if recovery.Node != p.Node || recovery.Incarnation != p.Incarnation {
				continue
			}
			run := replicaRun{cmp.Or(recovery.Follower, p.Node), p.Incarnation, recovery.StartOffset}
			for shard, duration := range recovery.Durations {
				if m.recoveries[shard] == nil {
					m.recoveries[shard] = map[replicaRun]steady.Interval{}
				}
				period, isKnown := m.recoveries[shard][run]
				if !isKnown {
					period = steady.Interval{Start: lifetime.Start + int64(recovery.StartOffset), End: lifetime.End}
				}
				if duration > 0 {
					period.End = min(period.End, lifetime.Start+int64(duration))
				}
				if recovery.Follower != 0 { // The follower can outlive the run that has recorded it.
					period.End = min(period.End, max(p.LastTime, p.CloseTime))
				}
				m.recoveries[shard][run] = period
			}
		}
	}
}

// listUnavailableNodes returns those of nodes that have a fault, or a recovering replica of shard, at some time in period.
func (m *faultModel) listUnavailableNodes(shard model.ShardID, period steady.Interval, nodes []model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool {
		for run, recovery := range m.recoveries[shard] {
			if run.node == node && recovery.Overlaps(period) {
				return false
			}
		}
		return !slices.ContainsFunc(m.faults, func(f *fault) bool { return f.affectsNode(node) && f.Widen(m.clockTolerance).Overlaps(period) })
	})
}

// findRecoveryOutages reports the parts of f in which it affects one voter of shard, while another is recovering.
// A recovery alone excuses nothing, and five voters need a third that is unavailable.
func (m *faultModel) findRecoveryOutages(f *fault, shard model.ShardID, addOutage func(outage)) {
	for run, recovery := range m.recoveries[shard] {
		period := f.Widen(m.clockTolerance).Intersect(recovery)
		if period.IsEmpty() {
			continue
		}
		replicas := m.survey.getTimeline(shard).findReplicas(period)
		if replicas.isLargeGroup() && !replicas.lacksQuorum(m.listUnavailableNodes(shard, period, replicas.nodes)) {
			continue
		}
		voters := replicas.nodes
		if slices.Contains(voters, run.node) && slices.ContainsFunc(voters, func(node model.NodeID) bool { return node != run.node && f.affectsNode(node) }) {
			addOutage(outage{period, f, "quorum"})
		}
	}
}
