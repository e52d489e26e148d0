package coordinator

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// checkInterval is how often transactions are checked for unreachable shards and expiry. A check repeats no request.
// It is below model.LimitGracePeriod, so no call expires before its first check.
const checkInterval = 250 * time.Millisecond

// parkedTxn is all that a check needs of a transaction that waits for its client, for admission, or in the queue of a lock.
// A backlog consists of those, and a visit to each would miss the CPU cache several times. Any message or transition unparks it.
type parkedTxn struct {
	// dueTime is when a limit of the caller needs a check.
	dueTime, periodStart time.Duration
	// shard has queued its request, in stateLocking.
	shard model.ShardID
	state state
}

func (t *txnTable) unparkTxn(txn *transaction) {
	if txn.isParked {
		txn.isParked, t.parked[txn.listIndex] = false, parkedTxn{}
	}
}

func (t *txnTable) parkIfWaiting(txn *transaction) {
	isQueued := txn.lifecycle.isLocking() && txn.call.hasWaitNotice && !txn.isTrying() &&
		txn.call.checksUntilRepetition == 0 && txn.retries.unreachableChecks == 0
	if !isQueued && !txn.lifecycle.isIdle() && (!txn.lifecycle.isDelayed() || txn.isAwaitingRoute()) {
		return
	}
	parked := parkedTxn{dueTime: math.MaxInt64, periodStart: txn.limits.periodStart, shard: txn.call.shard, state: txn.lifecycle.state}
	if txn.canExtendGracePeriod() {
		parked.dueTime = txn.limits.graceStart - checkInterval
	} else if txn.limits.expiry != 0 {
		parked.dueTime = txn.limits.expiry - checkInterval
	}
	txn.isParked, t.parked[txn.listIndex] = true, parked
}

func (c *Coordinator) scheduleCheck() {
	if !c.checkTimer.IsPending() && c.txns.getCount() > 0 {
		c.checkTimer = c.Context.Schedule(checkInterval, c.checkTxns)
		c.peers.start(c.txns)
	}
}

func (c *Coordinator) checkTxns() {
	c.maxAges = MaxAges{}
	now, isConfirmed := c.Context.Now(), make([]bool, c.Cluster.ShardCount)
	for index := len(c.txns.list) - 1; index >= 0; index = min(index, len(c.txns.list)) - 1 {
		parked := &c.txns.parked[index]
		if parked.state == stateLocking && !isConfirmed[parked.shard] {
			isConfirmed[parked.shard] = c.routes.confirmQueueRoute(parked.shard)
		}
		if now < parked.dueTime && (parked.state != stateLocking || isConfirmed[parked.shard]) {
			c.maxAges.addAge(parked.state, now-parked.periodStart)
		} else {
			c.checkTxn(c.txns.list[index].share())
		}
	}
	c.scheduleCheck()
}

func (c *Coordinator) checkTxn(txn *transaction) {
	c.txns.unparkTxn(txn)
	isPolling := false
	if txn.lifecycle.isResuming() {
		c.resumes.checkResume(txn)
	} else {
		isPolling = c.claims.queryOwner(txn)
	}
	if txn.lifecycle.hasLockCall() || txn.isAwaitingRoute() {
		c.locks.checkCall(txn)
	} else if txn.lifecycle.hasCommitRequests() {
		c.commits.checkCommit(txn)
	}
	c.locks.scheduleOverdueCheck(txn)
	c.scheduleExpiry(txn)
	c.maxAges.addAge(txn.lifecycle.state, c.Context.Now()-txn.limits.periodStart)
	if !isPolling {
		c.txns.parkIfWaiting(txn)
	}
}

// confirmQueueRoute is confirmRoute for a request that shard has queued.
func (r shardRoutes) confirmQueueRoute(shard model.ShardID) (isReady bool) {
	return r.IsRecentlyConfirmed(shard) || r.confirmRoute(shard)
}
