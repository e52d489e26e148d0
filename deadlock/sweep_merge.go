package deadlock

import (
	"slices"
	"time"
)

// mergeRoundTrips is about how many round trips it takes to collect a dense graph.
const mergeRoundTrips = 8

// maxOverlapCount is the number of reports that omit an older sweep's locks at which a slow sweep ends without a merge.
const maxOverlapCount = 32

// mergeOffer is a sweep's attempt to pass its roots to an older sweep that it has met, so that one plan covers both.
//
// Unless it isRedundant, a sweep ends early only after a running, older one has accepted all of its roots. So the oldest always
// finishes, and no root is dropped. Sweeps that yielded to a mere claim could cancel each other forever.
type mergeOffer struct {
	target         sweepID
	earlierTargets []sweepID
	// isPending stops the sweep's requests and plans until the answer or a timeout.
	isPending bool
	// overlapCount is the number of reports that have named an older sweep.
	overlapCount int
}

// getMaxMergeAge returns the age up to which s takes over younger sweeps. Without a limit it might never end.
func (s *sweep) getMaxMergeAge() time.Duration {
	return max(claimTimeout/2, s.graph.getExpectedDuration(), mergeRoundTrips*s.requests.getCongestionDelay())
}

// canAcceptRoots is false once the reports and plans of s may be outdated. It does not
// report a lock twice, so it would end the younger sweeps without finding their cycles.
func (s *sweep) canAcceptRoots() bool {
	hasOldPlan := s.plan != nil && s.env.host.Now()-s.firstPlannedAt > claimTimeout
	return s.isCollecting() && s.getMinWaitAge() == 0 && !s.hasYieldedClaims && !hasOldPlan
}

// isRedundant reports whether s is slow, and competes with older sweeps for a large graph. They would each collect
// all of it in turn, on a cluster that is already behind. The roots of s stay suspended, and sweep or probe again.
func (s *sweep) isRedundant() bool {
	return s.offer.overlapCount >= maxOverlapCount && s.requests.getCongestionDelay() > 0
}

// offerRoots is called when the sweep finds a lock that older has claimed. Each offer
// costs a round trip, so none is repeated, and none goes to a sweep that is too old to accept it.
func (s *sweep) offerRoots(older sweepID) {
	if s.isCollecting() && !s.offer.isPending && !slices.Contains(s.offer.earlierTargets, older) &&
		s.sweeper.getSweepAge(older) < mergeRoundTrips*maxCongestionDelay {
		s.offer.earlierTargets = append(s.offer.earlierTargets, older)
		s.sendOffer(older)
	}
}

func (s *sweep) sendOffer(older sweepID) {
	s.offer.target, s.offer.isPending = older, true
	s.env.send(older.shard, &sweepOffer{older: older, younger: s.id, roots: slices.Clone(s.roots)})
	s.env.schedule(s.sweeper.getMergeTimeout(s.id)+2*s.requests.getCongestionDelay(), func() {
		if s.isRunning() {
			s.withdrawOffer(older)
		}
	})
}

// getMergeTimeout allows for a few round trips. The age of the sweep id includes at least one.
func (w *sweeper) getMergeTimeout(id sweepID) time.Duration {
	return min(minCheckInterval+4*w.getSweepAge(id), maxCooldown)
}

// getSweepAge is an estimate, because the clocks of shards differ.
func (w *sweeper) getSweepAge(id sweepID) time.Duration {
	return max(w.env.host.Now()+w.graph.clockOffset-time.Duration(id.startedAt), 0)
}

// withdrawOffer continues the sweep without the locks that older has claimed.
func (s *sweep) withdrawOffer(older sweepID) {
	if s.offer.isPending && s.offer.target == older {
		s.offer.isPending = false
		s.continueCollecting()
	}
}

func (w *sweeper) handleOffer(o *sweepOffer) {
	reply := &sweepOfferReply{older: o.older, younger: o.younger}
	if s := w.sweeps[o.older]; s != nil && s.canAcceptRoots() {
		for _, root := range o.roots {
			s.addRoot(root)
		}
		reply.acceptedCount = uint32(len(o.roots))
		s.continueCollecting()
	}
	w.env.send(o.younger.shard, reply)
}

func (w *sweeper) handleOfferReply(r *sweepOfferReply) {
	switch s := w.sweeps[r.younger]; {
	case s == nil:
	case r.acceptedCount == 0:
		s.withdrawOffer(r.older)
	case int(r.acceptedCount) < len(s.roots): // It has accepted an offer since it made its own.
		s.sendOffer(r.older)
	default:
		s.cancel()
	}
}
