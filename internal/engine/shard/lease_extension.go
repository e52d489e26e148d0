package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// heartbeatDelaysPerPin estimates the pin that a resolver chooses, from a round trip that was rounded down.
const heartbeatDelaysPerPin = 3

// leaseExtender lengthens a table's lease while its heartbeats are slow, or a resolver needs a long pin.
//
// The extension is replicated state, and every later leader waits that much longer before it opens a table.
// So the lease may use only the lower of the applied and the proposed extension, and a lower one may be proposed
// only when no pin needs the higher one. Otherwise a pin could outlast its table (P1). spec/leases.pml models this.
type leaseExtender struct {
	env      *environment
	group    replication.Group
	state    *replicatedState
	proposer *proposer

	// proposed differs from state.leaseExtension exactly while a stored.SetLeaseExtension command is not applied.
	proposed time.Duration
	// onApplied waits for that command.
	onApplied []func()
	// pinnedUntil is the end of the latest pin.
	pinnedUntil time.Duration
	// neededUntil delays a decrease, so that a steady series of long pins costs one command.
	neededUntil time.Duration

	// hasLoweredLease is set once this table has proposed stored.SetLease.
	hasLoweredLease bool

	// lastBaseExpiry and lastRenewalAge are from the last check that found a renewed lease.
	lastBaseExpiry, lastRenewalAge time.Duration
	// heartbeatDelay is the round trip to a quorum, in whole heartbeat periods.
	heartbeatDelay time.Duration
	// hasLateHeartbeats means that heartbeatDelay has been positive since the extension was last 0.
	hasLateHeartbeats bool
}

// isQuorumSlow reports whether heartbeats take two of their periods, which is far beyond the round trip that the timers are set for.
func (e *leaseExtender) isQuorumSlow() bool {
	return e.heartbeatDelay >= 2*e.env.cluster.Timers.Heartbeat
}

// getExpiry returns the time until which no other table of the shard can open, or 0.
func (e *leaseExtender) getExpiry() time.Duration {
	extension := min(e.state.leaseExtension, e.proposed)
	if extension > 0 { // An earlier leader may have had other timers, and routers assume that no lease exceeds config.MaxBreakTime.
		extension = min(extension, e.env.cluster.Timers.GetMaxLeaseExtension())
	}
	return addLeaseExtension(e.group.GetLeaseExpiry(), extension)
}

func addLeaseExtension(baseExpiry, extension time.Duration) time.Duration {
	if baseExpiry == 0 || extension == 0 {
		return baseExpiry
	}
	return baseExpiry + discountDrift(extension)
}

func discountDrift(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (1 - config.MaxClockDrift))
}

func (e *leaseExtender) isProposing() bool { return e.proposed != e.state.leaseExtension }

// getNeededExtension assumes that the configured lease covers the configured pin when heartbeats take no time.
func (e *leaseExtender) getNeededExtension(pinDuration time.Duration) time.Duration {
	timers := &e.env.cluster.Timers
	needed := e.heartbeatDelay + max(pinDuration-timers.Pin, 0)
	wholePeriods := (needed + timers.Heartbeat - 1).Truncate(timers.Heartbeat)
	return min(wholePeriods, timers.GetMaxLeaseExtension())
}

// extendForPin implements deadlock.LeaseExtender. A second increase goes to the maximum: the wait for each
// command delays the pin's reply, so the resolver's next attempt asks for a longer pin, and would wait again (P3).
func (e *leaseExtender) extendForPin(pinDuration time.Duration, done func()) {
	needed, timers := e.getNeededExtension(pinDuration), &e.env.cluster.Timers
	if e.proposed > 0 && needed > e.proposed {
		e.requireExtension(timers.GetMaxLeaseExtension())
	} else {
		e.requireExtension(needed)
	}
	e.neededUntil = max(e.neededUntil, e.env.context.Now()+needed+timers.Pin)
	if needed <= min(e.state.leaseExtension, e.proposed) {
		done()
	} else {
		e.onApplied = append(e.onApplied, func() { e.extendForPin(pinDuration, done) })
		e.proposer.expediteBatch()
	}
}

func (e *leaseExtender) observePin(duration time.Duration) {
	e.pinnedUntil = max(e.pinnedUntil, e.env.context.Now()+duration)
}

// checkLease runs once in each heartbeat period, while the table may propose.
func (e *leaseExtender) checkLease() {
	now, timers, baseExpiry := e.env.context.Now(), &e.env.cluster.Timers, e.group.GetLeaseExpiry()
	if e.state.longestLease > timers.Lease && !e.hasLoweredLease { // This table exists, so all earlier leases have ended.
		e.hasLoweredLease = true
		e.proposer.proposeLazily(stored.SetLease, model.TxnID{}, &stored.LeaseBody{Lease: timers.Lease})
	}
	if baseExpiry <= e.lastBaseExpiry {
		return // Silence is no round trip. A longer lease would only delay the failover.
	}
	// The lower of two ages ignores a pause of this node. One period of an age is the wait for the next heartbeat.
	age := now - (baseExpiry - discountDrift(timers.Lease))
	e.heartbeatDelay = max(min(age, e.lastRenewalAge).Round(timers.Heartbeat)-timers.Heartbeat, 0)
	e.lastBaseExpiry, e.lastRenewalAge = baseExpiry, age

	// Resolvers are probably as far away as the followers, and should not wait for a slow command.
	needed := e.getNeededExtension(e.heartbeatDelay * heartbeatDelaysPerPin)
	e.requireExtension(needed)
	if needed < e.proposed && !e.isProposing() && now >= e.neededUntil && e.pinnedUntil <= addLeaseExtension(baseExpiry, needed) {
		e.proposeExtension(needed)
	}
	e.reportExtension()
}

// reportExtension lengthens no timeout for an extension that only pins need. The election and the first commit of
// a successor would follow it instead of overlapping it, and on saturated disks end after config.MaxBreakTime (P3).
func (e *leaseExtender) reportExtension() {
	var timeoutExtension time.Duration
	if e.hasLateHeartbeats = e.heartbeatDelay > 0 || e.hasLateHeartbeats && e.proposed > 0; e.hasLateHeartbeats {
		timeoutExtension = e.proposed
	}
	e.group.ReportLeaseExtension(max(e.proposed, e.state.leaseExtension), timeoutExtension)
}

func (e *leaseExtender) requireExtension(needed time.Duration) {
	if needed > 0 && needed >= e.proposed {
		e.neededUntil = e.env.context.Now() + needed + e.env.cluster.Timers.Pin
	}
	if needed > e.proposed && !e.isProposing() {
		e.proposeExtension(needed)
	}
}

func (e *leaseExtender) proposeExtension(extension time.Duration) {
	e.proposed = extension
	e.reportExtension()
	e.proposer.propose(stored.SetLeaseExtension, model.TxnID{}, &stored.LeaseExtensionBody{Extension: extension})
}

func (e *leaseExtender) finishCommand() {
	callbacks := e.onApplied
	e.onApplied = nil
	for _, callback := range callbacks {
		callback()
	}
}

// checkLeases skips a table that is being handed over, whose image must be its last command.
func (s *Set) checkLeases() {
	for _, r := range s.replicas {
		if r != nil && r.table != nil && r.handoverTarget == 0 {
			r.table.lease.checkLease()
		}
	}
}
