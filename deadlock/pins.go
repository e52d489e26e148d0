package deadlock

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// pinner checks the edges on this shard for resolvers, and keeps them until an unpin or their expiry.
type pinner struct {
	env      *environment
	graph    *lockGraph
	resolver *resolver
	retrier  *retrier
	pins     pinTable
	// onClosed is the callback of Detector.Close, until no pin remains.
	onClosed func()
}

func (p *pinner) isPinned(txn TxnID) bool {
	return p.pins.txns.Get(txn) != nil && !seededbug.IsActive(seededbug.NoPin)
}

func (p *pinner) runWhenUnpinned(txn TxnID, action func()) {
	if p.isPinned(txn) {
		pinned := p.pins.txns.Get(txn)
		pinned.deferred = append(pinned.deferred, action)
	} else {
		action()
	}
}

func (p *pinner) handlePinRequest(request *pinRequest) {
	duration := p.env.options.clampPinDuration(request.duration)
	extender, isExtender := p.env.host.(LeaseExtender)
	if !isExtender || duration == p.env.options.PinDuration {
		p.pinEdges(request, duration)
		return
	}
	extender.ExtendLease(duration, func() {
		if !p.env.isClosed {
			p.pinEdges(request, duration)
		}
	})
}

func (p *pinner) pinEdges(request *pinRequest, maxDuration time.Duration) {
	if p.pins.sets[request.attempt] != nil {
		return
	}
	now := p.env.host.Now()
	duration := min(maxDuration, p.env.host.GetLeaseExpiry()-now)
	for _, claim := range request.edges {
		if wait := p.graph.findWait(claim.waiter); wait != nil && wait.TimeoutAt != 0 {
			duration = min(duration, max(wait.TimeoutAt-now, 0)+p.env.options.PinDuration)
		}
	}
	reply := &pinReply{bulkFlag: request.bulkFlag, attempt: request.attempt, shard: p.env.shard, duration: max(duration, 0)}
	if duration > 0 {
		reply.edges = p.checkEdges(request)
	}
	if reply.edges == nil {
		for _, claim := range request.edges { // Without a pin set, the resolver's unpin will not do this.
			p.retrier.retryDetection(claim.waiter, false)
		}
		p.env.send(request.attempt.Resolver, reply)
		return
	}
	if edge, exists := p.findShortcut(request); exists {
		p.env.send(request.attempt.Resolver, &shortcut{attempt: request.attempt, edge: edge})
		return
	}

	set := &pinSet{pinRequest: request, pinnedAt: now, duration: duration}
	var lastRecord Timestamp
	for index, claim := range request.edges {
		if claim.waiter.Txn != request.victim {
			set.otherWaits = append(set.otherWaits, p.graph.findWait(claim.waiter))
		}
		p.env.host.RecordPin(request.attempt, claim.waiter, claim.holder, duration)
		p.completeEdge(&reply.edges[index], request)
		lastRecord = max(lastRecord, reply.edges[index].WaitedAt, reply.edges[index].GrantedAt)
	}
	p.pins.addSet(set)
	set.expiryTimer = p.env.timeouts.startTimeout(duration, func() { p.removePinSet(set, false) })
	p.env.host.SyncRecords(lastRecord, func() {
		if p.pins.containsSet(set) {
			p.env.send(request.attempt.Resolver, reply)
		}
	})
}

// checkEdges returns the evidence for the requested edges, or nil if one of them cannot be pinned.
// A wait that only queue order blocks is granted, which ends its cycle without a victim.
func (p *pinner) checkEdges(request *pinRequest) []CertificateEdge {
	edges := make([]CertificateEdge, 0, len(request.edges))
	for _, claim := range request.edges {
		wait := p.graph.findWait(claim.waiter)
		if wait == nil || wait.isDecisionDeferred && request.victim != wait.ID.Txn ||
			p.pins.hasDeferredAction(claim.waiter.Txn) || p.pins.hasDeferredAction(claim.holder) {
			return nil
		}
		edge, exists := p.env.host.DescribeEdge(claim.waiter, claim.holder)
		if !exists {
			if p.env.host.HoldsLocks(claim.holder) {
				p.env.host.GrantOutOfOrder(claim.waiter)
			}
			return nil
		}
		edges = append(edges, edge)
	}
	return edges
}

// findShortcut looks for a member that blocks one of the waits and is not the waiter's successor.
func (p *pinner) findShortcut(request *pinRequest) (edgeClaim, bool) {
	for _, claim := range request.edges {
		for _, txn := range request.members {
			if txn == claim.holder || txn == claim.waiter.Txn {
				continue
			}
			if _, exists := p.env.host.DescribeEdge(claim.waiter, txn); exists {
				return edgeClaim{waiter: claim.waiter, holder: txn}, true
			}
		}
	}
	return edgeClaim{}, false
}

func (p *pinner) handleUnpin(u *unpin) {
	if set := p.pins.sets[u.attempt]; set != nil {
		p.removePinSet(set, u.isBroken)
	}
}

func (p *pinner) removePinSet(set *pinSet, isBroken bool) {
	elapsed := p.env.host.Now() - set.pinnedAt
	p.env.host.RecordUnpin(set.attempt, elapsed, elapsed >= set.duration)
	p.pins.removeSet(set)
	for _, claim := range set.edges {
		if wait := p.graph.findWait(claim.waiter); wait != nil {
			if isBroken {
				wait.deleteJumpThrough(set.victim)
			}
			p.resolver.decideIfReady(wait)
			p.retrier.retryDetection(claim.waiter, isBroken)
		}
	}
	p.finishCloseIfUnpinned()
}

func (p *pinner) finishCloseIfUnpinned() {
	if done := p.onClosed; done != nil && len(p.pins.sets) == 0 {
		p.onClosed = nil
		done()
	}
}
