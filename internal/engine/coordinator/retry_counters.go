package coordinator

import (
	"math/bits"
	"time"
)

// retryCounters counts the periodic checks at which a transaction's requests made no progress.
type retryCounters struct {
	// unreachableChecks counts the consecutive checks at which the pending call had no route.
	unreachableChecks int32
	// claimChecks counts the consecutive checks at which a claim was unanswered.
	claimChecks uint16
}

// countClaimCheck reports whether the unanswered claims are due to be repeated. Without
// the exponential backoff, repetitions keep an overloaded cluster overloaded.
func (c *retryCounters) countClaimCheck() (isDue bool) {
	c.claimChecks++
	return c.claimChecks > 1 && bits.OnesCount16(c.claimChecks) == 1
}

func (c *retryCounters) resetClaimChecks() { c.claimChecks = 0 }

// countRouteCheck returns for how long the pending call has had no route. It counts
// checks and not time, so that a pause of this node does not end transactions.
func (c *retryCounters) countRouteCheck(isReachable bool) (unreachableTime time.Duration) {
	c.unreachableChecks++
	if isReachable {
		c.resetRouteChecks()
	}
	return time.Duration(c.unreachableChecks) * checkInterval
}

func (c *retryCounters) resetRouteChecks() { c.unreachableChecks = 0 }
