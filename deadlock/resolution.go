package deadlock

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
)

const (
	// maxAttempts bounds the rounds of pins for one candidate. Detection then starts again.
	maxAttempts = 4
	// maxShortcutMembers is the longest cycle that is searched for a shorter one among its members.
	maxShortcutMembers = 64
)

// resolution is the resolver's state for one candidate cycle.
type resolution struct {
	bulkFlag
	victim *waitState
	// members starts with the victim. Each waits for the next, cyclically.
	members      []member
	attemptCount int
	// isQueued is set while a bulk resolution waits in the resolutionQueue, as it does before each attempt.
	isQueued bool
	// isDeclared is set once a probe has returned along members. Until then the cycle is only suspected.
	isDeclared    bool
	isPlanned     bool
	isFencedEarly bool // see suspectedCycle
	hasExpired    bool // in any attempt

	// The remaining fields describe the current attempt.
	attempt       AttemptID
	round         uint64        // of the resolutionQueue, if isBulk is set
	sentAt        time.Duration // of the latest step: the probe, the fence requests or the pin requests
	expiryTimer   *timers.Timer
	pinDuration   time.Duration // the shortest that was requested or that any shard promised
	shards        []ShardID     // empty until the pins are requested
	pendingShards []ShardID
	edges         []CertificateEdge
}

// getWeight returns the number of shards that must fence and release the victim.
func (r *resolution) getWeight() int { return max(len(r.victim.HeldShards), 1) }

// compareMembers is the total order whose minimum is the victim.
func compareMembers(left, right member) int {
	switch {
	case left.priority != right.priority:
		return cmp.Compare(left.priority, right.priority)
	case left.age != right.age:
		return cmp.Compare(right.age, left.age)
	}
	return right.wait.Txn.Compare(left.wait.Txn)
}

func compareAttempts(left, right AttemptID) int { return cmp.Compare(left.Number, right.Number) }

// resolver runs the attempts for the cycles whose victims wait on this shard, and decides the aborts.
type resolver struct {
	env            *environment
	graph          *lockGraph
	chaser         *chaser
	retrier        *retrier
	upgrades       *upgradePairer
	fenceRequester *fenceRequester

	attempts map[AttemptID]*resolution
	queue    *resolutionQueue // of Options.Scheduler
	// blockedBacklog has the victims whose fences have timed out, and backlog the others. The former
	// may wait for an unreachable shard, and come back again and again, so they must delay no other (P3).
	backlog, blockedBacklog resolutionBacklog
	durations               pinDurations
	// urgentUpgraderCount is the number of attempts that are not bulk, and whose victim is an upgrader.
	urgentUpgraderCount int
	// lastExpiredAttempt identifies the late replies to attempts that have been forgotten.
	lastExpiredAttempt AttemptID
}

func (s *resolver) startResolution(r *resolution, flag bulkFlag) {
	r.bulkFlag = flag
	if r.isBulk {
		s.queueResolution(r)
		return
	}
	if len(r.victim.resolutions) == 1 {
		s.retrier.presumeVictim(r.victim)
	}
	s.startAttempt(r)
}

func (s *resolver) queueResolution(r *resolution) {
	if r.victim.fences.hasTimedOut && !r.victim.hasAllFences() {
		s.queue.addResolution(&s.blockedBacklog, r)
	} else {
		s.queue.addResolution(&s.backlog, r)
	}
}

// startQueuedAttempt implements resolutionQueue.start.
func (s *resolver) startQueuedAttempt(r *resolution) (isStarted bool) {
	if s.env.isClosed || !r.victim.isPending() {
		return false
	}
	r.isQueued = false
	s.startAttempt(r)
	return true
}

// startAttempt sends the probe of a suspected cycle, and requests the fences and pins that need not wait for it.
func (s *resolver) startAttempt(r *resolution) {
	attempt := AttemptID{Resolver: s.env.shard, Number: s.env.takeNumber()}
	s.attempts[attempt] = r
	if !r.isBulk && r.victim.IsUpgrade {
		s.urgentUpgraderCount++
	}
	r.attemptCount++
	r.attempt = attempt
	r.sentAt = s.env.host.Now()
	r.pinDuration = s.env.options.PinDuration
	r.shards, r.pendingShards = nil, nil

	if r.isDeclared || r.isFencedEarly {
		s.fenceRequester.requestFences(r.victim, r.bulkFlag)
	}
	if !r.isDeclared {
		s.sendRoutedProbe(routedProbe{bulkFlag: r.bulkFlag, members: r.members})
	}
	s.requestPinsIfReady(r)
	s.scheduleExpiry(r, s.env.options.PinDuration)
}

