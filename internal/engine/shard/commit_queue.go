package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// commitQueue delays a table's commits, prepares and restored rows until the Raft group has credit for their values.
//
// A queued request has changed nothing, and is later delivered again, as if the network had delayed it. Otherwise a lookup's
// "not committed" could overtake a commit that then applies (P5), or an abort could overtake its prepare (P6).
type commitQueue struct {
	table *table
	// isDequeuing is set while a request whose turn has come is delivered.
	isDequeuing bool
}

// FindLimit implements credit.Source. A table that does not serve has none, so that its requests are redirected.
func (q *commitQueue) FindLimit(byteCount int) credit.Limit {
	if r := q.table.replica; r.table == q.table && r.isServing() {
		return r.group.FindCreditLimit(byteCount)
	}
	return credit.Limit{}
}

// reserveOrQueue takes the credit for a valid request, or else queues it. A staged
// commit never waits: it is small, and others already depend on its writes.
func (q *commitQueue) reserveOrQueue(txn *transaction, request *wire.CommitRequest, message deferredMessage) (isReserved bool) {
	if txn.State.phase == phaseStaged {
		q.table.replica.group.ReserveCredit(len(message.envelope.Payload))
		return true
	}
	if isReserved = q.tryReserve(message); !isReserved {
		work, context := credit.Work{Class: request.Class}, q.table.env.context
		if request.Deadline != 0 {
			work.Deadline = context.Now() + max(time.Duration(request.Deadline-context.NextTimestamp()), 0)
		}
		q.table.env.sendMark(txn, q.addMessage(work, message, func() bool { return true }))
	}
	return isReserved
}

// tryReserve takes the credit for message, unless it has to wait.
func (q *commitQueue) tryReserve(message deferredMessage) (isReserved bool) {
	r, byteCount := q.table.replica, len(message.envelope.Payload)
	if isReserved = q.isDequeuing || r.set.creditQueue.IsEmpty() && !r.group.FindCreditLimit(byteCount).IsReached(); isReserved {
		r.group.ReserveCredit(byteCount)
	}
	return isReserved
}

// addMessage delivers message again when it has credit, if shouldDeliver then returns true. work has its Class and Deadline.
func (q *commitQueue) addMessage(work credit.Work, message deferredMessage, shouldDeliver func() bool) wire.Mark {
	r, message := q.table.replica, makeDeferredMessage(message.from, message.envelope)
	work.Source, work.ByteCount = q, len(message.envelope.Payload)
	work.Run = func() {
		if shouldDeliver() {
			q.isDequeuing = true
			r.deliverDeferred([]deferredMessage{message})
			q.isDequeuing = false
		}
	}
	return r.set.creditQueue.Add(work)
}

// RunQueuedWork continues the commits that have got credit. Flush must follow.
func (s *Set) RunQueuedWork() { s.creditQueue.RunReady() }
