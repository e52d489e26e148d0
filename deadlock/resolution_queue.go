package deadlock

const (
	// A backlog is resolved in backlogRoundCount rounds, within the limits on their size.
	backlogRoundCount = 8
	minRoundSize      = 4
	maxRoundSize      = 1024
)

// resolutionQueue paces the resolutions that arrive in bulk, from a plan or from the upgraders of a lock. If
// they all began at once, their messages would queue for longer than their pins last, and none would finish.
type resolutionQueue struct {
	// waiting may contain resolutions that have ended, whose isQueued is false.
	waiting []*resolution
	// peakLength is the largest length of waiting since it was last empty at a tick.
	peakLength int
	// runningCount is the number of attempts that began in the current round and have not ended. Attempts of
	// earlier rounds do not count, so that those which wait for an unreachable shard cannot block the queue.
	runningCount int
	round        uint64
	// Unlike a missing pin reply, a delayed one shows congestion. hasSlowReply is set if one since the last tick took over
	// half of PinDuration, which prolongs the round. hasLateReply is set if one came after its attempt had expired.
	hasSlowReply, hasLateReply bool
	// halvingCount rises at each tick with a late reply, and falls at each tick without a slow one.
	halvingCount int
	// lastExpiredAttempt identifies the late replies to attempts that have been forgotten.
	lastExpiredAttempt AttemptID
	isTickScheduled    bool
}

func (q *resolutionQueue) getRoundSize() int {
	return min(max(q.peakLength/backlogRoundCount, minRoundSize), maxRoundSize) >> q.halvingCount
}

func (d *Detector) queueResolution(r *resolution) {
	q := &d.queue
	r.isQueued = true
	q.waiting = append(q.waiting, r)
	q.peakLength = max(q.peakLength, len(q.waiting))
	d.scheduleQueueTick()
	d.startQueuedResolutions()
}

func (d *Detector) startQueuedResolutions() {
	for q := &d.queue; len(q.waiting) > 0 && q.runningCount < q.getRoundSize() && !d.isClosed; {
		r := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		if !r.isQueued || !d.isPending(r.victim) {
			continue
		}
		r.isQueued, r.round = false, q.round
		q.runningCount++
		if r.attemptCount == 0 {
			d.presumeVictim(r.victim)
		}
		d.startAttempt(r)
	}
}

// observePinReply notes the delay of a reply to attempt.
func (d *Detector) observePinReply(attempt AttemptID) {
	q := &d.queue
	if r := d.attempts[attempt]; r != nil {
		q.hasSlowReply = q.hasSlowReply || d.host.Now()-r.sentAt > d.options.PinDuration/2
	} else if attempt.Number <= q.lastExpiredAttempt.Number {
		q.hasSlowReply, q.hasLateReply = true, true
	}
}

// finishQueuedAttempt runs at the end of each attempt that startQueuedResolutions began.
func (d *Detector) finishQueuedAttempt(r *resolution) {
	if q := &d.queue; r.round == q.round {
		assertInvariant(q.runningCount > 0, "a queued attempt ends twice")
		q.runningCount--
		d.startQueuedResolutions()
	}
}

func (d *Detector) scheduleQueueTick() {
	if !d.queue.isTickScheduled {
		d.queue.isTickScheduled = true
		d.schedule(d.options.PinDuration/2, d.handleQueueTick)
	}
}

func (d *Detector) handleQueueTick() {
	q := &d.queue
	switch {
	case !q.hasSlowReply:
		q.round++
		q.runningCount, q.halvingCount = 0, max(q.halvingCount-1, 0)
	case q.hasLateReply && q.getRoundSize() > 1:
		q.halvingCount++
	}
	q.hasSlowReply, q.hasLateReply, q.isTickScheduled = false, false, false
	if len(q.waiting) == 0 {
		q.waiting, q.peakLength, q.halvingCount = nil, 0, 0
		return
	}
	d.scheduleQueueTick()
	d.startQueuedResolutions()
}