// requestPinsIfReady lets a bulk resolution wait for its fences, which can queue for longer than a pin lasts.
func (s *resolver) requestPinsIfReady(r *resolution) {
	if r.isQueued || !r.isDeclared || len(r.shards) > 0 || r.isBulk && !r.victim.hasAllFences() {
		return
	}
	r.sentAt = s.env.host.Now()
	r.pinDuration = s.durations.chooseDuration(r)
	r.edges = make([]CertificateEdge, len(r.members))
	var memberTxns []TxnID
	if count := len(r.members); count > 2 && count <= maxShortcutMembers {
		for _, member := range r.members {
			memberTxns = append(memberTxns, member.wait.Txn)
		}
	}
	requests := map[ShardID]*pinRequest{}
	for index, member := range r.members {
		request := requests[member.shard]
		if request == nil {
			request = &pinRequest{bulkFlag: r.bulkFlag, attempt: r.attempt, victim: r.victim.ID.Txn, duration: r.pinDuration, members: memberTxns}
			request.isAbbreviated = len(r.members) > MaxUnabbreviatedMembers
			requests[member.shard] = request
			r.shards = append(r.shards, member.shard)
		}
		holder := r.members[(index+1)%len(r.members)].wait.Txn
		request.edges = append(request.edges, edgeClaim{waiter: member.wait, holder: holder})
	}
	r.pendingShards = slices.Clone(r.shards)
	for _, shard := range r.shards {
		s.env.send(shard, requests[shard])
	}
}

func (s *resolver) scheduleExpiry(r *resolution, delay time.Duration) {
	r.expiryTimer = s.env.timeouts.startTimeout(delay, func() { s.expireAttempt(r) })
}

func (s *resolver) expireAttempt(r *resolution) {
	if remaining := r.sentAt + max(r.pinDuration, s.env.options.PinDuration) - s.env.host.Now(); remaining > 0 {
		s.scheduleExpiry(r, min(remaining, s.env.options.PinDuration)) // A reply can shorten r.pinDuration.
		return
	}
	elapsed, isWaitingForFences := s.env.host.Now()-r.sentAt, r.isBulk && r.isDeclared && len(r.shards) == 0
	if !r.isDeclared && elapsed < s.queue.getProbeTimeout() || isWaitingForFences && !r.isPlanned && elapsed < upgradeFenceTimeout {
		s.scheduleExpiry(r, s.env.options.PinDuration)
		return
	}
	s.lastExpiredAttempt, r.hasExpired = r.attempt, true
	r.victim.fences.hasTimedOut = (r.isDeclared || r.isFencedEarly) && !r.victim.hasAllFences()
	s.durations.observeExpiry(r)
	if r.attemptCount == maxAttempts {
		s.finishResolution(r, false)
		return
	}
	s.endAttempt(r, false)
	if r.isBulk {
		s.queueResolution(r)
		s.chaser.restoreRankOrder(r.victim, 0)
	} else {
		s.startAttempt(r)
	}
}

func (s *resolver) endAttempt(r *resolution, isBroken bool) {
	if r.isQueued {
		r.isQueued = false
		return
	}
	delete(s.attempts, r.attempt)
	r.expiryTimer.Stop()
	message := &unpin{bulkFlag: r.bulkFlag, attempt: r.attempt, isBroken: isBroken}
	for _, shard := range r.shards {
		s.env.send(shard, message)
	}
	if r.isBulk {
		s.queue.finishAttempt(r)
	} else if r.victim.IsUpgrade {
		s.urgentUpgraderCount--
	}
}

func (s *resolver) finishResolution(r *resolution, isBroken bool) {
	victim := r.victim
	victim.resolutions = deleteElement(victim.resolutions, r)
	victim.isDecisionDeferred = victim.isDecisionDeferred && len(victim.resolutions) > 0
	s.endAttempt(r, isBroken)
	if isBroken {
		return
	}
	if victim.IsUpgrade {
		s.upgrades.retryUpgrader(victim)
	} else if r.isBulk && victim.vertex.suspension.isSuspended {
		victim.vertex.suspension.needsSweep = true
	}
	if r.isBulk || s.graph.isPresumedVictim(victim) {
		s.retrier.retryDetection(victim.ID, false)
	}
}
