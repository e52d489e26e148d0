package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/beginquota"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// maxQuotaTime bounds the work in one quota. Several can be on their way, and none of their calls is in the backlog yet.
const maxQuotaTime = 2 * beginquota.Interval

// beginQuotas moves the backlog of a class that a CPU, a disk or a link limits to one session's client. A delayed or refused first
// call costs about a tenth of a small transaction, so at five times the capacity the excess would take a third of the CPU.
type beginQuotas struct {
	// send is nil if the session has no use for quotas, or is closed.
	send            func(*pb.BeginQuota)
	isClientLeaving func() bool
	byLimiter       map[*limiter]*sessionBacklog
}

// sessionBacklog counts the transactions of one session and limiter in stateDelayed, since its quotas began.
type sessionBacklog struct {
	limiter  *limiter
	txnCount int
}

// changeCount counts the session among the limiter's streams while it has a backlog.
func (b *sessionBacklog) changeCount(delta int) {
	b.limiter.StreamCount += min(b.txnCount+delta, 1) - min(b.txnCount, 1)
	b.txnCount += delta
}

// computeQuota divides the node's backlog among the sessions that have one, so that it does not grow with their number.
func (b *sessionBacklog) computeQuota() int {
	sessionCount := b.limiter.StreamCount + 1 - min(b.txnCount, 1)
	share := b.limiter.EstimateAdmissions(beginquota.BacklogTime)/sessionCount + 1
	return max(min(share-b.txnCount, b.limiter.EstimateAdmissions(maxQuotaTime)+1), 0)
}

// SendQuotasWith has send called with each pb.BeginQuota for the session's client.
func (s *Session) SendQuotasWith(send func(*pb.BeginQuota)) {
	s.quotas = beginQuotas{send: send, isClientLeaving: func() bool { return false }, byLimiter: map[*limiter]*sessionBacklog{}}
}

// KeepQuotasWhile must follow SendQuotasWith. A node that its clients leave soon has no work, but
// the end of a quota would have them send it the rest of their backlog, only to cancel that.
func (s *Session) KeepQuotasWhile(isClientLeaving func() bool) {
	s.quotas.isClientLeaving = isClientLeaving
}

func (q *beginQuotas) addDelayedTxn(context *loop.Context, txn *transaction) {
	delaying := txn.ticket.GetLimiter()
	if q.send == nil || txn.isAwaitingRoute() {
		return
	}
	if q.byLimiter[delaying] == nil && delaying.IsLimitedByCapacity() && delaying.EstimateDelay() > beginquota.BacklogTime {
		q.byLimiter[delaying] = &sessionBacklog{limiter: delaying}
		q.sendPeriodically(context, delaying)
	}
	txn.quotaShare.joinBacklog(q.byLimiter[delaying])
}

func (q *beginQuotas) sendPeriodically(context *loop.Context, delaying *limiter) {
	switch backlog := q.byLimiter[delaying]; {
	case q.send == nil:
	// A pause in the marks must not end the quotas, or the client would send its whole backlog at once.
	case !delaying.IsLimitedByCapacity() && !delaying.HasCapacityBacklog() && !q.isClientLeaving():
		delete(q.byLimiter, delaying)
		q.send(&pb.BeginQuota{Class: delaying.GetClassName(), Unlimited: true})
	default:
		count := backlog.computeQuota()
		q.send(&pb.BeginQuota{Class: delaying.GetClassName(), Count: uint32(count), DelayUs: uint64(delaying.EstimateLatency(count).Microseconds())})
		context.Schedule(beginquota.Interval, func() { q.sendPeriodically(context, delaying) })
	}
}
