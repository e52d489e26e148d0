package replication

import "time"

// leaseBound lets a new leader wait only for the rest of its predecessors' leases. spec/leases.pml models it.
//
// A lease counts from the send time of a heartbeat that a quorum has seen, and every election includes one replica
// of that quorum. If the membership has changed twice in between, the winner has received an entry after that time.
type leaseBound struct {
	env *environment
	// expiry is not before the end of any lease that this replica, or one that voted for it, has helped to extend.
	// Otherwise two lock tables could serve at once.
	expiry time.Duration
}

// assumeRenewal records that a lease may count from now. That is so after a message or snapshot from a leader,
// at the end of an own term, and at a start, because the previous incarnation's acknowledgments are unknown.
func (b *leaseBound) assumeRenewal() { b.extendBy(b.env.cluster.Timers.Lease) }

func (b *leaseBound) extendBy(remainder time.Duration) {
	b.expiry = max(b.expiry, b.env.context.Now()+remainder)
}

func (b *leaseBound) getRemainder() time.Duration { return max(b.expiry-b.env.context.Now(), 0) }
