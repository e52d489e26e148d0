package deadlock

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/seededbug"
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
	pinDuration   time.Duration // the shortest that any shard promised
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

// startQueuedAttempt implements resolutionQueue.start.
func (d *Detector) startQueuedAttempt(r *resolution) (isStarted bool) {
	if d.isClosed || !r.victim.isPending() {
		return false
	}
	r.isQueued = false
	d.startAttempt(r)
	return true
}

// startAttempt sends the probe of a suspected cycle, and requests the fences and pins that need not wait for it.
func (d *Detector) startAttempt(r *resolution) {
	attempt := AttemptID{Resolver: d.options.Shard, Number: d.takeNumber()}
	d.attempts[attempt] = r
	r.attemptCount++
	r.attempt = attempt
	r.sentAt = d.host.Now()
	r.pinDuration = d.options.PinDuration
	r.shards, r.pendingShards = nil, nil

	if r.isDeclared || r.isFencedEarly {
		d.requestFences(r.victim, r.bulkFlag)
	}
	if !r.isDeclared {
		d.sendRoutedProbe(routedProbe{bulkFlag: r.bulkFlag, members: r.members})
	}
	d.requestPinsIfReady(r)
	d.scheduleExpiry(r, d.options.PinDuration)
}

// requestPinsIfReady lets a bulk resolution wait for its fences, which can queue for longer than a pin lasts.
func (d *Detector) requestPinsIfReady(r *resolution) {
	if r.isQueued || !r.isDeclared || len(r.shards) > 0 || r.isBulk && !r.victim.hasAllFences() {
		return
	}
	r.sentAt = d.host.Now()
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
			request = &pinRequest{bulkFlag: r.bulkFlag, attempt: r.attempt, victim: r.victim.ID.Txn, members: memberTxns}
			requests[member.shard] = request
			r.shards = append(r.shards, member.shard)
		}
		holder := r.members[(index+1)%len(r.members)].wait.Txn
		request.edges = append(request.edges, edgeClaim{waiter: member.wait, holder: holder})
	}
	r.pendingShards = slices.Clone(r.shards)
	for _, shard := range r.shards {
		d.send(shard, requests[shard])
	}
}

func (d *Detector) scheduleExpiry(r *resolution, delay time.Duration) {
	r.expiryTimer = d.timeouts.startTimeout(delay, func() { d.expireAttempt(r) })
}

func (d *Detector) expireAttempt(r *resolution) {
	if remaining := r.sentAt + d.options.PinDuration - d.host.Now(); remaining > 0 {
		d.scheduleExpiry(r, remaining)
		return
	}
	elapsed, isWaitingForFences := d.host.Now()-r.sentAt, r.isBulk && r.isDeclared && len(r.shards) == 0
	if !r.isDeclared && elapsed < d.queue.getProbeTimeout() || isWaitingForFences && !r.isPlanned && elapsed < upgradeFenceTimeout {
		d.scheduleExpiry(r, d.options.PinDuration)
		return
	}
	d.lastExpiredAttempt, r.hasExpired = r.attempt, true
	if r.attemptCount == maxAttempts {
		d.finishResolution(r, false)
		return
	}
	d.endAttempt(r, false)
	if r.isBulk {
		d.queue.addResolution(&d.backlog, r)
		d.restoreRankOrder(r.victim, 0)
	} else {
		d.startAttempt(r)
	}
}

func (d *Detector) endAttempt(r *resolution, isBroken bool) {
	if r.isQueued {
		r.isQueued = false
		return
	}
	delete(d.attempts, r.attempt)
	r.expiryTimer.Stop()
	message := &unpin{bulkFlag: r.bulkFlag, attempt: r.attempt, isBroken: isBroken}
	for _, shard := range r.shards {
		d.send(shard, message)
	}
	if r.isBulk {
		d.queue.finishAttempt(r)
	}
}

