package deadlock

import "time"

const (
	// A backlog is resolved in backlogRoundCount rounds, within the limits on their size, which is a sum of resolution.getWeight.
	backlogRoundCount = 8
	maxRoundSize      = 4096
	// maxUpgradeRoundSize applies without plans. Upgraders load only their own host, and a larger round outlasts a slow sync.
	maxUpgradeRoundSize = 16384
	// A round has at least minRoundSize for each Detector with a backlog, up to maxCountedBacklogs of them.
	minRoundSize       = 120
	maxCountedBacklogs = 24
	// Late replies halve a round up to maxHalvings times, at which nothing starts.
	maxHalvings = 7
	// A tick, and any other event, start at most this many, so that a large round begins over several turns of the host.
	maxStartsPerTick  = 1024
	maxStartsPerEvent = 2
	// A queue counts as congested for congestedTickCount ticks after a slow reply.
	congestedTickCount = 4
	// A routedProbe is repeated after probeTimeout, or during congestion after maxProbeTimeout.
	probeTimeout    = 500 * time.Millisecond
	maxProbeTimeout = 8 * time.Second
	roundTripHops   = 2
	// upgradeFenceTimeout applies to a bulk attempt for an upgrader until it has its fences. It holds no pin
	// before that, and an expiry after one slow sync would halve several rounds.
	upgradeFenceTimeout = 750 * time.Millisecond
	// maxUrgentVictims is the size of a plan, or of a backlog of upgraders, beyond which resolutions use bulk messages.
	maxUrgentVictims = 32
	// maxUrgentEdges likewise limits the contended locks that the victims of a plan hold.
	maxUrgentEdges = 512
	// maxUrgentVictimsInBurst applies to graphs with minDenseEntries holders and waits; see sweep.getMaxUrgentCount.
	maxUrgentVictimsInBurst, minDenseEntries = 2, 256
)

// resolutionBacklog has the queued resolutions of one Detector.
type resolutionBacklog struct {
	// start begins an attempt, unless its resolution is about to end.
	start func(*resolution) (isStarted bool)
	// waiting may contain resolutions that have ended, whose isQueued is false.
	waiting []*resolution
}

// resolutionQueue paces the resolutions that arrive in bulk, from a plan or from the upgraders of a lock. If
// they all began at once, their messages would queue for longer than their pins last, and none would finish.
type resolutionQueue struct {
	tickInterval time.Duration
	schedule     func(delay time.Duration, callback func())

	// turns has exactly the backlogs that are not empty. They take turns, so a long one does not delay the others.
	turns []*resolutionBacklog
	// peakWeight is the largest waitingWeight since that was last zero at a tick.
	waitingWeight, peakWeight int
	// peakBacklogCount is the largest length of turns in the same period.
	peakBacklogCount int
	// hasPlans is set from the first planned resolution until a tick finds the queue idle.
	hasPlans bool
	// runningWeight is that of the attempts that began in the current round and have not ended. Attempts of
	// earlier rounds do not count, so that those which wait for an unreachable shard cannot block the queue.
	runningWeight int
	round         uint64
	// Unlike a missing reply, a delayed one shows congestion. hasSlowReply is set if one since the last tick took over
	// tickInterval, which prolongs the round. hasLateReply is set if one came after its attempt had expired.
	hasSlowReply, hasLateReply bool
	// halvingCount rises at each tick with a late reply, and falls at each tick without a slow one. It can reduce a round
	// to nothing, and outlasts the backlog: one attempt from each of many shards can be too much for their shared CPU.
	halvingCount            int
	remainingCongestedTicks int
	isTickScheduled         bool
}

func (q *resolutionQueue) getRoundSize() int {
	if q.halvingCount == maxHalvings {
		return 0
	}
	minSize := minRoundSize * min(q.peakBacklogCount, maxCountedBacklogs)
	maxSize := maxUpgradeRoundSize
	if q.hasPlans {
		maxSize = maxRoundSize
	}
	return min(max(q.peakWeight/backlogRoundCount, minSize), maxSize) >> q.halvingCount
}

