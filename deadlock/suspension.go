package deadlock

import (
	"slices"
	"time"
)

const (
	// maxSweepJitter spreads the sweeps of locks that are suspended together, so that the first claims the others.
	maxSweepJitter = 2 * time.Millisecond
	// While maxRunningSweeps run on its Scheduler, a lock delays its own by up to maxSweepDelay, since one of those may claim it.
	// It does so at most maxSweepDelays times, because they may all wait for an unreachable shard (P3).
	maxRunningSweeps, maxSweepDelays = 4, 16
	maxSweepDelay                    = 32 * time.Millisecond
	// claimTimeout is how long a lock waits for the end of a sweep whose shard is slow or has failed.
	claimTimeout = 500 * time.Millisecond
	// maxSweepAttempts is how often a widely shared lock sweeps in vain before it resumes anyway. Sweeps
	// time out behind a backlog of probes, and resuming at once would add to that backlog.
	maxSweepAttempts = 4
	// During bulk resolutions, a widely shared lock lets postponementFactor cooldowns pass after a sweep. That follows the size of its
	// own graph, and not the backlog of all graphs, which its cycles cannot wait for (P3). It checks again after each postponementInterval.
	postponementFactor   = 24
	maxPostponement      = time.Second
	postponementInterval = 50 * time.Millisecond
	// maxOpenSweeps bounds suspension.openSweeps, since the end of a sweep can be lost.
	maxOpenSweeps = 32
)

// suspension is a lock's state toward sweeps.
//
//	probing ---- over budget, or on several cycles ----> suspended --+ at pausedUntil, otherwise:
//	probing <-- at pausedUntil, if within budget and --- suspended <-+ starts a sweep
//	            no further sweep is needed
//
// A suspended lock still rises above each probe that arrives, but sends none. It launches one when it
// resumes, so a sweep that fails or plans wrongly can delay the detection of a cycle, and cannot prevent it.
type suspension struct {
	isSuspended bool
	// needsSweep is set if the lock has withheld a probe, or is widely shared and has gained an edge, since it last reported to a sweep.
	needsSweep bool
	// remainingAttempts is positive until a sweep of the lock is complete, or maxSweepAttempts have been made.
	remainingAttempts int8
	sweepDelayCount   uint8
	// claim is the sweep that the lock is part of, if isClaimed is set and pausedUntil has not passed.
	isClaimed bool
	claim     sweepID
	// openSweeps have claimed the lock and have not ended. None may claim it again after losing it: a slow
	// sweep would then never end, and would keep taking the lock from the sweeps that have current data.
	openSweeps []sweepID
	// reportedAt is when the lock last listed its waits for claim, or zero.
	reportedAt time.Duration
	// pausedUntil is the end of the claim, or of the cooldown after it.
	pausedUntil time.Duration
	// postponedUntil replaces pausedUntil during bulk resolutions; see postponementFactor.
	postponedUntil time.Duration
	// timerNumber identifies the only valid timer of scheduleResumption.
	timerNumber uint32
}

func (s *suspension) wasClaimedBy(id sweepID) bool {
	return s.claim == id || slices.Contains(s.openSweeps, id)
}

func (s *suspension) endClaim(end *sweepEnd, now time.Duration) {
	cooldown := min(end.cooldown, maxCooldown)
	postponement := min(postponementFactor*cooldown, maxPostponement)
	if !end.isComplete { // The cycles of the lock may have no plan.
		postponement = min(postponement, maxCooldown)
	}
	s.isClaimed, s.pausedUntil, s.postponedUntil = false, now+cooldown, max(s.postponedUntil, now+postponement)
}

// suspender stops the probes of a lock that is over its budget, starts its sweep, and resumes it.
type suspender struct {
	env     *environment
	probes  *probeSender
	sweeper *sweeper
	queue   *resolutionQueue
}

// suspendProbes records that lock withholds a probe.
func (p *suspender) suspendProbes(lock *vertex) {
	lock.suspension.needsSweep = true
	if lock.isWidelyShared() {
		lock.suspension.remainingAttempts = maxSweepAttempts
	}
	p.deferLaunch(lock)
}

// deferLaunch has lock launch a probe at the end of its pause.
func (p *suspender) deferLaunch(lock *vertex) {
	if !lock.suspension.isSuspended {
		lock.suspension.isSuspended = true
		p.scheduleResumption(lock)
	}
}

func (p *suspender) scheduleResumption(lock *vertex) { p.scheduleWithJitter(lock, maxSweepJitter) }

func (p *suspender) scheduleWithJitter(lock *vertex, maxJitter time.Duration) {
	s := &lock.suspension
	s.timerNumber++
	timerNumber := s.timerNumber
	jitter := time.Duration(1 + p.env.options.Random.Int64N(int64(maxJitter)))
	p.env.schedule(max(s.pausedUntil-p.env.host.Now(), 0)+jitter, func() {
		if s.timerNumber == timerNumber && lock.isContended() {
			p.resumeOrSweep(lock)
		}
	})
}

func (p *suspender) resumeOrSweep(lock *vertex) {
	s := &lock.suspension
	assertInvariant(s.isSuspended, "a lock that is not suspended has a resumption timer")
	now := p.env.host.Now()
	mustSweep := s.needsSweep || s.remainingAttempts > 0 || lock.budgets.fanOuts.getDelay(now) > 0
	switch {
	case now < s.pausedUntil:
		p.scheduleResumption(lock)
	case p.shouldPostpone(lock, mustSweep):
		s.pausedUntil = now + postponementInterval
		p.scheduleResumption(lock)
	case mustSweep:
		p.startOrDelaySweep(lock)
	default:
		s.isSuspended, lock.branchedReturnCount, lock.sharedFanOutCount = false, 0, 0
		p.probes.fanOut(lock, lock.makeProbe())
	}
}

func (p *suspender) startOrDelaySweep(lock *vertex) {
	s := &lock.suspension
	if p.env.options.Scheduler.sweepCount >= maxRunningSweeps && s.sweepDelayCount < maxSweepDelays {
		s.sweepDelayCount++
		p.scheduleWithJitter(lock, maxSweepDelay)
		return
	}
	s.remainingAttempts, s.sweepDelayCount = max(s.remainingAttempts-1, 0), 0
	p.sweeper.startSweep(lock)
	p.scheduleResumption(lock)
}

// shouldPostpone keeps a sweep from adding to a congestion, and a probe from visiting holders that are about to leave.
// It exceeds postponedUntil only for a plan that has covered lock, and whose victims are still being resolved.
func (p *suspender) shouldPostpone(lock *vertex, mustSweep bool) bool {
	isRecent := p.env.host.Now() < lock.suspension.postponedUntil
	switch {
	case !lock.isWidelyShared():
		return false
	case mustSweep:
		return isRecent && p.queue.isCongested()
	}
	return p.queue.isBusy() && (isRecent || slices.ContainsFunc(lock.waits, (*waitState).isPlannedVictim))
}
