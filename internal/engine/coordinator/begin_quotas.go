package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/beginquota"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// beginQuotas moves the backlog of a class that a CPU, a disk or a link limits to one session's client. A delayed or refused first
// call costs about a tenth of a small transaction, so at five times the capacity the excess would take a third of the CPU.
type beginQuotas struct {
	// send is nil if the session has no use for quotas, or is closed.
	send      func(*pb.BeginQuota)
	byLimiter map[*limiter]*sessionBacklog
}

// sessionBacklog counts the transactions of one session and class in stateDelayed, since its quotas began.
type sessionBacklog struct{ txnCount int }

// SendQuotasWith has send called with each pb.BeginQuota for the session's client.
func (s *Session) SendQuotasWith(send func(*pb.BeginQuota)) {
	s.quotas = beginQuotas{send: send, byLimiter: map[*limiter]*sessionBacklog{}}
}

func (q *beginQuotas) addDelayedTxn(context *loop.Context, txn *transaction) {
	delaying := txn.ticket.GetLimiter()
	if q.send == nil || txn.isAwaitingRoute() {
		return
	}
	if q.byLimiter[delaying] == nil && delaying.IsLimitedByCapacity() && delaying.EstimateDelay() > beginquota.BacklogTime {
		q.byLimiter[delaying] = new(sessionBacklog)
		q.sendPeriodically(context, delaying)
	}
	txn.quotaShare.joinBacklog(q.byLimiter[delaying])
}

func (q *beginQuotas) sendPeriodically(context *loop.Context, delaying *limiter) {
	switch {
	case q.send == nil:
	// A pause in the marks must not end the quotas, or the client would send its whole backlog at once.
	case !delaying.IsLimitedByCapacity() && (q.byLimiter[delaying].txnCount == 0 || !delaying.HasCapacityBacklog()):
		delete(q.byLimiter, delaying)
		q.send(&pb.BeginQuota{Class: delaying.GetClassName(), Unlimited: true})
	default:
		count := max(delaying.EstimateAdmissions(beginquota.BacklogTime)-q.byLimiter[delaying].txnCount, 0)
		q.send(&pb.BeginQuota{Class: delaying.GetClassName(), Count: uint32(count), DelayUs: uint64(delaying.EstimateLatency(count).Microseconds())})
		context.Schedule(beginquota.Interval, func() { q.sendPeriodically(context, delaying) })
	}
}
