package deadlock

import "time"

const (
	// maxPathMembers bounds the size of a probe. A full path stays behind as a segment.
	maxPathMembers = 8

	// candidateTimeout, plus candidateTimeoutPerHop for each member, is how long an
	// origin waits for the outcome of a candidate cycle before it probes again.
	candidateTimeout       = 200 * time.Millisecond
	candidateTimeoutPerHop = 250 * time.Microsecond
)

// restoreRankOrder lifts the wait's lock above the wait's floor, if it is not, and probes from there.
// For a presumed victim, it is called again when the presumption ends.
func (d *Detector) restoreRankOrder(wait *waitState, delay time.Duration) {
	if wait.Floor >= wait.vertex.rank && !d.isPresumedVictim(wait) {
		d.raiseAndLaunch(wait, wait.Floor, delay)
	}
}

func (d *Detector) raiseAndLaunch(wait *waitState, floor Rank, delay time.Duration) {
	lock := wait.vertex
	lock.rank = d.chooseRank(max(floor, lock.rank), &wait.Wait)
	if delay == 0 {
		d.launchProbe(wait)
	} else if !lock.isLaunchScheduled {
		lock.isLaunchScheduled = true
		d.schedule(delay, func() {
			lock.isLaunchScheduled = false
			if lock.isContended() {
				d.launchProbe(wait)
			}
		})
	}
}

func (d *Detector) launchProbe(initiator *waitState) {
	if lock := initiator.vertex; d.admitFanOut(lock) {
		launched := lock.makeProbe()
		launched.hint = d.startHint(initiator)
		d.fanOut(lock, launched)
	}
}

// makeProbe returns a probe whose origin is v.
func (v *vertex) makeProbe() probe {
	return probe{origin: v.id, source: v.id, originRank: v.rank, role: v.takeLaunchRole()}
}

func (p *probe) copyWithRoute(route probeRoute) *probe {
	next := *p
	next.route = route
	return &next
}

// HasTarget is false for a probe whose wait is not queued. Any other message may overtake lock requests.
func (d *Detector) HasTarget(message Message) bool {
	p, isProbe := message.body.(*probe)
	return !isProbe || d.findWait(p.target) != nil
}

func (p *probe) deliver(d *Detector) {
	if p.route == routeBackToSource {
		delete(d.locations.entries, p.target.Txn)
		d.host.SendToCoordinator(Message{p.copyWithRoute(routeViaCoordinator)})
		return
	}
	wait := d.findWait(p.target)
	if wait == nil {
		if p.route == routeDirect {
			d.send(p.source.shard, p.copyWithRoute(routeBackToSource))
		}
		return
	}
	lock, rank := wait.vertex, p.getRank()
	if lock.id == p.source {
		return
	}
	isReturn := lock.id == p.origin
	if isReturn && p.path.hasPrevious && wait.Floor == rank {
		return // Nested jumps that end here each return a copy of the probe.
	}
	if d.isPresumedVictim(wait) || !isReturn && (lock.rank > rank || lock.highestOriginRank >= p.originRank) {
		d.stopProbe(p, wait)
		return
	}
	wait.Floor = max(wait.Floor, rank)
	d.syncEdgeRecords(wait)
	next := *p
	next.source = lock.id
	next.hopCount++
	next.path = d.extendPath(p.path, wait)
	if isReturn {
		d.handleReturn(&next, wait)
		return
	}
	if p.hasDoubledPath() {
		d.offerJump(p, wait)
	}
	d.liftAndForward(wait, next, rank)
}

// handleReturn declares the cycle of p, which has returned to its origin through wait. If branched probes keep
// returning, the lock is on overlapping cycles, and a sweep breaks those with fewer victims than one probe for each.
func (d *Detector) handleReturn(p *probe, wait *waitState) {
	lock := wait.vertex
	if p.isBranched {
		if lock.branchedReturnCount >= p.getMaxBranchedReturns() {
			d.suspendProbes(lock)
			lock.rank = max(lock.rank, chooseNextRank(wait.Floor, d.options.Random))
			return
		}
		lock.branchedReturnCount++
	}
	lock.returnCount = min(lock.returnCount+1, maxJumpingReturns)
	d.scheduleRetry(wait, candidateTimeout+time.Duration(p.hopCount)*candidateTimeoutPerHop)
	if p.path.hasPrevious {
		d.continueTrace(&trace{originRank: p.originRank, path: p.path})
	} else {
		d.routeCandidate(&candidate{members: p.path.members, fencedWait: p.hint.getFencedWait()})
	}
}

// getMaxBranchedReturns is higher for a long cycle, because a sweep takes no jumps.
func (p *probe) getMaxBranchedReturns() uint8 {
	if p.path.hasPrevious {
		return 2
	}
	return 1
}

// stopProbe ends a probe that cannot lift the lock of wait.
func (d *Detector) stopProbe(p *probe, wait *waitState) {
	d.offerJump(p, wait)
	if p.route == routeJump {
		return // The trailing probe follows the real edges.
	}
	lock := wait.vertex
	wait.Floor = max(wait.Floor, p.getRank())
	if lock.isLiftedByJump && lock.highestOriginRank == p.originRank && wait.Floor >= lock.rank {
		// The real path is longer than its jump. A probe that took jumps would launch again at every such lock.
		lock.returnCount = maxJumpingReturns
	}
	d.restoreRankOrder(wait, 0)
}

// liftAndForward raises the lock of wait above arrivalRank, the rank with which next arrived, and sends next on.
func (d *Detector) liftAndForward(wait *waitState, next probe, arrivalRank Rank) {
	lock := wait.vertex
	if arrivalRank < firstRandomRank && next.hopCount > maxTimeRankedHops {
		next.originRank = d.chooseRank(firstRandomRank, &wait.Wait)
	}
	lock.rank = next.getRank()
	lock.isLiftedByJump = next.route == routeJump
	if !d.admitFanOut(lock) {
		return
	}
	if next.role == roleClearing {
		wait.jump = nil
	}
	canJump := len(wait.jump) > 0
	if canJump || len(next.path.members) >= maxPathMembers {
		d.storeSegment(wait, &next)
		next.hint = nil // A long cycle gains little, and a jump skips members.
	}
	next.hint = d.extendHint(next.hint, wait)
	if canJump {
		d.takeJump(wait, next)
		next.role = roleTrailing
	}
	d.fanOut(lock, next)
}

func (d *Detector) describeMember(wait *waitState) member {
	return member{waitLocation: waitLocation{wait: wait.ID, shard: d.options.Shard}, priority: wait.Priority, age: wait.Age}
}
