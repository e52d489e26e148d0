package shard

import "github.com/edgechase/edgechase/internal/base/prefetch"

// listWorkingSet returns the objects that an uncontended lock or commit request reads.
func (t *table) listWorkingSet() []prefetch.Region {
	return []prefetch.Region{
		prefetch.MakeRegion(t.replica), prefetch.MakeRegion(t), prefetch.MakeRegion(t.env), prefetch.MakeRegion(t.snapshots),
		prefetch.MakeRegion(t.snapshots.holds), prefetch.MakeRegion(t.env.recorder), prefetch.MakeRegion(t.txns),
		prefetch.MakeRegion(t.locks), prefetch.MakeRegion(t.acquirer), prefetch.MakeRegion(t.acquirer.reclaims),
		prefetch.MakeRegion(t.acquirer.early), prefetch.MakeRegion(t.restores), prefetch.MakeRegion(t.replier),
		prefetch.MakeRegion(t.commits), prefetch.MakeRegion(t.proposer), prefetch.MakeRegion(t.participant),
		prefetch.MakeRegion(t.primary), prefetch.MakeRegion(t.releaser), prefetch.MakeRegion(t.noWait),
	}
}
