package coordinator

import (
	"iter"

	"github.com/edgechase/edgechase/internal/base/model"
)

// HandleRouteReady sends the requests that shard has not received or may have lost.
func (c *Coordinator) HandleRouteReady(shard model.ShardID) {
	c.repeatRequests(c.txns.listTxnsOn(shard), func(candidate model.ShardID) bool { return candidate == shard })
}

// HandleLinkReset repeats the pending requests to shards that peer leads.
func (c *Coordinator) HandleLinkReset(peer model.NodeID) {
	c.repeatRequests(c.txns.listTxns, func(shard model.ShardID) bool { return c.Router.GetLeader(shard) == peer })
}

func (c *Coordinator) repeatRequests(txns iter.Seq[*transaction], isAffected func(model.ShardID) bool) {
	for txn := range txns {
		c.txns.unparkTxn(txn)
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