func (d *Detector) finishResolution(r *resolution, isBroken bool) {
	victim := r.victim
	victim.resolutions = deleteElement(victim.resolutions, r)
	victim.isDecisionDeferred = victim.isDecisionDeferred && len(victim.resolutions) > 0
	d.endAttempt(r, isBroken)
	if isBroken {
		return
	}
	if victim.IsUpgrade {
		d.retryUpgrader(victim)
	} else if r.isBulk && victim.vertex.suspension.isSuspended {
		victim.vertex.suspension.needsSweep = true
	}
	if r.isBulk || d.isPresumedVictim(victim) {
		d.retryDetection(victim.ID, false)
	}
}

func (p *pinReply) deliver(d *Detector) {
	r := d.attempts[p.attempt]
	if r == nil {
		if p.attempt.Number <= d.lastExpiredAttempt.Number {
			d.queue.observeLateReply()
		}
		return
	}
	d.queue.observeReply(r, d.host.Now(), roundTripHops)
	if !slices.Contains(r.pendingShards, p.shard) {
		return
	}
	edges := p.edges
	for index, member := range r.members {
		if member.shard != p.shard {
			continue
		}
		if len(edges) == 0 || edges[0].Waiter != member.wait {
			d.finishResolution(r, false)
			return
		}
		r.edges[index], edges = edges[0], edges[1:]
	}
	r.pinDuration = min(r.pinDuration, p.duration)
	r.pendingShards = deleteElement(r.pendingShards, p.shard)
	d.decideIfReady(r.victim)
}

// deliver replaces a cycle by a shorter one among its members, so that one victim breaks both.
func (s *shortcut) deliver(d *Detector) {
	r := d.attempts[s.attempt]
	if r == nil {
		return
	}
	d.finishResolution(r, false)
	count := len(r.members)
	first := slices.IndexFunc(r.members, func(m member) bool { return m.wait.Txn == s.edge.holder })
	last := slices.IndexFunc(r.members, func(m member) bool { return m.wait == s.edge.waiter })
	if first >= 0 && last >= 0 {
		rotated := slices.Concat(r.members[first:], r.members[:first])
		members := rotated[:(last-first+count)%count+1]
		d.send(slices.MinFunc(members, compareMembers).shard, &suspectedCycle{members: members, isFencedEarly: true})
	}
}

// decideIfReady aborts victim if one of its resolutions has every fence and unexpired pin.
// It waits for a resolution with another victim that has pinned this wait. That victim is
// lower in the total order, so resolutions never wait for each other in a cycle.
func (d *Detector) decideIfReady(victim *waitState) {
	now := d.host.Now()
	index := slices.IndexFunc(victim.resolutions, func(r *resolution) bool {
		// Each pin began after sentAt, so it lasts at least this long on this clock.
		validFor := time.Duration(float64(r.pinDuration) * (1 - d.options.MaxClockDrift))
		return !r.isQueued && len(r.shards) > 0 && len(r.pendingShards) == 0 && now-r.sentAt < validFor
	})
	if index < 0 || !victim.hasAllFences() {
		return
	}
	victim.isDecisionDeferred = victim.otherVictimPinCount > 0 && !seededbug.IsActive(seededbug.TwoVictims)
	if victim.isDecisionDeferred {
		return
	}
	r := victim.resolutions[index]
	assertInvariant(r.isDeclared, "no probe has returned along the cycle of a victim")
	assertInvariant(r.edges[0].Waiter == victim.ID && victim.isPending(), "the victim is not the pending first waiter of its cycle")
	// Abort calls RemoveWait, which must not unpin before the releases are sent.
	resolutions := victim.resolutions
	victim.resolutions = nil
	d.host.Abort(&Certificate{Attempt: r.attempt, PinnedFor: now - r.sentAt, Edges: r.edges}, victim.HeldShards)
	assertInvariant(!victim.isPending(), "LockTable.Abort returned without a call of RemoveWait for the victim")

	release := &releaseRequest{r.bulkFlag, VictimRelease{Victim: victim.ID.Txn, Survivor: r.members[len(r.members)-1].wait}}
	for _, edge := range r.edges {
		release.ClosedAt = max(release.ClosedAt, edge.WaitedAt)
	}
	for _, shard := range victim.HeldShards {
		d.send(shard, release)
	}
	for _, ended := range resolutions {
		d.endAttempt(ended, true)
	}
}

func (r *releaseRequest) deliver(d *Detector) { d.host.ReleaseVictim(r.VictimRelease) }
