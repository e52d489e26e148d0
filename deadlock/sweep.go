package deadlock

import "time"

const (
	// A sweep that is still collecting considers a plan of what it has at these doubling intervals.
	// So neither a long chain nor an unreachable shard delays the cycles near the origin for long.
	minCheckInterval = 16 * time.Millisecond
	maxCheckInterval = 128 * time.Millisecond
	// maxMergeAge is the age up to which a sweep takes over younger ones. Without a limit it might never end.
	maxMergeAge = claimTimeout / 2

	// The cooldown after a sweep grows with its graph, which bounds the share of time that sweeps take.
	minCooldown        = 2 * time.Millisecond
	maxCooldown        = 250 * time.Millisecond
	cooldownPerEntry   = 2 * time.Microsecond
	cooldownPerRequest = 10 * time.Microsecond
)

// sweep collects the locks from which its origin can be reached, which include those of every
// cycle through the origin. It runs on the origin's shard, and is discarded after its last plan.
type sweep struct {
	detector *Detector
	id       sweepID
	origin   *vertex
	graph    sweptGraph
	// canMerge is false if the origin's last claim expired. That sweep may be unreachable from here.
	canMerge bool

	// unsent has an entry for each shard with an unanswered request: the waiters for its next request.
	unsent           map[ShardID][]TxnID
	lastReportAt     time.Duration
	requestCount     int
	peakAwaitedCount int // the largest size of unsent

	// plan is the latest plan, or nil. isPlanStale is set if a lock has been reported since it began.
	plan        *plan
	isPlanning  bool
	isPlanStale bool
}

func (d *Detector) startSweep(origin *vertex) {
	now := d.host.Now()
	s := &sweep{
		detector:     d,
		id:           sweepID{startedAt: Timestamp(now + d.clockOffset), shard: d.options.Shard, number: uint32(d.takeNumber())},
		origin:       origin,
		graph:        newSweptGraph(),
		unsent:       map[ShardID][]TxnID{d.options.Shard: nil},
		lastReportAt: now,
		canMerge:     !origin.suspension.isClaimed,
	}
	d.sweeps[s.id] = s
	s.scheduleCheck(minCheckInterval)
	(&sweepReporter{detector: d, sweep: s.id, locks: []*vertex{origin}}).sendReports()
}

func (s *sweep) isRunning() bool { return s.detector.sweeps[s.id] == s }

func (s *sweep) isCollecting() bool { return len(s.unsent) > 0 }

// getSweepAge is exact only for a sweep of this shard.
func (d *Detector) getSweepAge(id sweepID) time.Duration {
	return max(d.host.Now()+d.clockOffset-time.Duration(id.startedAt), 0)
}

func (r *sweepReport) deliver(d *Detector) {
	s := d.sweeps[r.sweep]
	if s == nil || !s.isCollecting() || r.isUnsolicited && d.getSweepAge(s.id) > maxMergeAge {
		d.refuseReport(r)
		return
	}
	s.addReport(r)
}

func (d *Detector) refuseReport(report *sweepReport) {
	end := d.makeCancellation(report.sweep)
	for _, lock := range report.locks {
		end.locks = append(end.locks, lock.rankedLock)
	}
	if len(end.locks) > 0 {
		d.send(report.shard, &end)
	}
}

// makeCancellation leaves the sweep that replaces id the time to claim its locks.
func (d *Detector) makeCancellation(id sweepID) sweepEnd {
	return sweepEnd{sweep: id, isCanceled: true, cooldown: minCooldown + 2*d.getSweepAge(id)}
}

// mergeInto reports the origin to older, which cancels s. One plan then covers the locks of both.
func (s *sweep) mergeInto(older sweepID) {
	d := s.detector
	if claim, exists := d.findClaim(s.origin); exists && claim == s.id && s.canMerge {
		(&sweepReporter{detector: d, sweep: older, isUnsolicited: true, locks: []*vertex{s.origin}}).sendReports()
	}
}

