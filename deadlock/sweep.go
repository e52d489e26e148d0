package deadlock

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A sweep that is still collecting considers a plan of what it has at these doubling intervals.
	// So neither a long chain nor an unreachable shard delays the cycles near a root for long.
	minCheckInterval = 16 * time.Millisecond
	maxCheckInterval = 128 * time.Millisecond

	// A sweep of over minRefreshEntries asks its locks for their new waits before it plans, and again while
	// that adds over 1/refreshGrowthDivisor. A plan of a graph that is still forming would soon need another.
	minRefreshEntries    = 1024
	refreshGrowthDivisor = 16

	// The cooldown after a sweep grows with its cost, which bounds the share of time that sweeps take.
	minCooldown        = 2 * time.Millisecond
	maxCooldown        = 250 * time.Millisecond
	cooldownPerEntry   = 250 * time.Nanosecond
	cooldownPerRequest = 10 * time.Microsecond
)

// sweep collects the locks from which its roots can be reached, which include those of every cycle
// through a root. It runs on the shard of its first root, and is discarded after its last plan.
type sweep struct {
	env       *environment
	sweeper   *sweeper
	id        sweepID
	startedAt time.Duration
	renewedAt time.Duration // of its claims
	// roots are the lock that started the sweep, and those that started the sweeps that it has taken over.
	roots []vertexID
	offer mergeOffer

	requests        requestBatcher
	exhaustedShards map[ShardID]bool
	lastReportAt    time.Duration
	hasTimedOut     bool
	// hasYieldedClaims is set once the sweep has released all locks but its first root.
	hasYieldedClaims bool
	graph            sweptGraph
	// refreshedWaiterCount is the size of graph.waiters at the last refreshLocks.
	refreshedWaiterCount int

	// plan is the latest plan, or nil. isPlanStale is set if a lock has been reported since it began.
	plan           *plan
	isPlanning     bool
	isPlanStale    bool
	firstPlannedAt time.Duration
}

// sweeper has the sweeps that started on this shard.
type sweeper struct {
	env    *environment
	graph  *lockGraph
	claims *claimTable
	sweeps map[sweepID]*sweep
}

func (w *sweeper) startSweep(root *vertex) {
	now := w.env.host.Now()
	s := &sweep{
		env:             w.env,
		sweeper:         w,
		id:              sweepID{startedAt: Timestamp(now + w.graph.clockOffset), shard: w.env.shard, number: uint32(w.env.takeNumber())},
		startedAt:       now,
		renewedAt:       now,
		roots:           []vertexID{root.id},
		requests:        newRequestBatcher(w.env.shard),
		exhaustedShards: map[ShardID]bool{},
		lastReportAt:    now,
		graph:           newSweptGraph(),
	}
	w.sweeps[s.id] = s
	w.env.options.Scheduler.sweepCount++
	s.scheduleCheck(minCheckInterval)
	reporter := w.claims.newReporter(s.id)
	reporter.locks = []*vertex{root}
	reporter.sendReports()
}

func (s *sweep) isRunning() bool { return s.sweeper.sweeps[s.id] == s }

// isCollecting, once false, stays false during a plan. Only refreshLocks changes it.
func (s *sweep) isCollecting() bool { return len(s.requests.unsent) > 0 }

func (s *sweep) addRoot(root vertexID) {
	s.roots = append(s.roots, root)
	if _, isReported := s.graph.vertices[root]; !isReported {
		request := s.requests.getNextRequest(root.shard)
		request.roots = append(request.roots, root.number)
	}
}

func (w *sweeper) handleReport(r *sweepReport) {
	if s := w.sweeps[r.sweep]; s != nil && s.isCollecting() {
		s.addReport(r)
	} else if len(r.locks) > 0 {
		end := &sweepEnd{sweep: r.sweep, cooldown: w.getMergeTimeout(r.sweep)}
		for _, lock := range r.locks {
			end.locks = append(end.locks, lock.rankedLock)
		}
		w.env.send(r.shard, end)
	}
}

