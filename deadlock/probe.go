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

// chaser keeps the rank invariant: it launches, forwards and stops probes, and passes those that return to the declarer.
type chaser struct {
	env       *environment
	graph     *lockGraph
	probes    *probeSender
	tracer    *pathTracer
	predictor *cyclePredictor
	suspender *suspender
	retrier   *retrier
	declarer  *declarer
}

// restoreRankOrder lifts the wait's lock above the wait's floor, if it is not, and probes from there.
// For a presumed victim, it is called again when the presumption ends.
func (c *chaser) restoreRankOrder(wait *waitState, delay time.Duration) {
	if wait.Floor >= wait.vertex.rank && !c.graph.isPresumedVictim(wait) {
		c.raiseAndLaunch(wait, wait.Floor, delay)
	}
}

func (c *chaser) raiseAndLaunch(wait *waitState, floor Rank, delay time.Duration) {
	lock := wait.vertex
	lock.rank = c.chooseRank(max(floor, lock.rank), &wait.Wait)
	if delay == 0 {
		c.launchProbe(wait)
	} else if !lock.isLaunchScheduled {
		lock.isLaunchScheduled = true
		c.env.schedule(delay, func() {
			lock.isLaunchScheduled = false
			if lock.isContended() {
				c.launchProbe(wait)
			}
		})
	}
}

func (c *chaser) launchProbe(initiator *waitState) {
	if lock := initiator.vertex; c.admitFanOut(lock) {
		launched := lock.makeProbe()
		launched.hint = c.predictor.startHint(initiator)
		c.probes.fanOut(lock, launched)
	}
}

// admitFanOut reports whether lock may probe its holders now. If not, it suspends lock.
func (c *chaser) admitFanOut(lock *vertex) bool {
	if lock.holderCount == 0 {
		c.graph.listHolders(lock)
	}
	now := c.env.host.Now()
	if lock.suspension.isSuspended || lock.sharedFanOutCount >= lock.getMaxSharedFanOuts() || lock.budgets.fanOuts.getDelay(now) > 0 ||
		lock.isWidelyShared() && c.env.options.Scheduler.wideProbes.getDelay(now) > 0 {
		c.suspender.suspendProbes(lock)
		return false
	}
	return true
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

func (c *chaser) handleProbe(p *probe) {
	if p.route == routeBackToSource {
		delete(c.probes.locations.entries, p.target.Txn)
		c.env.host.SendToCoordinator(Message{p.copyWithRoute(routeViaCoordinator)})
		return
	}
	wait := c.graph.findWait(p.target)
	if wait == nil {
		if p.route == routeDirect {
			c.env.send(p.source.shard, p.copyWithRoute(routeBackToSource))
		}
		return
	}
	if p.role == roleScout {
		c.handleScout(p.path, wait)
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
	if c.graph.isPresumedVictim(wait) || !isReturn && (lock.rank > rank || lock.highestOriginRank >= p.originRank) {
		c.stopProbe(p, wait)
		return
	}
	wait.Floor = max(wait.Floor, rank)
	c.graph.syncEdgeRecords(wait)
	next := *p
	next.source = lock.id
	next.hopCount++
	next.path = c.graph.extendPath(p.path, wait)
	if isReturn {
		c.handleReturn(&next, wait)
		return
	}
	if p.hasDoubledPath() {
		c.tracer.offerJump(p, wait)
	}
	c.liftAndForward(wait, next, rank)
}

// handleReturn declares the cycle of p, which has returned to its origin through wait. If branched probes keep
// returning, the lock is on overlapping cycles, and a sweep breaks those with fewer victims than one probe for each.
func (c *chaser) handleReturn(p *probe, wait *waitState) {
	lock := wait.vertex
	if p.isBranched {
		if lock.branchedReturnCount >= p.getMaxBranchedReturns() {
			c.suspender.suspendProbes(lock)
			lock.rank = max(lock.rank, chooseNextRank(wait.Floor, c.env.options.Random))
			return
		}
		lock.branchedReturnCount++
	}
	lock.returnCount = min(lock.returnCount+1, maxJumpingReturns)
	c.retrier.scheduleRetry(wait, candidateTimeout+time.Duration(p.hopCount)*candidateTimeoutPerHop)
	if p.path.hasPrevious {
		c.tracer.continueTrace(&trace{originRank: p.originRank, path: p.path})
	} else {
		c.declarer.routeCandidate(&candidate{members: p.path.members, fencedWait: p.hint.getFencedWait()})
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
func (c *chaser) stopProbe(p *probe, wait *waitState) {
	c.tracer.offerJump(p, wait)
	if p.route == routeJump {
		return // The trailing probe follows the real edges.
	}
	lock := wait.vertex
	wait.Floor = max(wait.Floor, p.getRank())
	if lock.isLiftedByJump && lock.highestOriginRank == p.originRank && wait.Floor >= lock.rank {
		// The real path is longer than its jump. A probe that took jumps would launch again at every such lock.
		lock.returnCount = maxJumpingReturns
	}
	c.restoreRankOrder(wait, 0)
}

// liftAndForward raises the lock of wait above arrivalRank, the rank with which next arrived, and sends next on.
func (c *chaser) liftAndForward(wait *waitState, next probe, arrivalRank Rank) {
	lock := wait.vertex
	if arrivalRank < firstRandomRank && next.hopCount > maxTimeRankedHops {
		next.originRank = c.chooseRank(firstRandomRank, &wait.Wait)
	}
	lock.rank = next.getRank()
	lock.isLiftedByJump = next.route == routeJump
	if !c.admitFanOut(lock) {
		return
	}
	if next.role == roleClearing {
		wait.jump = nil
	}
	canJump, path := len(wait.jump) > 0, next.path
	if canJump || len(path.members) >= maxPathMembers {
		c.tracer.storeSegment(wait, &next)
		next.hint = nil // A long cycle gains little, and a jump skips members.
	}
	next.hint = c.predictor.extendHint(next.hint, wait)
	if canJump {
		c.tracer.takeJump(wait, next)
		next.role = roleTrailing
		if len(path.members) < maxPathMembers { // Each segment costs the trace a hop.
			next.path = path
		}
	}
	c.probes.fanOut(lock, next)
}
