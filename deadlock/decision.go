package deadlock

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// decideIfReady aborts victim if one of its resolutions has every fence and unexpired pin.
// It waits for a resolution with another victim that has pinned this wait. That victim is
// lower in the total order, so resolutions never wait for each other in a cycle.
func (s *resolver) decideIfReady(victim *waitState) {
	now := s.env.host.Now()
	index := slices.IndexFunc(victim.resolutions, func(r *resolution) bool {
		// Each pin began after sentAt, so it lasts at least this long on this clock.
		validFor := time.Duration(float64(r.pinDuration) * (1 - s.env.options.MaxClockDrift))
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
	s.env.host.Abort(&Certificate{Attempt: r.attempt, PinnedFor: now - r.sentAt, Edges: r.edges}, victim.HeldShards)
	assertInvariant(!victim.isPending(), "LockTable.Abort returned without a call of RemoveWait for the victim")

	release := &releaseRequest{r.bulkFlag, VictimRelease{Victim: victim.ID.Txn, Survivor: r.members[len(r.members)-1].wait}}
	for _, edge := range r.edges {
		release.ClosedAt = max(release.ClosedAt, edge.WaitedAt)
	}
	for _, shard := range victim.HeldShards {
		s.env.send(shard, release)
	}
	for _, ended := range resolutions {
		s.endAttempt(ended, true)
	}
}
