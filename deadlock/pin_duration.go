package deadlock

import "time"

// roundTripsPerPin lets a pin outlast the fences that are requested with it. A fence takes
// a round trip to its shard, and another one with a sync from there to a replica.
const roundTripsPerPin = 2.5

// Locator is an optional part of Host, for hosts that run several shards on one node.
// Without it, a resolver measures the delay of each shard separately, which can cost one attempt for each.
type Locator interface {
	// GetNode returns the node that probably serves shard.
	GetNode(shard ShardID) NodeID
}

// LeaseExtender is an optional part of Host, for hosts whose usual lease is shorter than Options.MaxPinDuration.
type LeaseExtender interface {
	// ExtendLease calls done, possibly at once, when the lease is long enough for a pin of pinDuration, or cannot grow further.
	ExtendLease(pinDuration time.Duration, done func())
}

// replySource separates bulk replies, whose queues do not delay the others.
type replySource struct {
	node NodeID
	bulkFlag
}

// pinDurations chooses how long the pins of an attempt last, from the delays of earlier pin replies.
// A delay consists of a round trip and a sync. It affects only progress, since the resolver counts each pin itself.
type pinDurations struct {
	env *environment
	// latestDelays is shared through the Scheduler. An average would remember a pause long after it has ended.
	latestDelays map[replySource]time.Duration
	// expiredAttempts has the send times of pin requests whose replies may still arrive, and show how late they are.
	expiredAttempts map[AttemptID]time.Duration
}

func (p *pinDurations) getSource(shard ShardID, flag bulkFlag) replySource {
	if locator, isLocator := p.env.host.(Locator); isLocator {
		return replySource{locator.GetNode(shard), flag}
	}
	return replySource{NodeID(shard), flag}
}

// chooseDuration allows for the slowest of the shards that must pin an edge of r. If only a fence
// is slow, short pins are repeated until it is durable, which costs little time and extends no lease.
func (p *pinDurations) chooseDuration(r *resolution) time.Duration {
	var delay time.Duration
	for _, member := range r.members {
		delay = max(delay, p.latestDelays[p.getSource(member.shard, r.bulkFlag)])
	}
	return p.env.options.clampPinDuration(time.Duration(roundTripsPerPin * float64(delay)))
}

func (p *pinDurations) observeReply(reply *pinReply, sentAt time.Duration) {
	p.latestDelays[p.getSource(reply.shard, reply.bulkFlag)] = p.env.host.Now() - sentAt
}

// observeExpiry keeps the send time of r for as long as a longer pin could have covered the delay.
func (p *pinDurations) observeExpiry(r *resolution) {
	attempt := r.attempt
	if remaining := r.sentAt + p.env.options.MaxPinDuration - p.env.host.Now(); remaining > 0 && len(r.pendingShards) > 0 {
		p.expiredAttempts[attempt] = r.sentAt
		p.env.timeouts.startTimeout(remaining, func() { delete(p.expiredAttempts, attempt) })
	}
}

func (p *pinDurations) observeLateReply(reply *pinReply) {
	if sentAt, isKnown := p.expiredAttempts[reply.attempt]; isKnown {
		p.observeReply(reply, sentAt)
	}
}
