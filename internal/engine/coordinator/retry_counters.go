package coordinator

import "time"

// retryCounters has what the periodic checks remember of a transaction's requests.
type retryCounters struct {
	// unreachableChecks counts the consecutive checks at which the pending call had no route.
	unreachableChecks int32
	// ownerQueryChangeCount is for shardRoutes.sendIfChanged, in claimDriver.queryOwner.
	ownerQueryChangeCount uint64
}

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
