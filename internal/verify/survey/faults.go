package survey

import (
	"cmp"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

const (
	// replicationFactor applies unless a shard's records show more voters.
	replicationFactor = 3
	// RecoveryMargin is how long after a fault a replica may still catch up, and clients may still see its effects.
	// It never excuses a late cycle.
	RecoveryMargin = 5 * steady.Second

	// clockFaultPrefix starts the kinds of faults that must have no effect.
	clockFaultPrefix = "clock"
)

// fault is a scheduled or inferred fault that can make nodes unreachable.
type fault struct {
	steady.Interval
	kind  string
	nodes []model.NodeID // empty means all
	// cycleQuorum counts only the faults that overlap this one. outcomeQuorum adds those that ended within RecoveryMargin before it.
	cycleQuorum, outcomeQuorum quorumLoss
}

// quorumLoss says which shards a fault may stop together with others.
type quorumLoss struct {
	// concurrent are the faults, this one included, whose nodes count as unavailable when it starts.
	concurrent []*fault
	// period lasts until the last of concurrent ends, because a restarted replica needs all the others.
	period steady.Interval
	// shards has the result of mayBreakQuorum for each shard in the logs.
	shards map[model.ShardID]bool
}

func (f *fault) affectsNode(node model.NodeID) bool {
	return len(f.nodes) == 0 || node == 0 || slices.Contains(f.nodes, node)
}

// faultModel says when a coordinator or a shard may have been unreachable.
type faultModel struct {
	survey         *Survey
	clockTolerance int64
	replicaCount   int
	faults         []*fault
	recoveries     map[model.ShardID]map[replicaRun]steady.Interval
	// Inferred are the faults that the logs prove and the schedule omits.
	Inferred []history.Fault
}

// Scope is what a cycle or a transaction depends on. Node 0 stands for an unknown node.
type Scope struct {
	Nodes  []model.NodeID
	Shards []model.ShardID
	txns   []model.TxnID
	// IsCycle is set in the checks of a cycle's lifetime.
	IsCycle bool
}

// AddCoordinator adds the node on which txn began, and those on which it was resumed.
func (s *Scope) AddCoordinator(txn model.TxnID) {
	s.Nodes = appendUnique(s.Nodes, source.GetCoordinatorNode(txn))
	s.txns = append(s.txns, txn)
}

// AddShard adds shard.
func (s *Scope) AddShard(shard model.ShardID) { s.Shards = appendUnique(s.Shards, shard) }

// newFaultModel returns a model of the scheduled faults, which can answer only for nodes until addLogEvidence.
func newFaultModel(s *Survey) *faultModel {
	m := &faultModel{survey: s, clockTolerance: s.Input.ClockTolerance}
	for _, p := range s.Input.Processes {
		if p.Successor == nil {
			m.replicaCount = min(m.replicaCount+1, replicationFactor)
		}
	}
	m.addFaults(s.Input.ScheduledFaults)
	return m
}

// addLogEvidence adds the inferred faults, and finds the quorums that each fault may break.
func (m *faultModel) addLogEvidence() {
	m.Inferred = m.inferFaults()
	m.loadRecoveries()
	m.addFaults(m.Inferred)
	for _, f := range m.faults {
		f.cycleQuorum, f.outcomeQuorum = m.findQuorumLoss(f, m.clockTolerance), m.findQuorumLoss(f, RecoveryMargin)
	}
}

// findQuorumLoss counts the nodes of each fault as unavailable until recoveryTime after its end.
func (m *faultModel) findQuorumLoss(f *fault, recoveryTime int64) quorumLoss {
	loss := quorumLoss{period: f.Interval, shards: make(map[model.ShardID]bool)}
	for _, other := range m.faults {
		if other.Start <= f.Start && f.Start <= other.End+recoveryTime {
			loss.concurrent, loss.period.End = append(loss.concurrent, other), max(loss.period.End, other.End)
		}
	}
	for shard, timeline := range m.survey.shards {
		loss.shards[shard] = m.mayBreakQuorum(f, loss.concurrent, timeline.findReplicas(loss.period.Widen(m.clockTolerance)))
	}
	return loss
}

func (m *faultModel) addFaults(faults []history.Fault) {
	for _, f := range faults {
		if !strings.HasPrefix(f.Kind, clockFaultPrefix) && f.Kind != history.SlowNodeKind {
			period := f.GetInterval()
			m.faults = append(m.faults, &fault{Interval: period, kind: f.Kind, nodes: f.Nodes, outcomeQuorum: quorumLoss{period: period}})
		}
	}
}

// outage is an interval in which a fault may have made a coordinator, a leader or a quorum unreachable.
type outage struct {
	steady.Interval
	fault *fault
	role  string
}

// findOutages returns the outages of members that overlap period.
func (m *faultModel) findOutages(members Scope, period steady.Interval) (outages []outage) {
	addOutage := func(found outage) {
		if found.Overlaps(period) {
			outages = append(outages, found)
		}
	}
	coordinators := slices.Clip(members.Nodes)
	for _, txn := range members.txns {
		coordinators = append(coordinators, m.survey.laterCoordinators[txn]...)
	}
	for _, f := range m.faults {
		quorum := &f.outcomeQuorum
		if members.IsCycle {
			quorum = &f.cycleQuorum
		}
		if !quorum.period.Widen(m.clockTolerance).Overlaps(period) {
			continue
		}
		if slices.ContainsFunc(coordinators, f.affectsNode) {
			addOutage(outage{f.Widen(m.clockTolerance), f, "coordinator"})
		}
		for _, shard := range members.Shards {
			if quorum.shards[shard] {
				addOutage(outage{quorum.period.Widen(m.clockTolerance), f, "quorum"})
			}
			m.findShardOutages(f, shard, addOutage)
			m.findRecoveryOutages(f, shard, addOutage)
		}
	}
	return outages
}

func (m *faultModel) IsAffected(members Scope, period steady.Interval) bool {
	return len(m.findOutages(members, period)) > 0
}

// IsRecovering reports whether a fault of any node ended within RecoveryMargin before time.
func (m *faultModel) IsRecovering(time int64) bool {
	return slices.ContainsFunc(m.faults, func(f *fault) bool { return f.End <= time && time <= f.End+RecoveryMargin })
}

// findShardOutages reports the parts of f in which it affects the shard's leader, or
// the shard has no leader. A failover to an unaffected node ends the outage.
func (m *faultModel) findShardOutages(f *fault, shard model.ShardID, addOutage func(outage)) {
	active := f.Widen(m.clockTolerance)
	nextOpenTime := int64(steady.MaxTime)
	for _, t := range slices.Backward(m.survey.getTimeline(shard).tenures) {
		affected := steady.Interval{Start: t.closeTime + t.opened.Stream.Process.Uncertainty, End: nextOpenTime}
		if f.affectsNode(t.opened.Stream.Node) {
			affected.Start = t.opened.GetLatestTime()
		}
		addOutage(outage{active.Intersect(affected), f, "leader"})
		nextOpenTime = t.opened.Time
	}
	addOutage(outage{active.Intersect(steady.Interval{Start: 0, End: nextOpenTime}), f, "leader"})
}

// mayBreakQuorum assumes that any faulty node may host a replica that is not in replicas.
func (m *faultModel) mayBreakQuorum(f *fault, concurrent []*fault, replicas replicaSet) bool {
	knownReplicas := replicas.nodes
	if len(knownReplicas) >= m.replicaCount && !slices.ContainsFunc(knownReplicas, f.affectsNode) {
		return false
	}
	var known, others []model.NodeID
	for _, other := range concurrent {
		for _, node := range other.nodes {
			if slices.Contains(knownReplicas, node) {
				known = appendUnique(known, node)
			} else if len(knownReplicas)+len(others) < m.replicaCount {
				others = appendUnique(others, node)
			}
		}
	}
	if replicas.isLargeGroup() {
		return replicas.lacksQuorum(known)
	}
	return 2*(len(known)+len(others)) >= m.replicaCount
}

// GetLongestReachableTime returns the longest part of period in which all of members were reachable.
func (m *faultModel) GetLongestReachableTime(members Scope, period steady.Interval) (longest int64) {
	outages := m.findOutages(members, period)
	slices.SortFunc(outages, func(a, b outage) int { return cmp.Compare(a.Start, b.Start) })
	healTime := period.Start
	for _, outage := range outages {
		longest, healTime = max(longest, outage.Start-healTime), max(healTime, outage.End)
	}
	return max(longest, period.End-healTime)
}

// DescribeLongestOutage names the fault kind and the role of the outage that covers most of period. members must be affected.
func (m *faultModel) DescribeLongestOutage(members Scope, period steady.Interval) string {
	longest := slices.MaxFunc(m.findOutages(members, period), func(a, b outage) int {
		return cmp.Compare(a.Intersect(period).GetDuration(), b.Intersect(period).GetDuration())
	})
	return longest.fault.kind + " of " + longest.role
}
