package coordinator

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// convertTimeout converts a field of a call. It limits the value to about 70 years, so that deadlines do not overflow.
func convertTimeout(microseconds uint64) time.Duration {
	return time.Duration(min(microseconds, 1<<51)) * time.Microsecond
}

// scheduleExpiry starts a timer if txn expires before the next check. A call that
// is answered in time therefore costs no timer.
func (c *Coordinator) scheduleExpiry(txn *transaction) {
	if remaining := txn.limits.expiry - c.Context.Now(); txn.limits.expiry != 0 && remaining < checkInterval {
		txn.share()
		c.Context.Schedule(max(remaining, 1), func() { c.expireIfDue(txn) })
	}
}

func (c *Coordinator) expireIfDue(txn *transaction) {
	switch delay := c.Context.Now() - txn.limits.expiry; {
	case txn.limits.expiry == 0 || delay < 0 || txn.canExtendGracePeriod():
	case txn.lifecycle.isDelayed():
		c.admitter.expireDelayedCall(txn)
	case txn.lifecycle.hasLockCall(), txn.lifecycle.isResuming():
		c.locks.expireCall(txn)
	case txn.lifecycle.isCommitting():
		c.commits.expireCommit(txn)
	case delay > checkInterval:
		// This node was paused, so the client's next call may be in its socket.
		txn.limits.setExpiry(c.Context.Now() + checkInterval)
	case c.Context.Now() < txn.limits.graceStart+c.Context.OtherDelay:
		// A call that arrived in time may still be in the loop's queue, whose share is small while messages are late.
		txn.limits.setExpiry(txn.limits.graceStart + c.Context.OtherDelay)
		c.scheduleExpiry(txn)
	default:
		detail := model.IdleTimeoutDetail + txn.limits.idleTimeout.String()
		c.txns.fail(txn, ending{outcome: model.OutcomeCanceled, detail: detail})
		c.cancels.cancelIdleTxn(txn)
	}
}

// expireCall ends a resume or a lock call whose shard has been silent for the grace period after the caller's limit.
// A possible member of a cycle ends as UNAVAILABLE, because the outcome of a limit would claim that its wait has ended (P1, P8).
func (d *lockDriver) expireCall(txn *transaction) {
	if txn.lifecycle.isResuming() {
		d.txns.failResume(txn, ending{outcome: model.OutcomeUnavailable, detail: "the resume did not finish within the call's limit"})
		return
	}
	l := &txn.call
	end := ending{outcome: model.OutcomeUnavailable, detail: fmt.Sprintf(
		"shard %d did not answer the request for key %q within the call's limit", l.shard, model.DescribeKey(string(l.getPendingKey())))}
	switch {
	case txn.mayBeInCycle() && l.withdrawalOutcome != model.OutcomeLockLost:
	case txn.lifecycle.isWithdrawing():
		end.outcome = l.withdrawalOutcome
	case !l.noWait:
		end.outcome, end.conflict = model.OutcomeLockTimeout, makeConflict(l.getPendingKey())
	}
	d.txns.fail(txn, end)
}

// expireCommit ends a commit that has not finished within the caller's limit and the grace period.
func (d *commitDriver) expireCommit(txn *transaction) {
	if txn.commit.isStaged { // The commit continues, as after the end of its session.
		txn.client.session.sendEnding(txn, ending{outcome: model.OutcomeUnknown})
		txn.client.detach()
		txn.limits.clearExpiry()
		return
	}
	d.abandonCommit(txn, ending{outcome: model.OutcomeUnavailable, detail: "a shard did not answer within the commit's limit"})
}