func (s *sweep) addReport(report *sweepReport) {
	s.lastReportAt = s.env.host.Now()
	for index := range report.locks {
		s.isPlanStale = true
		s.graph.addLock(report.shard, &report.locks[index], s.requestHeldLocks)
	}
	if report.isLast {
		s.requests.markAnswered(report.shard, s.lastReportAt)
	}
	if report.isExhaustive {
		s.exhaustedShards[report.shard] = true
		s.requests.getNextRequest(report.shard).waiters = nil
	}
	if report.hasOlderSweep {
		s.offer.overlapCount++
		s.offerRoots(report.olderSweep)
	} else if report.isLast && s.requests.sentCount > 0 {
		s.requests.window += requestWindowGrowth
	}
	if s.isRedundant() {
		s.cancel()
		return
	}
	s.continueCollecting()
}

func (s *sweep) requestHeldLocks(waiter *reportedWait) {
	for _, shard := range waiter.heldShards {
		if !s.exhaustedShards[shard] {
			request := s.requests.getNextRequest(shard)
			request.waiters = append(request.waiters, waiter.wait.Txn)
		}
	}
}

func (s *sweep) continueCollecting() {
	if s.offer.isPending {
		return
	}
	s.requests.sendRequests(s.id, s.env.host.Now(), s.getMinWaitAge(), s.env.send)
	if !s.isCollecting() {
		s.planOrFinish()
	}
}

// getMinWaitAge limits the sweep to the waits that began before it stopped accepting roots.
// Otherwise a graph that changes faster than the sweep advances would keep it collecting forever.
func (s *sweep) getMinWaitAge() time.Duration {
	return max(s.env.host.Now()-s.startedAt-s.getMaxMergeAge(), 0)
}

func (s *sweep) scheduleCheck(interval time.Duration) {
	s.env.schedule(interval, func() {
		if s.isRunning() {
			s.scheduleCheck(min(2*interval, maxCheckInterval))
			s.checkProgress(interval)
		}
	})
}

func (s *sweep) checkProgress(interval time.Duration) {
	now := s.env.host.Now()
	age, silence := now-s.startedAt, now-s.lastReportAt
	// A sweep that most shards still owe a report is slow because the cluster is. If its claims
	// expired, each of its suspended locks would start another sweep, which slows the cluster further.
	isSlow := s.isPlanning || !s.requests.hasNarrowed()
	if now-s.renewedAt > claimTimeout/3 && (isSlow || age < s.graph.getExpectedDuration()) {
		s.renewedAt = now
		for shard, locks := range s.graph.listShards {
			s.env.send(shard, &claimRenewal{sweep: s.id, locks: locks})
		}
	}
	if s.offer.isPending {
		s.lastReportAt = now
		return
	}
	if s.isCollecting() && len(s.requests.idleShards) > 0 && silence > budgetWindow { // The whole window may be unreachable.
		s.requests.window *= 2
		s.continueCollecting()
	}
	// PinDuration exceeds a usual round trip, and a report waits at most budgetWindow for its budget.
	if s.isCollecting() && silence > s.env.options.PinDuration+budgetWindow+s.requests.getCongestionDelay() {
		s.timeOutRequests()
	}
	isWaitingForFew := s.isCollecting() && !isSlow && !s.isPlanStale
	if isWaitingForFew && !s.hasYieldedClaims && silence > budgetWindow+s.requests.longestRoundTrip {
		s.yieldClaims()
	}
	// While most shards are still answering, a plan would see only a sample, and choose more victims.
	if s.requests.hasNarrowed() || silence >= interval || age > max(claimTimeout, s.getMaxMergeAge()) {
		s.planOrFinish()
	}
}

// timeOutRequests first asks all shards that the window has kept back, and awaits them. Each sweep asks in the
// same order, so unreachable shards would otherwise hide the later ones from all sweeps (P3).
func (s *sweep) timeOutRequests() {
	if len(s.requests.idleShards) > 0 {
		s.requests.window, s.lastReportAt = len(s.requests.unsent), s.env.host.Now()
		s.continueCollecting()
		return
	}
	s.hasTimedOut = true
	clear(s.requests.unsent)
}

