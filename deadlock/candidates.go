package deadlock

import (
	"slices"
	"time"
)

const (
	maxResolutionsPerVictim = 16
	// presumedVictimTimeout is how long the search ignores a wait that is about to be aborted.
	presumedVictimTimeout = 250 * time.Millisecond
)

func (d *Detector) routeCandidate(message *candidate) {
	if resolver := slices.MinFunc(message.members, compareMembers).shard; resolver != d.options.Shard {
		d.send(resolver, message)
	} else {
		message.deliver(d)
	}
}

func (n *candidate) deliver(d *Detector) {
	if victim := d.findWait(n.fencedWait); victim != nil && victim.fences.nextRequestAt == 0 && !victim.fences.mayHaveMissedReplies {
		d.postponeFenceRequests(victim)
	}
	d.declareCycle(n.members, bulkFlag{})
}

// declareCycle handles a probe that has returned along cycle, whose victim waits here. Only this function sets
// resolution.isDeclared, without which no edge is pinned and nobody is aborted.
func (d *Detector) declareCycle(cycle []member, flag bulkFlag) {
	r, isNew := d.addResolution(cycle)
	if r == nil || r.isDeclared {
		return
	}
	r.isDeclared = true
	if isNew {
		d.startResolution(r, flag)
		return
	}
	d.queue.observeReply(r, d.host.Now(), min(len(r.members), maxRoutedHops))
	if !r.isQueued {
		r.sentAt = d.host.Now()
		if !r.isFencedEarly {
			d.requestFences(r.victim, r.bulkFlag)
		}
		d.requestPinsIfReady(r)
	}
}

func (d *Detector) startResolution(r *resolution, flag bulkFlag) {
	r.bulkFlag = flag
	if r.isBulk {
		d.queue.addResolution(&d.backlog, r)
		return
	}
	if len(r.victim.resolutions) == 1 {
		d.presumeVictim(r.victim)
	}
	d.startAttempt(r)
}

// addResolution returns the resolution of cycle, which may exist already, or nil if cycle is stale.
func (d *Detector) addResolution(cycle []member) (r *resolution, isNew bool) {
	if len(cycle) < 2 || hasRepeatedMember(cycle) {
		d.rejectCandidate(cycle)
		return nil, false
	}
	victimIndex := slices.Index(cycle, slices.MinFunc(cycle, compareMembers))
	victim := d.findWait(cycle[victimIndex].wait)
	if victim == nil || len(victim.resolutions) == maxResolutionsPerVictim {
		d.rejectCandidate(cycle)
		return nil, false
	}
	if victimIndex > 0 {
		cycle = slices.Concat(cycle[victimIndex:], cycle[:victimIndex])
	}
	for _, existing := range victim.resolutions {
		if slices.Equal(existing.members, cycle) {
			return existing, false
		}
	}
	r = &resolution{victim: victim, members: cycle}
	victim.resolutions = append(victim.resolutions, r)
	return r, true
}

// presumeVictim makes probes and sweeps ignore wait, because every cycle through it is about to be broken.
// The presumption ends when the resolution fails, or at a timeout from its start: a resolution
// that waits for an unreachable shard must not hide another cycle through the same wait.
func (d *Detector) presumeVictim(wait *waitState) {
	if !d.isPresumedVictim(wait) {
		wait.presumedVictimUntil = d.host.Now() + presumedVictimTimeout
		wait.presumptionTimer = d.timeouts.startTimeout(presumedVictimTimeout, func() { d.retryIfPending(wait) })
	}
}

// isPresumedVictim also holds for the victim of a bulk resolution until an attempt expires.
func (d *Detector) isPresumedVictim(wait *waitState) bool {
	return wait.presumedVictimUntil != 0 && d.host.Now() < wait.presumedVictimUntil ||
		slices.ContainsFunc(wait.resolutions, func(r *resolution) bool { return r.isBulk && !r.hasExpired })
}
