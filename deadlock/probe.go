package deadlock

import (
	"maps"
	"slices"
	"time"
)

const (
	// maxPathMembers bounds the size of a probe. A full path stays behind as a segment.
	maxPathMembers     = 8
	maxSegmentsPerWait = 8
	minEvictionSize    = 16
	// candidateTimeout, plus candidateTimeoutPerHop for each member, is how long an
	// origin waits for the outcome of a candidate cycle before it probes again.
	candidateTimeout       = 200 * time.Millisecond
	candidateTimeoutPerHop = 250 * time.Microsecond
	// coalescingDelay merges the launches that one batch of messages causes.
	coalescingDelay = time.Nanosecond
	// A failed candidate is retried after minRetryDelay, doubled up to maxRetryDoublings times.
	minRetryDelay     = 250 * time.Microsecond
	maxRetryDoublings = 9
)

// pathSegment is the part of a probe's path that ends with the wait that stores it.
type pathSegment struct {
	originRank Rank
	path       probePath
}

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
	d.forwardProbe(lock, probe{origin: lock.id, source: lock.id, originRank: lock.rank})
}

// forwardProbe sends a copy of template along every edge that may leave lock, its source.
func (d *Detector) forwardProbe(lock *vertex, template probe) {
	lock.highestOriginRank = template.originRank
	template.route = routeViaCoordinator
	d.holderBuffer = d.host.AppendHolders(d.holderBuffer[:0], lock.key)
	for _, holder := range d.holderBuffer {
		location, isKnown := d.locations[holder]
		if wait := d.waits[holder]; wait != nil {
			if wait.vertex == lock {
				continue // An upgrader; see resolveUpgraders.
			}
			location, isKnown = waitLocation{wait: wait.ID, shard: d.options.Shard}, true
		}
		next := template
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
	isStopped := !isReturn && (lock.rank > rank || lock.highestOriginRank >= p.originRank)
	if isStopped && p.route == routeJump {
		return // The trailing probe follows the real edges.
	}
	wait.Floor = max(wait.Floor, rank)
	d.offerJump(p, wait)
	if isStopped {
		d.restoreRankOrder(wait, 0)
		return
	}
	d.syncEdgeRecords(wait)
	next := *p
	next.source = lock.id
	next.hopCount++
	next.path.members = append(slices.Clip(p.path.members), d.describeMember(wait))
	if isReturn {
		d.scheduleRetry(wait, candidateTimeout+time.Duration(next.hopCount)*candidateTimeoutPerHop)
		d.continueTrace(&trace{originRank: p.originRank, path: next.path})
		return
	}
	if rank < firstRandomRank && next.hopCount > maxTimeRankedHops {
		next.originRank = d.chooseRank(firstRandomRank, &wait.Wait)
	}
	lock.rank = next.getRank()
	canJump := len(wait.jump) > 0 && !p.isTrailing && next.hopCount >= maxPathMembers
	if canJump || len(next.path.members) >= maxPathMembers {
		d.storeSegment(wait, &next)
	}
	if canJump {
		d.takeJump(wait, next)
		next.isTrailing = true
	}
	d.forwardProbe(lock, next)
}

// storeSegment leaves the path of p with wait, its last member, and starts a new segment.
func (d *Detector) storeSegment(wait *waitState, p *probe) {
	if len(wait.segments) == maxSegmentsPerWait {
		wait.segments = slices.Delete(wait.segments, 0, 1)
	}
	wait.segments = append(wait.segments, pathSegment{originRank: p.originRank, path: p.path})
	p.path = probePath{hasPrevious: true, previous: waitLocation{wait: wait.ID, shard: d.options.Shard}}
	p.isTrailing = false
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

// continueTrace fetches the next earlier segment of a returned probe's path, or submits the whole cycle.
func (d *Detector) continueTrace(t *trace) {
	if t.path.hasPrevious {
		d.send(t.path.previous.shard, t)
	} else {
		d.submitCandidate(t.path.members, t.originRank+Rank(len(t.path.members)))
	}
}

func (t *trace) deliver(d *Detector) {
	if wait := d.findWait(t.path.previous.wait); wait != nil {
		for _, segment := range wait.segments {
			if segment.originRank == t.originRank {
				segment.path.members = slices.Concat(segment.path.members, t.path.members)
				d.continueTrace(&trace{originRank: t.originRank, path: segment.path})
				return
			}
		}
	}
	d.rejectCandidate(t.path.members)
}

// rejectCandidate tells the origin, where the last member waits, that its candidate is stale.
func (d *Detector) rejectCandidate(members []member) {
	if len(members) > 0 {
		last := members[len(members)-1]
		d.send(last.shard, &rejection{wait: last.wait})
	}
}

func (r *rejection) deliver(d *Detector) { d.retryDetection(r.wait, false) }

// retryDetection runs when a candidate has ended. The edge by which its probe returned is still
// out of rank order, and may be part of another cycle.
func (d *Detector) retryDetection(id WaitID, isBroken bool) {
	wait := d.findWait(id)
	if wait == nil || wait.Floor < wait.vertex.rank {
		return
	}
	lock := wait.vertex
	if isBroken {
		lock.failureCount = 0
		d.restoreRankOrder(wait, coalescingDelay)
		return
	}
	d.scheduleRetry(wait, minRetryDelay<<lock.failureCount)
	lock.failureCount = min(lock.failureCount+1, maxRetryDoublings)
}

func (d *Detector) scheduleRetry(wait *waitState, delay time.Duration) {
	d.schedule(delay, func() {
		if d.findWait(wait.ID) == wait {
			d.restoreRankOrder(wait, 0)
		}
	})
}

// resolveUpgraders handles the cycles that need no probe: any two upgraders of one lock.
// The best upgrader is paired with each of the others, and all pairs are resolved together.
func (d *Detector) resolveUpgraders(lock *vertex) {
	if len(lock.upgraders) < 2 {
		return
	}
	best := slices.MaxFunc(lock.upgraders, func(left, right *waitState) int {
		return compareMembers(d.describeMember(left), d.describeMember(right))
	})
	for _, upgrader := range lock.upgraders {
		if upgrader != best && len(upgrader.resolutions) == 0 {
			d.submitCandidate([]member{d.describeMember(upgrader), d.describeMember(best)}, 0)
		}
	}
	if !lock.isUpgradeCheckScheduled {
		const upgradeCheckInterval = 5 * time.Millisecond
		lock.isUpgradeCheckScheduled = true
		d.schedule(upgradeCheckInterval, func() {
			lock.isUpgradeCheckScheduled = false
			d.resolveUpgraders(lock)
		})
	}
}

func (d *Detector) describeMember(wait *waitState) member {
	return member{waitLocation: waitLocation{wait: wait.ID, shard: d.options.Shard}, priority: wait.Priority, age: wait.Age}
}