// yieldClaims lets other sweeps and probes find the cycles that a silent shard hides from s, or that have closed since.
// The first root stays claimed, or its next sweep could take the same locks again before they have had their turn.
func (s *sweep) yieldClaims() {
	s.hasYieldedClaims = true
	s.env.options.Scheduler.sweepCount--
	for shard, locks := range s.graph.listShards {
		locks = slices.DeleteFunc(locks, func(lock rankedLock) bool { return s.roots[0] == vertexID{shard, lock.number} })
		s.env.send(shard, &sweepEnd{sweep: s.id, cooldown: s.getCooldown(), locks: locks})
	}
}

// planOrFinish plans if the graph has grown, and otherwise ends a sweep that awaits no report.
func (s *sweep) planOrFinish() {
	switch {
	case s.isPlanning:
	case s.needsRefresh():
		s.refreshLocks()
	case s.isPlanStale:
		s.firstPlannedAt = cmp.Or(s.firstPlannedAt, s.env.host.Now())
		s.plan, s.isPlanning, s.isPlanStale = newPlan(&s.graph, s.getMaxUrgentCount()), true, false
		s.continuePlan()
	case !s.isCollecting():
		s.finish()
	}
}

// getMaxUrgentCount is low for a dense graph beside many sweeps or bulk resolutions. The urgent victims of many such plans would
// delay the remaining sweeps. Those of a second plan would also overtake the victims of the first, whose cycles they are part of.
func (s *sweep) getMaxUrgentCount() int {
	if scheduler := s.env.options.Scheduler; s.graph.entryCount >= minDenseEntries && (scheduler.resolutions.isBusy() || scheduler.sweepCount >= maxRunningSweeps) {
		return maxUrgentVictimsInBurst
	}
	return maxUrgentVictims
}

// needsRefresh lets a partial plan wait for another check only if that is short compared with its resolutions.
func (s *sweep) needsRefresh() bool {
	hasGrown := len(s.graph.waiters)-s.refreshedWaiterCount > len(s.graph.waiters)/refreshGrowthDivisor
	isLarge := s.graph.entryCount > minRefreshEntries && (!s.isCollecting() || s.graph.getExpectedDuration() > maxCheckInterval)
	return hasGrown && isLarge && !s.hasTimedOut && s.env.host.Now()-s.startedAt < min(claimTimeout, s.getMaxMergeAge())
}

func (s *sweep) refreshLocks() {
	s.refreshedWaiterCount = len(s.graph.waiters)
	for _, lock := range s.graph.locks {
		request := s.requests.getNextRequest(lock.shard)
		request.roots = append(request.roots, lock.number)
	}
	s.continueCollecting()
}

func (s *sweep) continuePlan() {
	if !s.isRunning() {
		return
	}
	s.isPlanning = !s.plan.chooseVictims(s.env.send)
	if s.isPlanning {
		s.env.queueJob(maxBatchesPerTurn, s.continuePlan)
	} else if !s.isCollecting() {
		s.planOrFinish()
	}
}

func (s *sweep) finish() {
	if s.plan != nil {
		s.plan.raiseRanks(s.graph.locks, s.env.options.Random)
	}
	s.releaseLocks(s.getCooldown(), !s.hasTimedOut)
}

func (s *sweep) getCooldown() time.Duration {
	return minCooldown + time.Duration(s.graph.entryCount)*cooldownPerEntry + time.Duration(s.requests.sentCount)*cooldownPerRequest
}

// cancel leaves the sweep that replaces s the time to claim its locks.
func (s *sweep) cancel() { s.releaseLocks(s.sweeper.getMergeTimeout(s.id), false) }

func (s *sweep) releaseLocks(cooldown time.Duration, isComplete bool) {
	assertInvariant(s.isRunning(), "a sweep ends twice")
	delete(s.sweeper.sweeps, s.id)
	if !s.hasYieldedClaims {
		s.env.options.Scheduler.sweepCount--
	}
	for shard, locks := range s.graph.listShards {
		s.env.send(shard, &sweepEnd{sweep: s.id, cooldown: cooldown, locks: locks, isComplete: isComplete})
	}
}
