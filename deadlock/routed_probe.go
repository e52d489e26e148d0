package deadlock

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// maxRoutedHops bounds the delay and the bytes of a routedProbe. On a longer cycle it
// skips members at regular intervals, as a jump does. The pins check every edge.
const maxRoutedHops = 16

// handleSuspectedCycle sends a probe round the cycle, whose victim waits here.
func (c *declarer) handleSuspectedCycle(s *suspectedCycle) {
	if s.isPlanned && len(s.members) > 0 {
		if victim := c.graph.findWait(s.members[0].wait); victim == nil || c.graph.isPresumedVictim(victim) {
			return // Another plan or probe has chosen the same victim.
		}
	}
	if seededbug.IsActive(seededbug.NoProbe) {
		c.declareCycle(s.members, s.bulkFlag)
	} else if r, isNew := c.addResolution(s.members); isNew {
		r.isPlanned, r.isFencedEarly = s.isPlanned, s.isFencedEarly
		c.resolver.startResolution(r, s.bulkFlag)
	}
}

// sendRoutedProbe sends p to the next member that it checks.
func (s *resolver) sendRoutedProbe(p routedProbe) {
	count := uint32(len(p.members))
	p.index = min(p.index+(count+maxRoutedHops-1)/maxRoutedHops, count)
	s.env.send(p.members[p.index%count].shard, &p)
}

func (c *declarer) handleRoutedProbe(p *routedProbe) {
	count, index := len(p.members), int(p.index)
	if count < 2 || index > count {
		return
	}
	victim, holder := p.members[0], p.members[(index+1)%count].wait.Txn
	switch wait := c.graph.findWait(p.members[index%count].wait); {
	case wait == nil || !c.graph.hasConflict(wait, holder):
		c.env.send(victim.shard, &rejection{wait: victim.wait})
	case index == count:
		c.declareCycle(p.members, p.bulkFlag)
	default:
		c.resolver.sendRoutedProbe(*p)
	}
}

func (c *declarer) handleRejection(r *rejection) {
	if wait := c.graph.findWait(r.wait); wait != nil {
		if index := slices.IndexFunc(wait.resolutions, func(suspected *resolution) bool { return !suspected.isDeclared }); index >= 0 {
			c.resolver.finishResolution(wait.resolutions[index], false)
		}
	}
	c.retrier.retryDetection(r.wait, false)
}
