package deadlock

// maxRoutedHops bounds the delay and the bytes of a routedProbe. On a longer cycle it
// skips members at regular intervals, as a jump does. The pins check every edge.
const maxRoutedHops = 16

// maxEarlyFenceDelay is the expectedDelay of the largest plan whose fences overlap its
// probes. Those of a larger one wait for the resolutionQueue, which paces them.
const maxEarlyFenceDelay = 64 * expectedDurationPerEntry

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
	if wait == nil || !d.hasConflict(wait, holder) {
		d.send(victim.shard, &rejection{wait: victim.wait})
		return
	}
	if index == count {
		d.submitBulkCandidate(p.members)
		return
	}
	if index == 0 {
		d.presumeVictim(wait, min(p.expectedDelay, maxExpectedDuration))
		if len(wait.HeldShards) > 1 && p.expectedDelay <= maxEarlyFenceDelay {
			d.requestFences(wait)
		}
	}
	nextIndex := min(index+(count+maxRoutedHops-1)/maxRoutedHops, count)
	d.send(p.members[nextIndex%count].shard, &routedProbe{members: p.members, index: uint32(nextIndex)})
}

func (d *Detector) hasConflict(wait *waitState, holder TxnID) bool {
	_, exists := d.host.DescribeEdge(wait.ID, holder)
	return exists
}
