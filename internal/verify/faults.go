package verify

import (
	"cmp"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	replicationFactor = 3
	// recoveryMargin is how long after a fault a replica may still catch up, and clients may still see its effects.
	recoveryMargin = 5 * second

	// clockFaultPrefix starts the kinds of faults that must have no effect.
	clockFaultPrefix = "clock"
)

// fault is a scheduled or inferred fault that can make nodes unreachable.
type fault struct {
	interval
	nodes []model.NodeID // empty means all
	// concurrent are the faults, this one included, whose nodes may not have recovered when it starts.
	concurrent   []*fault
	quorumOutage interval
	// breaksQuorum has the result of mayBreakQuorum for each shard in the logs.
	breaksQuorum map[model.ShardID]bool
}

func (f *fault) affectsNode(node model.NodeID) bool {
	return len(f.nodes) == 0 || node == 0 || slices.Contains(f.nodes, node)
}

func getFaultInterval(f history.Fault) interval {
	if f.EndTime == 0 {
		return interval{f.StartTime * microsecond, maxTime}
	}
	return interval{f.StartTime * microsecond, f.EndTime * microsecond}
}

// faultModel says when a coordinator or a shard may have been unreachable.
type faultModel struct {
	survey         *logSurvey
	clockTolerance int64
	replicaCount   int
	faults         []*fault
}

// scope is what a cycle or a transaction depends on. Node 0 stands for an unknown node.
type scope struct {
	nodes  []model.NodeID
	shards []model.ShardID
}

func (s *scope) addCoordinator(txn model.TxnID) {
	s.nodes = appendUnique(s.nodes, getCoordinatorNode(txn))
}

func (s *scope) addShard(shard model.ShardID) { s.shards = appendUnique(s.shards, shard) }

func (v *verifier) buildFaultModel() {
	m := &faultModel{survey: v.survey, clockTolerance: v.clockTolerance}
	for _, p := range v.survey.processes {
		if p.successor == nil {
			m.replicaCount = min(m.replicaCount+1, replicationFactor)
		}
	}
	m.addFaults(v.scheduledFaults)
	v.report.ScheduledFaults = len(v.scheduledFaults)
	v.report.InferredFaults = m.inferFaults(v.hasFaultSchedule)
	m.addFaults(v.report.InferredFaults)
	for _, f := range m.faults {
		for _, other := range m.faults {
			if other.start <= f.start && f.start <= other.end+recoveryMargin {
				f.concurrent = append(f.concurrent, other)
			}
		}
		f.quorumOutage, f.breaksQuorum = f.computeQuorumOutage(), make(map[model.ShardID]bool)
		for shard, timeline := range v.survey.shards {
			f.breaksQuorum[shard] = m.mayBreakQuorum(f, timeline.findReplicas(f.quorumOutage.widen(m.clockTolerance)))
		}
	}
	v.faults = m
}

func (m *faultModel) addFaults(faults []history.Fault) {
	for _, f := range faults {
		if !strings.HasPrefix(f.Kind, clockFaultPrefix) {
			m.faults = append(m.faults, &fault{interval: getFaultInterval(f), nodes: f.Nodes, quorumOutage: getFaultInterval(f)})
		}
	}
}

// findOutages returns the intervals that overlap period in which a part of members may have been unreachable.
func (m *faultModel) findOutages(members scope, period interval) (outages []interval) {
	addOutage := func(outage interval) {
		if outage.overlaps(period) {
			outages = append(outages, outage)
		}
	}
	for _, f := range m.faults {
		if !f.quorumOutage.widen(m.clockTolerance).overlaps(period) {
			continue
		}
		if slices.ContainsFunc(members.nodes, f.affectsNode) {
			addOutage(f.widen(m.clockTolerance))
		}
		for _, shard := range members.shards {
			m.findShardOutages(f, shard, addOutage)
		}
	}
	return outages
}

func (m *faultModel) isAffected(members scope, period interval) bool {
	return len(m.findOutages(members, period)) > 0
}

// findShardOutages reports the parts of f in which it affects the shard's leader or
// its quorum, or the shard has no leader. A failover to an unaffected node ends the outage.
func (m *faultModel) findShardOutages(f *fault, shard model.ShardID, addOutage func(interval)) {
	if f.breaksQuorum[shard] {
		addOutage(f.quorumOutage.widen(m.clockTolerance))
	}
	active := f.widen(m.clockTolerance)
	nextOpenTime := int64(maxTime)
	for _, t := range slices.Backward(m.survey.getTimeline(shard).tenures) {
		affected := interval{t.closeTime + t.opened.stream.process.uncertainty, nextOpenTime}
		if f.affectsNode(t.opened.stream.Node) {
			affected.start = t.opened.getLatestTime()
		}
		addOutage(active.intersect(affected))
		nextOpenTime = t.opened.time
	}
	addOutage(active.intersect(interval{0, nextOpenTime}))
}

// computeQuorumOutage returns how long f stops a shard whose quorum it breaks: a
// restarted replica needs all the others, so until the last concurrent fault ends.
func (f *fault) computeQuorumOutage() interval {
	outage := f.interval
	for _, other := range f.concurrent {
		outage.end = max(outage.end, other.end)
	}
	return outage
}

// mayBreakQuorum assumes that any faulty node may host a replica that is not in knownReplicas.
func (m *faultModel) mayBreakQuorum(f *fault, knownReplicas []model.NodeID) bool {
	if len(knownReplicas) >= m.replicaCount && !slices.ContainsFunc(knownReplicas, f.affectsNode) {
		return false
	}
	var known, others []model.NodeID
	for _, other := range f.concurrent {
		for _, node := range other.nodes {
			if slices.Contains(knownReplicas, node) {
				known = appendUnique(known, node)
			} else if len(knownReplicas)+len(others) < m.replicaCount {
				others = appendUnique(others, node)
			}
		}
	}
	return 2*(len(known)+len(others)) >= m.replicaCount
}

// getLongestReachableTime returns the longest part of period in which all of members were reachable.
func (m *faultModel) getLongestReachableTime(members scope, period interval) (longest int64) {
	outages := m.findOutages(members, period)
	slices.SortFunc(outages, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	healTime := period.start
	for _, outage := range outages {
		longest, healTime = max(longest, outage.start-healTime), max(healTime, outage.end)
	}
	return max(longest, period.end-healTime)
}
