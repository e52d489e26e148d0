package deadlock

import "time"

const (
	// A sweep that is still collecting plans with what it has after firstPlanDelay, and then at doubling intervals
	// of up to claimTimeout. So neither a long chain nor an unreachable shard delays the cycles near the origin.
	firstPlanDelay = 16 * time.Millisecond

	// The cooldown after a sweep grows with its graph, which bounds the share of time that sweeps take.
	minCooldown      = 2 * time.Millisecond
	maxCooldown      = 250 * time.Millisecond
	cooldownPerEntry = 4 * time.Microsecond
)

// sweep collects the locks from which its origin can be reached, which include those of every
// cycle through the origin. It runs on the origin's shard, and is discarded after its last plan.
type sweep struct {
	detector *Detector
	id       sweepID
	origin   *vertex
	graph    sweptGraph

	// unsent has an entry for each shard with an unanswered request: the waiters for its next request.
	unsent         map[ShardID][]TxnID
	lastReportAt   time.Duration
	hasOmittedLock bool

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
	}
	d.sweeps[s.id] = s
	s.scheduleCheck(firstPlanDelay)
	(&sweepReporter{detector: d, sweep: s.id, locks: []*vertex{origin}}).sendReports()
}

func (s *sweep) isRunning() bool { return s.detector.sweeps[s.id] == s }

func (r *sweepReport) deliver(d *Detector) {
	if s := d.sweeps[r.sweep]; s != nil {
		s.addReport(r)
	} else if len(r.locks) > 0 {
		end := &sweepEnd{sweep: r.sweep, cooldown: firstPlanDelay}
		for _, lock := range r.locks {
			end.locks = append(end.locks, lock.rankedLock)
		}
		d.send(r.shard, end)
	}
}

func (s *sweep) addReport(report *sweepReport) {
	s.lastReportAt = s.detector.host.Now()
	s.hasOmittedLock = s.hasOmittedLock || report.hasOmittedLock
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
	for _, shard := range idleShards {
		s.sendNextRequest(shard)
	}
	if len(s.unsent) == 0 {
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
		s.scheduleCheck(min(2*delay, claimTimeout))
		s.planOrFinish()
	})
}

// planOrFinish plans if the graph has grown, and otherwise ends a sweep that awaits no report.
func (s *sweep) planOrFinish() {
	switch {
	case s.isPlanning:
	case s.isPlanStale:
		s.plan, s.isPlanning, s.isPlanStale = newPlan(&s.graph), true, false
		s.continuePlan()
	case len(s.unsent) == 0:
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
	} else if len(s.unsent) == 0 {
		s.planOrFinish()
	}
}

func (s *sweep) finish() {
	if s.plan != nil {
		s.plan.raiseRanks(s.graph.locks, s.detector.options.Random)
	}
	// The ranks may be out of order with those of the omitted locks. One more sweep corrects all of them at once.
	if state := &s.origin.suspension; s.hasOmittedLock && state.isSuspended {
		state.needsSweep = true
	}
	s.releaseLocks(minCooldown + time.Duration(s.graph.entryCount)*cooldownPerEntry)
}

// cancel ends the sweep without ranks. The cooldown lets the sweep that replaces it claim its locks.
func (s *sweep) cancel() { s.releaseLocks(firstPlanDelay) }

func (s *sweep) releaseLocks(cooldown time.Duration) {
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
		s.detector.send(shard, &sweepEnd{sweep: s.id, cooldown: cooldown, locks: locks[shard]})
	}
}
