package replication

import "time"

// leaseBound lets a new leader wait only for the rest of its predecessors' leases. spec/leases.pml models it.
//
// A lease counts from the send time of a heartbeat that a quorum has seen, and every election includes one replica
// of that quorum. If the membership has changed twice in between, the winner has received an entry after that time.
// The duration is not known here, because each leader has its own Timers.Lease; see Group.GetEarlierLeaseExpiry.
type leaseBound struct {
	env *environment
	// renewalTime is not before the start of any lease that this replica, or one that voted for it, has helped to extend.
	// Otherwise two lock tables could serve at once.
	renewalTime time.Duration
}

// assumeRenewal records that a lease may count from now. That is so after a message or snapshot from a leader,
// at the end of an own term, and at a start, because the previous incarnation's acknowledgments are unknown.
func (b *leaseBound) assumeRenewal() { b.renewalTime = b.env.context.Now() }

func (b *leaseBound) recordRenewal(age time.Duration) {
	b.renewalTime = max(b.renewalTime, b.env.context.Now()-age)
}

func (b *leaseBound) getRenewalAge() time.Duration { return b.env.context.Now() - b.renewalTime }
