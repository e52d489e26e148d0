package deadlock

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// pinSet is this shard's promise to one attempt.
type pinSet struct {
	*pinRequest
	// otherWaits has the pinned waits other than the victim's.
	otherWaits []*waitState
	pinnedAt   time.Duration
	duration   time.Duration
}

// pinnedTxn is a transaction whose wait or grants are pinned.
type pinnedTxn struct {
	pinCount int
	// deferred holds the actions that wait for the pins to end. While there is one,
	// new pins are refused, so that none is deferred for more than one pin duration.
	deferred []func()
}

// IsPinned reports whether RunWhenUnpinned would defer an action for txn.
func (d *Detector) IsPinned(txn TxnID) bool {
	return d.pinnedTxns[txn] != nil && !seededbug.IsActive(seededbug.NoPin)
}

// RunWhenUnpinned runs action, which may end the wait or the grants of txn, now or as soon
// as no resolution relies on them. By then txn may have been aborted as a victim.
func (d *Detector) RunWhenUnpinned(txn TxnID, action func()) {
	if d.IsPinned(txn) {
		pinned := d.pinnedTxns[txn]
		pinned.deferred = append(pinned.deferred, action)
	} else {
		action()
	}
}

func (p *pinRequest) deliver(d *Detector) {
	if d.pinSets[p.attempt] != nil {
		return
	}
	now := d.host.Now()
	duration := min(d.options.PinDuration, d.host.GetLeaseExpiry()-now)
	reply := &pinReply{attempt: p.attempt, shard: d.options.Shard, duration: max(duration, 0)}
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
	d.pinSets[p.attempt] = set
	var lastRecord Timestamp
	for index, claim := range p.edges {
		d.pinTxn(claim.waiter.Txn)
		d.pinTxn(claim.holder)
		if wait := d.findWait(claim.waiter); claim.waiter.Txn != p.victim {
			wait.otherVictimPinCount++
			set.otherWaits = append(set.otherWaits, wait)
		}
		d.host.RecordPin(p.attempt, claim.waiter, claim.holder, duration)
		reply.edges[index].Records = d.exportPinRecords()
		lastRecord = max(lastRecord, reply.edges[index].WaitedAt, reply.edges[index].GrantedAt)
	}
	d.host.Schedule(duration, func() {
		if d.pinSets[p.attempt] == set {
			d.removePinSet(set, false)
		}
	})
	d.host.SyncRecords(lastRecord, func() {
		if d.pinSets[p.attempt] == set {
			d.send(p.attempt.Resolver, reply)
		}
	})
}

// checkEdges returns the evidence for the requested edges, or nil if one of them cannot be pinned.
// A wait that only queue order blocks is granted, which ends its cycle without a victim.
func (d *Detector) checkEdges(request *pinRequest) []CertificateEdge {
	var edges []CertificateEdge
	for _, claim := range request.edges {
		wait := d.findWait(claim.waiter)
		if wait == nil || wait.isDecisionDeferred && request.victim != wait.ID.Txn ||
			d.hasDeferredAction(claim.waiter.Txn) || d.hasDeferredAction(claim.holder) {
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

func (d *Detector) pinTxn(txn TxnID) {
	pinned := d.pinnedTxns[txn]
	if pinned == nil {
		pinned = &pinnedTxn{}
		d.pinnedTxns[txn] = pinned
	}
	pinned.pinCount++
}

func (d *Detector) unpinTxn(txn TxnID) {
	pinned := d.pinnedTxns[txn]
	assertInvariant(pinned != nil, "a pin ends twice")
	pinned.pinCount--
	if pinned.pinCount == 0 {
		delete(d.pinnedTxns, txn)
		for _, action := range pinned.deferred {
			action()
		}
	}
}

func (u *unpin) deliver(d *Detector) {
	if set := d.pinSets[u.attempt]; set != nil {
		d.removePinSet(set, u.isBroken)
	}
}

func (d *Detector) removePinSet(set *pinSet, isBroken bool) {
	delete(d.pinSets, set.attempt)
	elapsed := d.host.Now() - set.pinnedAt
	d.host.RecordUnpin(set.attempt, elapsed, elapsed >= set.duration)
	for _, wait := range set.otherWaits {
		wait.otherVictimPinCount--
	}
	for _, claim := range set.edges {
		d.unpinTxn(claim.waiter.Txn)
		d.unpinTxn(claim.holder)
	}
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

func (d *Detector) hasDeferredAction(txn TxnID) bool {
	pinned := d.pinnedTxns[txn]
	return pinned != nil && len(pinned.deferred) > 0
}
