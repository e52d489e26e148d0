package deadlock

import (
	"slices"
	"time"
)

const (
	// maxSweepJitter spreads the sweeps of locks that are suspended together, so that the first claims the others.
	maxSweepJitter = 2 * time.Millisecond
	// claimTimeout is how long a lock waits for the end of a sweep whose shard is slow or has failed.
	claimTimeout = 500 * time.Millisecond
	// maxSweepAttempts is how often a widely shared lock sweeps in vain before it resumes anyway. Sweeps
	// time out behind a backlog of probes, and resuming at once would add to that backlog.
	maxSweepAttempts = 4
	// A widely shared lock postpones its resumption during bulk resolutions, because most of its holders are about to leave.
	resumptionPostponement = 50 * time.Millisecond
	maxPostponements       = 16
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
	postponementCount uint8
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
	// timerNumber identifies the only valid timer of scheduleResumption.
	timerNumber uint32
}

func (s *suspension) wasClaimedBy(id sweepID) bool {
	return s.claim == id || slices.Contains(s.openSweeps, id)
}

// suspendProbes records that lock withholds a probe.
func (d *Detector) suspendProbes(lock *vertex) {
	lock.suspension.needsSweep = true
	if lock.isWidelyShared() {
		lock.suspension.remainingAttempts = maxSweepAttempts
	}
	d.deferLaunch(lock)
}

// deferLaunch has lock launch a probe at the end of its pause.
func (d *Detector) deferLaunch(lock *vertex) {
	if !lock.suspension.isSuspended {
		lock.suspension.isSuspended = true
		d.scheduleResumption(lock)
	}
}

func (d *Detector) scheduleResumption(lock *vertex) {
	s := &lock.suspension
	s.timerNumber++
	timerNumber := s.timerNumber
	jitter := time.Duration(1 + d.options.Random.Int64N(int64(maxSweepJitter)))
	d.schedule(max(s.pausedUntil-d.host.Now(), 0)+jitter, func() {
		if s.timerNumber == timerNumber && lock.isContended() {
			d.resumeOrSweep(lock)
		}
	})
}

func (d *Detector) resumeOrSweep(lock *vertex) {
	s := &lock.suspension
	assertInvariant(s.isSuspended, "a lock that is not suspended has a resumption timer")
	switch {
	case d.host.Now() < s.pausedUntil:
		d.scheduleResumption(lock)
	case lock.isWidelyShared() && d.queue.isCongested(): // A sweep or probes would only add to the backlog.
		s.pausedUntil = d.host.Now() + resumptionPostponement
		d.scheduleResumption(lock)
	case s.needsSweep || s.remainingAttempts > 0 || lock.budgets.fanOuts.getDelay(d.host.Now()) > 0:
		s.remainingAttempts = max(s.remainingAttempts-1, 0)
		d.startSweep(lock)
		d.scheduleResumption(lock)
	case d.shouldPostponeProbe(lock):
		s.postponementCount = min(s.postponementCount+1, maxPostponements)
		s.pausedUntil = d.host.Now() + resumptionPostponement
		d.scheduleResumption(lock)
	default:
		s.isSuspended, s.postponementCount, lock.branchedReturnCount, lock.sharedFanOutCount = false, 0, 0, 0
		d.fanOut(lock, lock.makeProbe())
	}
}

// shouldPostponeProbe exceeds maxPostponements only for a plan that has covered lock, and whose victims are still being resolved.
func (d *Detector) shouldPostponeProbe(lock *vertex) bool {
	return lock.isWidelyShared() && d.queue.runningWeight+d.queue.waitingWeight > 0 &&
		(lock.suspension.postponementCount < maxPostponements || slices.ContainsFunc(lock.waits, (*waitState).isPlannedVictim))
}

// findClaim returns the sweep that lock is part of.
func (d *Detector) findClaim(lock *vertex) (claim sweepID, exists bool) {
	s := &lock.suspension
	return s.claim, s.isClaimed && d.host.Now() < s.pausedUntil
}

// claimLock makes lock part of the sweep id.
func (d *Detector) claimLock(lock *vertex, id sweepID) {
	if claim, exists := d.findClaim(lock); exists {
		assertInvariant(id.isOlderThan(claim), "a sweep takes a lock from an older sweep")
		if younger := d.sweeps[claim]; younger != nil { // It runs ahead of id, so it would not find its claims.
			younger.offerRoots(id)
		}
	}
	d.sweptVertices[lock.id.number] = lock
	s := &lock.suspension
	s.isClaimed, s.claim, s.reportedAt, s.pausedUntil = true, id, 0, d.getClaimExpiry(id)
	s.openSweeps = append(s.openSweeps[max(len(s.openSweeps)+1-maxOpenSweeps, 0):], id)
}

// getClaimExpiry allows more time for a sweep that has been slow so far.
func (d *Detector) getClaimExpiry(id sweepID) time.Duration {
	return d.host.Now() + claimTimeout + min(d.getSweepAge(id), claimTimeout)
}

func (r *claimRenewal) deliver(d *Detector) {
	for _, claimed := range r.locks {
		if lock := d.sweptVertices[claimed.number]; lock != nil && lock.suspension.isClaimed && lock.suspension.claim == r.sweep {
			lock.suspension.pausedUntil = d.getClaimExpiry(r.sweep)
		}
	}
}

// deliver applies the ranks even after a claim has expired, since raising a rank is always safe.
func (e *sweepEnd) deliver(d *Detector) {
	for _, planned := range e.locks {
		lock := d.sweptVertices[planned.number]
		if lock == nil {
			continue
		}
		s := &lock.suspension
		s.openSweeps = deleteElement(s.openSweeps, e.sweep)
		if e.isComplete {
			s.remainingAttempts = 0
		}
		if s.isClaimed && s.claim == e.sweep {
			s.isClaimed, s.pausedUntil = false, d.host.Now()+min(e.cooldown, maxCooldown)
			if s.isSuspended {
				d.scheduleResumption(lock)
			}
		}
		if planned.rank > lock.rank {
			lock.rank = planned.rank
			d.deferLaunch(lock)
		}
	}
}
