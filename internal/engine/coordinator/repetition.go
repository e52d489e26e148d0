package coordinator

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// HandleRouteReady sends the requests that shard has not received or may have lost.
func (c *Coordinator) HandleRouteReady(shard model.ShardID) {
	c.repeatRequests(getShardBit(shard), func(candidate model.ShardID) bool { return candidate == shard })
}

// HandleLinkReset repeats the pending requests to shards that peer leads.
func (c *Coordinator) HandleLinkReset(peer model.NodeID) {
	c.repeatRequests(math.MaxUint64, func(shard model.ShardID) bool { return c.Router.GetLeader(shard) == peer })
}

func (c *Coordinator) repeatRequests(shardMask uint64, isAffected func(model.ShardID) bool) {
	for txn := range c.txns.listTxnsOn(shardMask) {
		if txn.lifecycle.isResuming() {
			c.resumes.sendClaims(txn, isAffected)
			continue
		}
		c.claims.reclaimLocks(txn, isAffected)
		switch {
		case txn.isAwaitingRoute() && isAffected(txn.call.shard):
			c.admitter.handleRouteReady(txn)
		case txn.isTrying():
			c.locks.sendTries(txn, isAffected)
		case txn.lifecycle.hasLockCall() && isAffected(txn.call.shard):
			c.locks.repeatRequest(txn)
		case txn.lifecycle.hasCommitRequests():
			c.commits.sendRequests(txn, isAffected)
		}
	}
}

// checkInterval is how often transactions are checked for unreachable shards and expiry.
// It is below model.LimitGracePeriod, so no call expires before its first check.
const checkInterval = 250 * time.Millisecond

func (c *Coordinator) scheduleCheck() {
	if !c.checkTimer.IsPending() && c.txns.getCount() > 0 {
		c.checkTimer = c.Context.Schedule(checkInterval, c.checkPendingRequests)
		c.peers.start(c.txns)
	}
}

func (c *Coordinator) checkPendingRequests() {
	c.maxAges = MaxAges{}
	for txn := range c.txns.listTxns {
		if txn.lifecycle.isResuming() {
			c.resumes.checkResume(txn)
		} else {
			c.claims.checkClaims(txn)
		}
		if txn.lifecycle.hasLockCall() || txn.isAwaitingRoute() {
			c.locks.checkCall(txn)
		} else if txn.lifecycle.hasCommitRequests() {
			c.commits.checkCommit(txn)
		}
		c.locks.scheduleOverdueCheck(txn)
		c.scheduleExpiry(txn)
		c.maxAges.addTxn(txn, c.Context.Now())
	}
	c.scheduleCheck()
}
