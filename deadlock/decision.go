package deadlock

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/seededbug"
)

func (s *resolver) handlePinReply(reply *pinReply) {
	r := s.attempts[reply.attempt]
	if r == nil {
		// The request may have followed its unpin, on another route. Its pins would then defer releases until they expire.
		if len(reply.edges) > 0 && s.env.hasTakenNumber(reply.attempt.Number) {
			s.env.send(reply.shard, &unpin{bulkFlag: reply.bulkFlag, attempt: reply.attempt})
		}
		s.durations.observeLateReply(reply)
		if reply.attempt.Number <= s.lastExpiredAttempt.Number {
			s.queue.observeLateReply()
		}
		return
	}
	s.queue.observeReply(r, s.env.host.Now(), roundTripHops)
	if !slices.Contains(r.pendingShards, reply.shard) {
		return
	}
	s.durations.observeReply(reply, r.sentAt)
	edges := reply.edges
	for index, member := range r.members {
		if member.shard != reply.shard {
			continue
		}
		if len(edges) == 0 || edges[0].Waiter != member.wait {
			s.finishResolution(r, false)
			return
		}
		r.edges[index], edges = edges[0], edges[1:]
	}
	r.pinDuration = min(r.pinDuration, reply.duration)
	r.pendingShards = deleteElement(r.pendingShards, reply.shard)
	s.decideIfReady(r.victim)
}

// handleShortcut replaces a cycle by a shorter one among its members, so that one victim breaks both.
func (s *resolver) handleShortcut(reply *shortcut) {
	r := s.attempts[reply.attempt]
	if r == nil {
		return
	}
	s.finishResolution(r, false)
	count := len(r.members)
	first := slices.IndexFunc(r.members, func(m member) bool { return m.wait.Txn == reply.edge.holder })
	last := slices.IndexFunc(r.members, func(m member) bool { return m.wait == reply.edge.waiter })
	if first >= 0 && last >= 0 {
		rotated := slices.Concat(r.members[first:], r.members[:first])
		members := rotated[:(last-first+count)%count+1]
		s.env.send(slices.MinFunc(members, compareMembers).shard, &suspectedCycle{members: members, isFencedEarly: true})
	}
}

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
	s.env.host.Abort(&Certificate{Attempt: r.attempt, PinnedFor: now - r.sentAt, Edges: slices.Clone(r.edges)}, slices.Clone(victim.HeldShards))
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
