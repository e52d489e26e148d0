package deadlock

import "slices"

// maxRoutedHops bounds the delay and the bytes of a routedProbe. On a longer cycle it
// skips members at regular intervals, as a jump does. The pins check every edge.
const maxRoutedHops = 16

func (p *routedProbe) deliver(d *Detector) {
	count, index := len(p.members), int(p.index)
	if count < 2 || index > count {
		return
	}
	victim, holder := p.members[0], p.members[(index+1)%count].wait.Txn
	wait := d.findWait(p.members[index%count].wait)
	if wait != nil && index == 0 && d.isPresumedVictim(wait) {
		return // Another plan or probe has chosen the same victim.
	}
	if wait == nil || !d.isHolder(holder, wait) {
		d.send(victim.shard, &rejection{wait: victim.wait})
		return
	}
	if index == count {
		d.handleRoutedReturn(p, wait)
		return
	}
	if index == 0 {
		d.presumeVictim(wait)
	}
	nextIndex := min(index+(count+maxRoutedHops-1)/maxRoutedHops, count)
	d.send(p.members[nextIndex%count].shard, &routedProbe{members: p.members, index: uint32(nextIndex)})
}

// handleRoutedReturn declares the cycle of p, which has returned to wait.
func (d *Detector) handleRoutedReturn(p *routedProbe, wait *waitState) {
	if _, hasConflict := d.host.DescribeEdge(wait.ID, p.members[1].wait.Txn); hasConflict {
		d.submitBulkCandidate(p.members)
		return
	}
	d.host.GrantOutOfOrder(wait.ID)
	d.retryDetection(wait.ID, false)
}

// isHolder reports whether txn holds the lock of wait, in any mode.
func (d *Detector) isHolder(txn TxnID, wait *waitState) bool {
	_, hasConflict := d.host.DescribeEdge(wait.ID, txn)
	return hasConflict || slices.Contains(d.listHeldKeys(txn), wait.Key)
}