func (s *sweep) addReport(report *sweepReport) {
	s.lastReportAt = s.detector.host.Now()
	s.isPlanStale = s.isPlanStale || len(report.locks) > 0
	var idleShards []ShardID
	if _, isAwaited := s.unsent[report.shard]; isAwaited && report.isLast {
		idleShards = append(idleShards, report.shard)
	}
	for index := range report.locks {
		s.graph.addLock(report.shard, &report.locks[index], func(wait *reportedWait) {
			for _, shard := range wait.heldShards {
				waiters, isAwaited := s.unsent[shard]
				if !isAwaited {
					idleShards = append(idleShards, shard)
				}
				s.unsent[shard] = append(waiters, wait.wait.Txn)
			}
		})
	}
	if report.hasOlderSweep {
		if s.mergeInto(report.olderSweep); !s.isRunning() {
			return
		}
	}
	s.peakAwaitedCount = max(s.peakAwaitedCount, len(s.unsent))
	for _, shard := range idleShards {
		s.sendNextRequest(shard)
	}
	if !s.isCollecting() {
		s.planOrFinish()
	}
}

// sendNextRequest keeps one request in flight for each shard, so that the waiters found meanwhile share the next.
func (s *sweep) sendNextRequest(shard ShardID) {
	waiters := s.unsent[shard]
	if len(waiters) == 0 {
		delete(s.unsent, shard)
		return
	}
	s.requestCount++
	s.detector.send(shard, &sweepRequest{sweep: s.id, waiters: takeBatch(&waiters)})
	s.unsent[shard] = waiters
}

func (s *sweep) scheduleCheck(delay time.Duration) {
	d := s.detector
	d.schedule(delay, func() {
		if !s.isRunning() {
			return
		}
		// PinDuration exceeds a round trip, and a report waits at most budgetWindow for its budget.
		if d.host.Now()-s.lastReportAt > d.options.PinDuration+budgetWindow {
			clear(s.unsent)
		}
		s.scheduleCheck(min(2*delay, maxCheckInterval))
		// While most shards are still answering, a plan would see only a sample, and choose more victims.
		if len(s.unsent) <= (s.peakAwaitedCount+1)/2 || delay == maxCheckInterval {
			s.planOrFinish()
		}
	})
}

// planOrFinish plans if the graph has grown, and otherwise ends a sweep that awaits no report.
func (s *sweep) planOrFinish() {
	switch {
	case s.isPlanning:
	case s.isPlanStale:
		s.plan, s.isPlanning, s.isPlanStale = newPlan(&s.graph), true, false
		s.continuePlan()
	case !s.isCollecting():
		s.finish()
	}
}

func (s *sweep) continuePlan() {
	if !s.isRunning() {
		return
	}
	s.isPlanning = !s.plan.chooseVictims(func(cycle []member) {
		s.detector.send(cycle[0].shard, &routedProbe{members: cycle})
	})
	if s.isPlanning {
		s.detector.schedule(yieldDelay, s.continuePlan)
	} else if !s.isCollecting() {
		s.planOrFinish()
	}
}

func (s *sweep) finish() {
	if s.plan != nil {
		s.plan.raiseRanks(s.graph.locks, s.detector.options.Random)
	}
	cooldown := minCooldown + time.Duration(s.graph.entryCount)*cooldownPerEntry + time.Duration(s.requestCount)*cooldownPerRequest
	s.releaseLocks(sweepEnd{sweep: s.id, cooldown: cooldown})
}

func (s *sweep) cancel() { s.releaseLocks(s.detector.makeCancellation(s.id)) }

// releaseLocks ends the sweep, and sends each shard a copy of template with its locks.
func (s *sweep) releaseLocks(template sweepEnd) {
	assertInvariant(s.isRunning(), "a sweep ends twice")
	delete(s.detector.sweeps, s.id)
	var shards []ShardID
	locks := map[ShardID][]rankedLock{}
	for _, lock := range s.graph.locks {
		if locks[lock.shard] == nil {
			shards = append(shards, lock.shard)
		}
		locks[lock.shard] = append(locks[lock.shard], lock.rankedLock)
	}
	for _, shard := range shards {
		end := template
		end.locks = locks[shard]
		s.detector.send(shard, &end)
	}
}
