package deadlock

import "time"

// claimTable records which sweep each lock of this shard is part of, and answers the sweeps' requests.
type claimTable struct {
	env       *environment
	graph     *lockGraph
	sweeper   *sweeper
	suspender *suspender
	// sweptVertices has the vertices that any sweep has claimed, by number.
	sweptVertices map[uint32]*vertex
}

// findClaim returns the sweep that lock is part of.
func (t *claimTable) findClaim(lock *vertex) (claim sweepID, exists bool) {
	s := &lock.suspension
	return s.claim, s.isClaimed && t.env.host.Now() < s.pausedUntil
}

// claimLock makes lock part of the sweep id.
func (t *claimTable) claimLock(lock *vertex, id sweepID) {
	if claim, exists := t.findClaim(lock); exists {
		assertInvariant(id.isOlderThan(claim), "a sweep takes a lock from an older sweep")
		if younger := t.sweeper.sweeps[claim]; younger != nil { // It runs ahead of id, so it would not find its claims.
			younger.offerRoots(id)
		}
	}
	t.sweptVertices[lock.id.number] = lock
	s := &lock.suspension
	s.isClaimed, s.claim, s.reportedAt, s.pausedUntil = true, id, 0, t.getClaimExpiry(id)
	s.openSweeps = append(s.openSweeps[max(len(s.openSweeps)+1-maxOpenSweeps, 0):], id)
}

// getClaimExpiry allows more time for a sweep that has been slow so far.
func (t *claimTable) getClaimExpiry(id sweepID) time.Duration {
	return t.env.host.Now() + claimTimeout + min(t.sweeper.getSweepAge(id), claimTimeout)
}

func (t *claimTable) renewClaims(r *claimRenewal) {
	for _, claimed := range r.locks {
		if lock := t.sweptVertices[claimed.number]; lock != nil && lock.suspension.isClaimed && lock.suspension.claim == r.sweep {
			lock.suspension.pausedUntil = t.getClaimExpiry(r.sweep)
		}
	}
}

// handleSweepEnd applies the ranks even after a claim has expired, since raising a rank is always safe.
func (t *claimTable) handleSweepEnd(e *sweepEnd) {
	for _, planned := range e.locks {
		lock := t.sweptVertices[planned.number]
		if lock == nil {
			continue
		}
		s := &lock.suspension
		s.openSweeps = deleteElement(s.openSweeps, e.sweep)
		if e.isComplete {
			s.remainingAttempts = 0
		}
		if s.isClaimed && s.claim == e.sweep {
			s.endClaim(e, t.env.host.Now())
			if s.isSuspended {
				t.suspender.scheduleResumption(lock)
			}
		}
		if planned.rank > lock.rank {
			lock.rank = planned.rank
			t.suspender.deferLaunch(lock)
		}
	}
}

func (t *claimTable) handleSweepRequest(r *sweepRequest) {
	reporter := t.newReporter(r.sweep)
	reporter.startedAt, reporter.waiters = t.env.host.Now(), r.waiters
	if r.minWaitAge > 0 {
		reporter.cutoff = t.env.host.Now() - r.minWaitAge
	}
	for _, number := range r.roots {
		if lock := t.sweptVertices[number]; lock != nil {
			reporter.locks = append(reporter.locks, lock)
		}
	}
	reporter.sendReports()
}

func (t *claimTable) newReporter(id sweepID) *sweepReporter {
	return &sweepReporter{env: t.env, graph: t.graph, claims: t, sweep: id}
}
