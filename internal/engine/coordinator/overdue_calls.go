package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/routing"
)

// A lock call is overdue if its limit has passed without an answer from the shard. Either the leader has failed, or the request
// or its reply is queued at a saturated link, disk or CPU. Only a failure may end the transaction (P9). So the leader is pinged
// on the control lane, which has no such queue, and each answer restarts the grace period.

// scheduleOverdueCheck starts a timer if the call of txn reaches its limit before the next Coordinator.checkPendingRequests.
func (d *lockDriver) scheduleOverdueCheck(txn *transaction) {
	now := d.context.Now()
	timeToLimit := txn.limits.expiry - model.LimitGracePeriod - now
	if !txn.canExtendGracePeriod() || timeToLimit > checkInterval || txn.call.overdueTimer.IsPending() {
		return
	}
	delay := max(min(max(timeToLimit, 0)+routing.PingInterval, txn.limits.expiry-now), 1)
	txn.call.overdueTimer = d.context.Schedule(delay, func() {
		if txn.canExtendGracePeriod() {
			d.checkOverdueCall(txn, d.context.Now() > now+delay+routing.PingInterval)
		}
	})
}

// checkOverdueCall also restarts the grace period if isTimerLate, because a loop that did not run has sent no ping.
func (d *lockDriver) checkOverdueCall(txn *transaction, isTimerLate bool) {
	now := d.context.Now()
	silenceStart := now
	for shard := range txn.call.listAwaitedShards {
		if answerTime := d.routes.PingLeader(shard); !isTimerLate {
			silenceStart = min(silenceStart, answerTime)
		}
	}
	if txn.limits.extendExpiry(silenceStart + model.LimitGracePeriod); now >= txn.limits.expiry {
		d.expireCall(txn)
	} else {
		d.scheduleOverdueCheck(txn)
	}
}