func (q *resolutionQueue) isBusy() bool { return q.runningWeight+q.waitingWeight > 0 }

func (q *resolutionQueue) isCongested() bool {
	return (q.hasSlowReply || q.remainingCongestedTicks > 0) && q.isBusy()
}

func (q *resolutionQueue) getProbeTimeout() time.Duration {
	if q.isCongested() {
		return maxProbeTimeout
	}
	return probeTimeout
}

func (q *resolutionQueue) addResolution(backlog *resolutionBacklog, r *resolution) {
	if len(backlog.waiting) == 0 {
		q.turns = append(q.turns, backlog)
	}
	r.isQueued, q.hasPlans = true, q.hasPlans || r.isPlanned
	backlog.waiting = append(backlog.waiting, r)
	q.waitingWeight += r.getWeight()
	q.peakWeight = max(q.peakWeight, q.waitingWeight)
	q.peakBacklogCount = max(q.peakBacklogCount, len(q.turns))
	q.scheduleTick()
	q.startAttempts(maxStartsPerEvent)
}

func (q *resolutionQueue) startAttempts(maxCount int) {
	for maxCount > 0 && len(q.turns) > 0 && q.runningWeight < q.getRoundSize() {
		backlog := takeFirst(&q.turns)
		r := takeFirst(&backlog.waiting)
		if len(backlog.waiting) > 0 {
			q.turns = append(q.turns, backlog)
		}
		q.waitingWeight -= r.getWeight()
		if r.isQueued && backlog.start(r) {
			r.round = q.round
			q.runningWeight += r.getWeight()
			maxCount--
		}
	}
}

// finishAttempt runs at the end of each attempt that the queue has started.
func (q *resolutionQueue) finishAttempt(r *resolution) {
	if r.round == q.round {
		assertInvariant(q.runningWeight > 0, "a queued attempt ends twice")
		q.runningWeight -= r.getWeight()
		q.startAttempts(maxStartsPerEvent)
	}
}

// observeReply notes that r has got a reply, or its probe, after hopCount hops.
func (q *resolutionQueue) observeReply(r *resolution, now time.Duration, hopCount int) {
	if !r.isBulk {
		return
	}
	if !r.isQueued {
		q.hasSlowReply = q.hasSlowReply || now-r.sentAt > q.tickInterval*time.Duration(hopCount)/roundTripHops
	} else if r.attemptCount > 0 && r.isPlanned {
		// An upgrader's edges are local, so its late fence is still useful, and no pin has expired for it.
		q.observeLateReply()
	}
}

// observeLateReply notes a reply to an attempt that has expired.
func (q *resolutionQueue) observeLateReply() { q.hasSlowReply, q.hasLateReply = true, true }

func (q *resolutionQueue) scheduleTick() {
	if !q.isTickScheduled {
		q.isTickScheduled = true
		q.schedule(q.tickInterval, q.handleTick)
	}
}

func (q *resolutionQueue) handleTick() {
	q.hasPlans = q.hasPlans && q.isBusy()
	switch {
	case q.hasSlowReply:
		q.remainingCongestedTicks = congestedTickCount
		if q.hasLateReply && q.halvingCount < maxHalvings {
			q.halvingCount++
		}
	case q.remainingCongestedTicks > 0:
		q.remainingCongestedTicks--
		q.halvingCount = max(q.halvingCount-1, 0)
	default:
		q.round++
		q.runningWeight, q.halvingCount = 0, max(q.halvingCount-1, 0)
	}
	q.hasSlowReply, q.hasLateReply, q.isTickScheduled = false, false, false
	if q.waitingWeight == 0 {
		q.peakWeight, q.peakBacklogCount = 0, 0
	}
	if q.isBusy() || q.halvingCount > 0 || q.remainingCongestedTicks > 0 {
		q.scheduleTick()
		q.startAttempts(maxStartsPerTick)
	}
}
