package deadlock

import "github.com/edgechase/edgechase/internal/base/seededbug"

// maxRoutedHops bounds the delay and the bytes of a routedProbe. On a longer cycle it
// skips members at regular intervals, as a jump does. The pins check every edge.
const maxRoutedHops = 16

// deliver sends a probe round the cycle, whose victim waits here.
func (s *suspectedCycle) deliver(d *Detector) {
	if s.isPlanned && len(s.members) > 0 {
		if victim := d.findWait(s.members[0].wait); victim == nil || d.isPresumedVictim(victim) {
			return // Another plan or probe has chosen the same victim.
		}
	}
	if seededbug.IsActive(seededbug.NoProbe) {
		d.declareCycle(s.members, s.bulkFlag)
	} else if r, isNew := d.addResolution(s.members); isNew {
		r.isPlanned, r.isFencedEarly = s.isPlanned, s.isFencedEarly
		d.startResolution(r, s.bulkFlag)
	}
}

// sendRoutedProbe sends p to the next member that it checks.
func (d *Detector) sendRoutedProbe(p routedProbe) {
	count := uint32(len(p.members))
	p.index = min(p.index+(count+maxRoutedHops-1)/maxRoutedHops, count)
	d.send(p.members[p.index%count].shard, &p)
}

func (p *routedProbe) deliver(d *Detector) {
	count, index := len(p.members), int(p.index)
	if count < 2 || index > count {
		return
	}
	victim, holder := p.members[0], p.members[(index+1)%count].wait.Txn
	switch wait := d.findWait(p.members[index%count].wait); {
	case wait == nil || !d.hasConflict(wait, holder):
		d.send(victim.shard, &rejection{wait: victim.wait})
	case index == count:
		d.declareCycle(p.members, p.bulkFlag)
	default:
		d.sendRoutedProbe(*p)
	}
}

func (d *Detector) hasConflict(wait *waitState, holder TxnID) bool {
	_, exists := d.host.DescribeEdge(wait.ID, holder)
	return exists
}
