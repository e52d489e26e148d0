package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// callerLimits has the time limits that the caller has set.
type callerLimits struct {
	// idleTimeout, unless it is 0, limits each stay in stateIdle.
	idleTimeout time.Duration
	// expiry, unless it is 0, is when a limit of the caller ends the pending call or the idle period.
	// setState clears it after each, so that it cannot end a later one that has no limit (P9).
	expiry time.Duration
	// graceStart is the limit of the pending call or the idle period, or the time of the call's cancel. It is valid while expiry is not 0.
	graceStart time.Duration
	// deadline, unless it is 0, is when the caller will time out. It only affects the order of a queue.
	deadline time.Duration
	// periodStart is when the pending call or the idle period began.
	periodStart time.Duration
}

// setExpiry makes the pending call or the idle period expire at expiry, or never if that is 0.
func (l *callerLimits) setExpiry(expiry time.Duration) { l.expiry = expiry }

func (l *callerLimits) clearExpiry() { l.expiry = 0 }

// startGracePeriodAt gives the shards model.LimitGracePeriod after limit to answer the pending call.
func (l *callerLimits) startGracePeriodAt(limit time.Duration) {
	l.graceStart, l.expiry = limit, limit+model.LimitGracePeriod
}

// extendExpiry makes the pending call expire at expiry, unless it does so later. It requires an expiry other than 0.
func (l *callerLimits) extendExpiry(expiry time.Duration) { l.expiry = max(l.expiry, expiry) }

// startCancelGracePeriod starts the grace period at now, unless the call's limit has already started it.
func (l *callerLimits) startCancelGracePeriod(now time.Duration) {
	if l.expiry == 0 || now < l.graceStart {
		l.startGracePeriodAt(now)
	}
}

func (l *callerLimits) startCallPeriod(now time.Duration) { l.periodStart = now }

func (l *callerLimits) startIdlePeriod(now time.Duration) {
	l.periodStart = now
	if l.idleTimeout > 0 {
		l.graceStart, l.expiry = now+l.idleTimeout, now+l.idleTimeout
	}
}
