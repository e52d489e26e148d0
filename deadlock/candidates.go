package deadlock

import "slices"

const maxResolutionsPerVictim = 16

// declarer turns returned probes into resolutions, and has a probe sent round each cycle that is only suspected.
type declarer struct {
	env            *environment
	graph          *lockGraph
	queue          *resolutionQueue
	resolver       *resolver
	fenceRequester *fenceRequester
	retrier        *retrier
}

func (c *declarer) routeCandidate(message *candidate) {
	if resolver := slices.MinFunc(message.members, compareMembers).shard; resolver != c.env.shard {
		c.env.send(resolver, message)
	} else {
		c.handleCandidate(message)
	}
}

func (c *declarer) handleCandidate(n *candidate) {
	if victim := c.graph.findWait(n.fencedWait); victim != nil && victim.fences.nextRequestAt == 0 && !victim.fences.mayHaveMissedReplies {
		c.fenceRequester.postponeFenceRequests(victim)
	}
	c.declareCycle(n.members, bulkFlag{})
}

// declareCycle handles a probe that has returned along cycle, whose victim waits here. Only this function sets
// resolution.isDeclared, without which no edge is pinned and nobody is aborted.
func (c *declarer) declareCycle(cycle []member, flag bulkFlag) {
	r, isNew := c.addResolution(cycle)
	if r == nil || r.isDeclared {
		return
	}
	r.isDeclared = true
	if isNew {
		c.resolver.startResolution(r, flag)
		return
	}
	c.queue.observeReply(r, c.env.host.Now(), min(len(r.members), maxRoutedHops))
	if !r.isQueued {
		r.sentAt = c.env.host.Now()
		if !r.isFencedEarly {
			c.fenceRequester.requestFences(r.victim, r.bulkFlag)
		}
		c.resolver.requestPinsIfReady(r)
	}
}

// addResolution returns the resolution of cycle, which may exist already, or nil if cycle is stale.
func (c *declarer) addResolution(cycle []member) (r *resolution, isNew bool) {
	if len(cycle) < 2 || hasRepeatedMember(cycle) {
		c.retrier.rejectCandidate(cycle)
		return nil, false
	}
	victimIndex := slices.Index(cycle, slices.MinFunc(cycle, compareMembers))
	victim := c.graph.findWait(cycle[victimIndex].wait)
	if victim == nil || len(victim.resolutions) == maxResolutionsPerVictim {
		c.retrier.rejectCandidate(cycle)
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
