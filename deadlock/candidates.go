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

// submitCandidate passes a cycle to the shard where its victim waits.
func (d *Detector) submitCandidate(members []member) { d.routeCandidate(&candidate{members: members}) }

func (d *Detector) routeCandidate(message *candidate) {
	if resolver := slices.MinFunc(message.members, compareMembers).shard; resolver != d.options.Shard {
		d.send(resolver, message)
	} else {
		message.deliver(d)
	}
}

func (n *candidate) deliver(d *Detector) {
	if r := d.addResolution(n.members); r != nil {
		if len(r.victim.resolutions) == 1 {
			d.presumeVictim(r.victim, 0)
		}
		if fences := &r.victim.fences; n.fencedWait == r.victim.ID && fences.nextRequestAt == 0 && !fences.mayHaveMissedReplies {
			d.postponeFenceRequests(r.victim)
		}
		d.startAttempt(r)
	}
}

// submitBulkCandidate is submitCandidate for a cycle that may be one of thousands.
func (d *Detector) submitBulkCandidate(members []member) {
	if slices.MinFunc(members, compareMembers).shard != d.options.Shard {
		d.submitCandidate(members)
	} else if r := d.addResolution(members); r != nil {
		r.isPaced = true
		d.queue.addResolution(r)
	}
}

// addResolution returns nil if cycle is stale or is already being resolved.
func (d *Detector) addResolution(cycle []member) *resolution {
	if len(cycle) < 2 || hasRepeatedMember(cycle) {
		d.rejectCandidate(cycle)
		return nil
	}
	victimIndex := slices.Index(cycle, slices.MinFunc(cycle, compareMembers))
	victim := d.findWait(cycle[victimIndex].wait)
	if victim == nil || len(victim.resolutions) == maxResolutionsPerVictim {
		d.rejectCandidate(cycle)
		return nil
	}
	members := slices.Concat(cycle[victimIndex:], cycle[:victimIndex])
	if slices.ContainsFunc(victim.resolutions, func(r *resolution) bool { return slices.Equal(r.members, members) }) {
		return nil
	}
	r := &resolution{victim: victim, members: members}
	victim.resolutions = append(victim.resolutions, r)
	return r
}

// presumeVictim makes probes and sweeps ignore wait, because every cycle through it is about to be broken.
// The presumption ends when the resolution fails, or at a timeout from its start: a resolution
// that waits for an unreachable shard must not hide another cycle through the same wait.
func (d *Detector) presumeVictim(wait *waitState, extraTime time.Duration) {
	if !d.isPresumedVictim(wait) {
		wait.presumedVictimUntil = d.host.Now() + presumedVictimTimeout + extraTime
		d.scheduleRetry(wait, presumedVictimTimeout+extraTime)
	}
}

func (d *Detector) isPresumedVictim(wait *waitState) bool {
	return wait.presumedVictimUntil != 0 && d.host.Now() < wait.presumedVictimUntil ||
		slices.ContainsFunc(wait.resolutions, func(r *resolution) bool { return r.isQueued && r.attemptCount == 0 })
}
