package survey

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// replicaRun names one shard's replica in one run of a node.
type replicaRun struct {
	node        model.NodeID
	incarnation int64
}

// loadRecoveries keeps the shortest period of each replica, because an earlier copy of a record lacks its end.
func (m *faultModel) loadRecoveries() {
	m.recoveries = map[model.ShardID]map[replicaRun]steady.Interval{}
	for _, p := range m.survey.Input.Processes {
		run, lifetime := replicaRun{p.Node, p.Incarnation}, steady.Interval{Start: p.Incarnation + p.Shift, End: steady.MaxTime}
		if p.Successor != nil {
			lifetime.End = p.Successor.Incarnation + p.Successor.Shift
		}
		for _, recovery := range m.survey.Input.Recoveries {
			if run != (replicaRun{recovery.Node, recovery.Incarnation}) {
				continue
			}
			for shard, duration := range recovery.Durations {
				if m.recoveries[shard] == nil {
					m.recoveries[shard] = map[replicaRun]steady.Interval{}
				}
				period, isKnown := m.recoveries[shard][run]
				if !isKnown {
					period = lifetime
				}
				if duration > 0 {
					period.End = min(period.End, period.Start+int64(duration))
				}
				m.recoveries[shard][run] = period
			}
		}
	}
}

// findRecoveryOutages reports the parts of f in which it affects one voter of shard, while another is recovering.
// A recovery alone excuses nothing.
func (m *faultModel) findRecoveryOutages(f *fault, shard model.ShardID, addOutage func(outage)) {
	for run, recovery := range m.recoveries[shard] {
		period := f.Widen(m.clockTolerance).Intersect(recovery)
		if period.IsEmpty() {
			continue
		}
		voters := m.survey.getTimeline(shard).findReplicas(period)
		if slices.Contains(voters, run.node) && slices.ContainsFunc(voters, func(node model.NodeID) bool { return node != run.node && f.affectsNode(node) }) {
			addOutage(outage{period, f, "quorum"})
		}
	}
}
