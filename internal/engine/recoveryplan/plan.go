package recoveryplan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Survey has the reply of each node of Cluster that is not lost.
type Survey struct {
	Cluster *config.Cluster
	Reports map[model.NodeID]*NodeReport
	// UnixMilliseconds is the current time. It lets a later recovery supersede one that no survivor knows of.
	UnixMilliseconds int64
}

// Plan has one element for each shard that needs a recovery, in shard order.
type Plan struct {
	Generation uint64
	Shards     []ShardPlan
	// Txns are the open commits between a shard that can lose entries and any other.
	Txns []TxnPlan

	survey Survey
}

// CanLoseCommits reports whether the plan needs the operator's consent.
func (p *Plan) CanLoseCommits() bool {
	return slices.ContainsFunc(p.Shards, func(shard ShardPlan) bool { return shard.Loss != LossNone })
}

// ErrNotCreated is the result of Build if no node knows of any data.
var ErrNotCreated = errors.New(`no node knows of a created shard; restart the nodes with their data directories or, only if the cluster is new, run "edgechase cluster create"`)

// Build returns the plan for survey. It fails if the operator must first choose between two histories.
func Build(survey Survey) (*Plan, error) {
	clusterHistory, err := survey.findClusterHistory()
	if err != nil {
		return nil, err
	}
	shards := survey.groupByShard()
	plan := &Plan{Generation: selectGeneration(shards, survey.UnixMilliseconds), survey: survey}
	for index := range shards {
		if shard := &shards[index]; shard.needsRecovery() {
			planned, err := shard.buildPlan(plan.Generation, cmp.Or(clusterHistory, plan.Generation))
			if err != nil {
				return nil, err
			}
			plan.Shards = append(plan.Shards, planned)
		}
	}
	plan.addOtherShards(shards)
	return plan, nil
}

func (s *Survey) findClusterHistory() (history uint64, _ error) {
	nodesByHistory, isCreated := map[uint64][]model.NodeID{}, false
	for _, node := range slices.Sorted(maps.Keys(s.Reports)) {
		report := s.Reports[node]
		isCreated = isCreated || report.IsCreated
		own := report.ClusterHistory
		for index := range report.Shards { // A node that stores only memberships is not bound yet.
			if shard := &report.Shards[index]; shard.hasData() {
				own = cmp.Or(own, shard.History.Cluster)
			}
		}
		if own != 0 {
			nodesByHistory[own], history = append(nodesByHistory[own], node), own
		}
	}
	switch {
	case len(nodesByHistory) > 1:
		return 0, newConflictError("the cluster", slices.Collect(maps.Values(nodesByHistory)))
	case !isCreated && history == 0:
		return 0, ErrNotCreated
	}
	return history, nil
}

func newConflictError(subject string, groups [][]model.NodeID) error {
	slices.SortFunc(groups, slices.Compare)
	return fmt.Errorf("the nodes %v hold different histories of %s; stop those whose history you give up, and list them as lost", groups, subject)
}

func (s *Survey) groupByShard() []shardSurvey {
	shards := make([]shardSurvey, s.Cluster.ShardCount)
	for index := range shards {
		shards[index] = shardSurvey{survey: s, shard: model.ShardID(index)}
	}
	for _, node := range slices.Sorted(maps.Keys(s.Reports)) {
		report := s.Reports[node]
		for index := range report.Shards {
			if stored := &report.Shards[index]; int(stored.Shard) < len(shards) {
				shards[stored.Shard].reports = append(shards[stored.Shard].reports, stored)
			}
		}
		for _, mark := range report.Watermarks {
			if int(mark.Shard) < len(shards) {
				shards[mark.Shard].watermarks = append(shards[mark.Shard].watermarks, mark)
			}
		}
	}
	return shards
}

func (s *Survey) isLost(node model.NodeID) bool { return s.Reports[node] == nil }

// selectGeneration returns the time in milliseconds, unless an earlier run had a later clock. Concurrent runs then still differ.
func selectGeneration(shards []shardSurvey, unixMilliseconds int64) uint64 {
	const millisecondsPerSecond = 1000
	known, clock := uint64(minGeneration), uint64(max(unixMilliseconds, 0))
	for index := range shards {
		for _, report := range shards[index].reports {
			known = max(known, report.Generation.Number, report.Seal)
		}
	}
	if clock > known {
		return clock
	}
	return known + 1 + clock%millisecondsPerSecond
}

// GetSettleTime returns for how long successive plans should have the same shards. A shard with a quorum elects a leader within it.
func GetSettleTime(timers *config.Timers) time.Duration { return 3*timers.Election + timers.Lease }

// ListShards returns the shards of the plan.
func (p *Plan) ListShards() (shards []model.ShardID) {
	for index := range p.Shards {
		shards = append(shards, p.Shards[index].Shard)
	}
	return shards
}

// ListSurvivors returns the nodes that have reported.
func (p *Plan) ListSurvivors() []model.NodeID { return slices.Sorted(maps.Keys(p.survey.Reports)) }

// ListLostNodes returns the other nodes.
func (p *Plan) ListLostNodes() []model.NodeID {
	return slices.DeleteFunc(p.survey.Cluster.ListNodeIDs(), func(node model.NodeID) bool { return !p.survey.isLost(node) })
}

// ListWaitingShards returns the shards of an applied plan that do not serve according to reports.
func (p *Plan) ListWaitingShards(reports map[model.NodeID]*NodeReport) []model.ShardID {
	shards := (&Survey{Cluster: p.survey.Cluster, Reports: reports}).groupByShard()
	return slices.DeleteFunc(p.ListShards(), func(shard model.ShardID) bool {
		leader := shards[shard].findServingReplica()
		return leader != nil && leader.Generation.Number >= p.Generation
	})
}
