package deadlock

import (
	"math/bits"
	"time"
)

const (
	// A backlog is resolved in backlogRoundCount rounds, within the limits on their size.
	backlogRoundCount = 8
	minRoundSize      = 32
	maxRoundSize      = 4096
	// A tick, and the end of an attempt, start at most this many, so that a large round begins over several turns of the host.
	maxStartsPerTick = 1024
	maxStartsPerEnd  = 2
	// A queue counts as congested for congestedTickCount ticks after a slow reply.
	congestedTickCount = 4
	// A routedProbe is repeated after probeTimeout, or during congestion after maxProbeTimeout.
	probeTimeout    = 500 * time.Millisecond
	maxProbeTimeout = 8 * time.Second
	roundTripHops   = 2
	// maxUrgentVictims is the size of a plan, or of a backlog of upgraders, beyond which resolutions use bulk messages.
	maxUrgentVictims = 32
)

// resolutionQueue paces the resolutions that arrive in bulk, from a plan or from the upgraders of a lock. If
// they all began at once, their messages would queue for longer than their pins last, and none would finish.
type resolutionQueue struct {
	tickInterval time.Duration
	schedule     func(delay time.Duration, callback func())
	// start begins an attempt, unless its resolution is about to end.
	start func(*resolution) (isStarted bool)

	// waiting may contain resolutions that have ended, whose isQueued is false.
	waiting []*resolution
	// peakLength is the largest length of waiting since it was last empty at a tick.
	peakLength int
	// runningCount is the number of attempts that began in the current round and have not ended. Attempts of
	// earlier rounds do not count, so that those which wait for an unreachable shard cannot block the queue.
	runningCount int
	round        uint64
	// Unlike a missing reply, a delayed one shows congestion. hasSlowReply is set if one since the last tick took over
	// tickInterval, which prolongs the round. hasLateReply is set if one came after its attempt had expired.
	hasSlowReply, hasLateReply bool
	// halvingCount rises at each tick with a late reply, and falls at each tick without a slow one. It can reduce a round
	// to nothing, and outlasts the backlog: one attempt from each of many shards can be too much for their shared CPU.
	halvingCount int
	// lastExpiredAttempt identifies the late replies to attempts that have been forgotten.
	lastExpiredAttempt      AttemptID
	remainingCongestedTicks int
	isTickScheduled         bool
}

func (q *resolutionQueue) getRoundSize() int {
	return min(max(q.peakLength/backlogRoundCount, minRoundSize), maxRoundSize) >> q.halvingCount
}

func (q *resolutionQueue) isCongested() bool {
	return (q.hasSlowReply || q.remainingCongestedTicks > 0) && q.runningCount+len(q.waiting) > 0
}

func (q *resolutionQueue) getProbeTimeout() time.Duration {
	if q.isCongested() {
		return maxProbeTimeout
	}
	return probeTimeout
}

func (q *resolutionQueue) addResolution(r *resolution) {
	r.isQueued = true
	q.waiting = append(q.waiting, r)
	q.peakLength = max(q.peakLength, len(q.waiting))
	q.scheduleTick()
	q.startAttempts(1)
}

func (q *resolutionQueue) startAttempts(maxCount int) {
	for maxCount > 0 && len(q.waiting) > 0 && q.runningCount < q.getRoundSize() {
		r := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		if r.isQueued && q.start(r) {
			r.round = q.round
			q.runningCount++
			maxCount--
		}
	}
}

// finishAttempt runs at the end of each attempt that the queue has started.
func (q *resolutionQueue) finishAttempt(r *resolution) {
	if r.round == q.round {
		assertInvariant(q.runningCount > 0, "a queued attempt ends twice")
		q.runningCount--
		q.startAttempts(maxStartsPerEnd)
	}
}

// observeReply notes that r has got a reply, or its probe, after hopCount hops.
func (q *resolutionQueue) observeReply(r *resolution, now time.Duration, hopCount int) {
	if !r.isBulk {
		return
	}
	if !r.isQueued {
		q.hasSlowReply = q.hasSlowReply || now-r.sentAt > q.tickInterval*time.Duration(hopCount)/roundTripHops
	} else if r.attemptCount > 0 {
		q.hasSlowReply, q.hasLateReply = true, true
	}
}

// observeUnexpectedReply notes a pin reply to an attempt that has ended.
func (q *resolutionQueue) observeUnexpectedReply(attempt AttemptID) {
	if attempt.Number <= q.lastExpiredAttempt.Number {
		q.hasSlowReply, q.hasLateReply = true, true
	}
}

func (q *resolutionQueue) scheduleTick() {
	if !q.isTickScheduled {
		q.isTickScheduled = true
		q.schedule(q.tickInterval, q.handleTick)
	}
}

func (q *resolutionQueue) handleTick() {
	switch {
	case q.hasSlowReply:
		q.remainingCongestedTicks = congestedTickCount
		if q.hasLateReply && q.getRoundSize() > 0 {
			q.halvingCount++
		}
	case q.remainingCongestedTicks > 0:
		q.remainingCongestedTicks--
		q.halvingCount = max(q.halvingCount-1, 0)
	default:
		q.round++
		q.runningCount, q.halvingCount = 0, max(q.halvingCount-1, 0)
	}
	q.hasSlowReply, q.hasLateReply, q.isTickScheduled = false, false, false
	if len(q.waiting) == 0 {
		q.waiting, q.peakLength, q.halvingCount = nil, 0, min(q.halvingCount, bits.Len(minRoundSize))
	}
	if len(q.waiting) > 0 || q.runningCount > 0 || q.halvingCount > 0 || q.remainingCongestedTicks > 0 {
		q.scheduleTick()
		q.startAttempts(maxStartsPerTick)
	}
}
