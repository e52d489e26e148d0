package shard

import (
	"reflect"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/storage"
)

// workingSet locates the state of one table. It is zero for a shard without one.
type workingSet struct {
	table   *table
	rows    storage.Prefetcher
	regions []prefetch.Region
	// loadRound is the Set.roundCount of the last prefetch. The regions stay in the processor's cache for a round.
	loadRound uint64
}

func makeWorkingSet(t *table) workingSet {
	return workingSet{table: t, rows: storage.GetPrefetcher(t.replica.rows), regions: t.listWorkingSet()}
}

func (s *Set) loadWorkingSet(shard model.ShardID) *workingSet {
	set := &s.workingSets[shard]
	if set.loadRound != s.roundCount {
		set.loadRound = s.roundCount
		prefetch.LoadRegions(set.regions)
	}
	return set
}

// listWorkingSet returns the objects that an uncontended lock or commit request reads.
func (t *table) listWorkingSet() []prefetch.Region {
	return []prefetch.Region{
		prefetch.MakeRegion(t.replica), prefetch.MakeRegion(t), prefetch.MakeRegion(t.env), prefetch.MakeRegion(t.snapshots),
		prefetch.MakeRegion(t.snapshots.holds), prefetch.MakeRegion(t.env.recorder), prefetch.MakeRegion(t.txns),
		prefetch.MakeRegion(t.locks), prefetch.MakeRegion(t.acquirer), prefetch.MakeRegion(t.acquirer.reclaims),
		prefetch.MakeRegion(t.acquirer.early), prefetch.MakeRegion(t.restores), prefetch.MakeRegion(t.replier),
		prefetch.MakeRegion(t.commits), prefetch.MakeRegion(t.proposer), prefetch.MakeRegion(t.participant),
		prefetch.MakeRegion(t.primary), prefetch.MakeRegion(t.releaser), prefetch.MakeRegion(t.noWait),
		prefetch.MakeDynamicRegion(reflect.ValueOf(t.replica.rows)), prefetch.MakeRegion(t.replica.state.prepared),
	}
}
