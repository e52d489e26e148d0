package deadlock

import "github.com/edgechase/edgechase/internal/base/seededbug"

// IsPinned reports whether RunWhenUnpinned would defer an action for txn.
func (d *Detector) IsPinned(txn TxnID) bool {
	return d.pins.txns.Get(txn) != nil && !seededbug.IsActive(seededbug.NoPin)
}

// RunWhenUnpinned runs action, which may end the wait or the grants of txn, now or as soon
// as no resolution relies on them. By then txn may have been aborted as a victim.
func (d *Detector) RunWhenUnpinned(txn TxnID, action func()) {
	if d.IsPinned(txn) {
		pinned := d.pins.txns.Get(txn)
		pinned.deferred = append(pinned.deferred, action)
	} else {
		action()
	}
}

func (p *pinRequest) deliver(d *Detector) {
	if d.pins.sets[p.attempt] != nil {
		return
	}
	now := d.host.Now()
	duration := min(d.options.PinDuration, d.host.GetLeaseExpiry()-now)
	reply := &pinReply{bulkFlag: p.bulkFlag, attempt: p.attempt, shard: d.options.Shard, duration: max(duration, 0)}
	if duration > 0 {
		reply.edges = d.checkEdges(p)
	}
	if reply.edges == nil {
		for _, claim := range p.edges { // Without a pin set, the resolver's unpin will not do this.
			d.retryDetection(claim.waiter, false)
		}
		d.send(p.attempt.Resolver, reply)
		return
	}
	if edge, exists := d.findShortcut(p); exists {
		d.send(p.attempt.Resolver, &shortcut{attempt: p.attempt, edge: edge})
		return
	}

	set := &pinSet{pinRequest: p, pinnedAt: now, duration: duration}
	var lastRecord Timestamp
	for index, claim := range p.edges {
		if claim.waiter.Txn != p.victim {
			set.otherWaits = append(set.otherWaits, d.findWait(claim.waiter))
		}
		d.host.RecordPin(p.attempt, claim.waiter, claim.holder, duration)
		reply.edges[index].Records = d.exportPinRecords()
		lastRecord = max(lastRecord, reply.edges[index].WaitedAt, reply.edges[index].GrantedAt)
	}
	d.pins.addSet(set)
	set.expiryTimer = d.timeouts.startTimeout(duration, func() { d.removePinSet(set, false) })
	d.host.SyncRecords(lastRecord, func() {
		if d.pins.containsSet(set) {
			d.send(p.attempt.Resolver, reply)
		}
	})
}

// checkEdges returns the evidence for the requested edges, or nil if one of them cannot be pinned.
// A wait that only queue order blocks is granted, which ends its cycle without a victim.
func (d *Detector) checkEdges(request *pinRequest) []CertificateEdge {
	edges := make([]CertificateEdge, 0, len(request.edges))
	for _, claim := range request.edges {
		wait := d.findWait(claim.waiter)
		if wait == nil || wait.isDecisionDeferred && request.victim != wait.ID.Txn ||
			d.pins.hasDeferredAction(claim.waiter.Txn) || d.pins.hasDeferredAction(claim.holder) {
			return nil
		}
		edge, exists := d.host.DescribeEdge(claim.waiter, claim.holder)
		if !exists {
			if d.host.HoldsLocks(claim.holder) {
				d.host.GrantOutOfOrder(claim.waiter)
			}
			return nil
		}
		edges = append(edges, edge)
	}
	return edges
}

// findShortcut looks for a member that blocks one of the waits and is not the waiter's successor.
func (d *Detector) findShortcut(request *pinRequest) (edgeClaim, bool) {
	for _, claim := range request.edges {
		for _, txn := range request.members {
			if txn == claim.holder || txn == claim.waiter.Txn {
				continue
			}
			if _, exists := d.host.DescribeEdge(claim.waiter, txn); exists {
				return edgeClaim{waiter: claim.waiter, holder: txn}, true
			}
		}
	}
	return edgeClaim{}, false
}

func (u *unpin) deliver(d *Detector) {
	if set := d.pins.sets[u.attempt]; set != nil {
		d.removePinSet(set, u.isBroken)
	}
}

func (d *Detector) removePinSet(set *pinSet, isBroken bool) {
	elapsed := d.host.Now() - set.pinnedAt
	d.host.RecordUnpin(set.attempt, elapsed, elapsed >= set.duration)
	d.pins.removeSet(set)
	for _, claim := range set.edges {
		if wait := d.findWait(claim.waiter); wait != nil {
			if isBroken {
				wait.deleteJumpThrough(set.victim)
			}
			d.decideIfReady(wait)
			d.retryDetection(claim.waiter, isBroken)
		}
	}
	d.finishCloseIfUnpinned()
}
