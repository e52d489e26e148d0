package deadlock

import (
	"maps"
	"time"
)

const (
	// maxPathMembers bounds the size of a probe. A full path stays behind as a segment.
	maxPathMembers = 8

	// minEvictionSize is the size up to which Detector.locations is never searched for released holders.
	minEvictionSize = 16
	// candidateTimeout, plus candidateTimeoutPerHop for each member, is how long an
	// origin waits for the outcome of a candidate cycle before it probes again.
	candidateTimeout       = 200 * time.Millisecond
	candidateTimeoutPerHop = 250 * time.Microsecond
	// coalescingDelay merges the launches that one batch of messages causes.
	coalescingDelay = time.Nanosecond
)

// restoreRankOrder lifts the wait's lock above the wait's floor, if it is not, and probes from there.
func (d *Detector) restoreRankOrder(wait *waitState, delay time.Duration) {
	if wait.Floor >= wait.vertex.rank {
		d.raiseAndLaunch(wait, wait.Floor, delay)
	}
}

func (d *Detector) raiseAndLaunch(wait *waitState, floor Rank, delay time.Duration) {
	lock := wait.vertex
	lock.rank = d.chooseRank(max(floor, lock.rank), &wait.Wait)
	if delay == 0 {
		d.launchProbe(lock)
	} else if !lock.isLaunchScheduled {
		lock.isLaunchScheduled = true
		d.schedule(delay, func() {
			lock.isLaunchScheduled = false
			if lock.waiterCount > 0 {
				d.launchProbe(lock)
			}
		})
	}
}

func (d *Detector) launchProbe(lock *vertex) {
	d.forwardProbe(lock, probe{origin: lock.id, source: lock.id, originRank: lock.rank, role: lock.takeLaunchRole()})
}

// forwardProbe sends a copy of template along every edge that may leave lock, its source.
func (d *Detector) forwardProbe(lock *vertex, template probe) {
	lock.highestOriginRank = template.originRank
	template.route = routeViaCoordinator
	d.holderBuffer = d.host.AppendHolders(d.holderBuffer[:0], lock.key)
	lock.holderCount = len(d.holderBuffer)
	for _, holder := range d.holderBuffer {
		location, isKnown := d.locations[holder]
		if wait := d.waits[holder]; wait != nil {
			if wait.vertex == lock {
				continue // An upgrader; see resolveUpgraders.
			}
			location, isKnown = waitLocation{wait: wait.ID, shard: d.options.Shard}, true
		}
		next := template
		template.role = max(template.role, roleTrailing)
		if isKnown {
			next.target, next.route = location.wait, routeDirect
			d.send(location.shard, &next)
		} else {
			next.target = WaitID{Txn: holder}
			d.host.SendToCoordinator(Message{&next})
		}
	}
}

func (p *probe) copyWithRoute(route probeRoute) *probe {
	next := *p
	next.route = route
	return &next
}

func (p *probe) deliver(d *Detector) {
	if p.route == routeBackToSource {
		delete(d.locations, p.target.Txn)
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
	if !isReturn && (lock.rank > rank || lock.highestOriginRank >= p.originRank) {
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
		lock.returnCount = min(lock.returnCount+1, maxJumpingReturns)
		d.scheduleRetry(wait, candidateTimeout+time.Duration(next.hopCount)*candidateTimeoutPerHop)
		d.continueTrace(&trace{originRank: p.originRank, path: next.path})
		return
	}
	if p.hasDoubledPath() {
		d.offerJump(p, wait)
	}
	d.liftAndForward(wait, next, rank)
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
	if next.role == roleClearing {
		wait.jump = nil
	}
	canJump := len(wait.jump) > 0
	if canJump || len(next.path.members) >= maxPathMembers {
		d.storeSegment(wait, &next)
	}
	if canJump {
		d.takeJump(wait, next)
		next.role = roleTrailing
	}
	d.forwardProbe(lock, next)
}

// deliver also evicts the entries of released holders, in amortized constant time.
// Evicting each at its release would cost every transaction a lookup.
func (l *waitLocation) deliver(d *Detector) {
	if len(d.vertices) == 0 {
		return
	}
	d.locations[l.wait.Txn] = *l
	if len(d.locations) > 2*d.liveLocationCount+minEvictionSize {
		maps.DeleteFunc(d.locations, func(holder TxnID, _ waitLocation) bool { return !d.host.HoldsLocks(holder) })
		d.liveLocationCount = len(d.locations)
	}
}

func (d *Detector) describeMember(wait *waitState) member {
	return member{waitLocation: waitLocation{wait: wait.ID, shard: d.options.Shard}, priority: wait.Priority, age: wait.Age}
}
