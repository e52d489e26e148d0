package coordinator

import (
	"cmp"
	"iter"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/routing"
)

// A lock call is overdue if its limit or its cancel has passed without an answer from the shard. Either the leader has failed, or it
// is slow, or a pin defers the end of the wait. Only a failure may end the transaction (P9), and only the shard can confirm that
// the wait has ended (P1). So the leader is pinged on the control lane, which has no queue, and each answer restarts the grace period.

// scheduleOverdueCheck starts a timer if the call of txn reaches its limit before the next Coordinator.checkTxns.
func (d *lockDriver) scheduleOverdueCheck(txn *transaction) {
	now := d.context.Now()
	timeToLimit := txn.limits.graceStart - now
	if !txn.canExtendGracePeriod() || timeToLimit > checkInterval || txn.call.overdueTimer.IsPending() {
		return
	}
	delay := max(min(max(timeToLimit, 0)+routing.PingInterval, txn.limits.expiry-now), 1)
	txn.share().call.overdueTimer = d.context.Schedule(delay, func() {
		if txn.canExtendGracePeriod() {
			d.checkOverdueCall(txn, d.context.Now() > now+delay+routing.PingInterval)
		}
	})
}

// checkOverdueCall also restarts the grace period if isTimerLate, because a loop that did not run has sent no ping.
func (d *lockDriver) checkOverdueCall(txn *transaction, isTimerLate bool) {
	now := d.context.Now()
	txn.limits.extendExpiry(d.routes.pingLeaders(txn.listAwaitedShards, txn.limits.graceStart, now))
	if isTimerLate {
		txn.limits.extendExpiry(now + model.LimitGracePeriod)
	}
	if now >= txn.limits.expiry {
		d.expireCall(txn)
	} else {
		d.scheduleOverdueCheck(txn)
	}
}

// pingLeaders returns the time at which the first of shards counts as unreachable if it stays silent. Silence counts from graceStart.
func (r shardRoutes) pingLeaders(shards iter.Seq[model.ShardID], graceStart, now time.Duration) (expiry time.Duration) {
	for shard := range shards {
		r.MeasureRoundTrips(shard)
		shardExpiry := max(r.PingLeader(shard), graceStart) + r.GetSilenceTimeout(shard)
		expiry = min(cmp.Or(expiry, shardExpiry), shardExpiry)
	}
	return cmp.Or(expiry, now+model.LimitGracePeriod)
}
