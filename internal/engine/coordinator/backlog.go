package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// The values are discussed in journal/after-a-heal.md.
const (
	// A backlog drains in backlogDrainFactor times the part of its outage beyond maxUnpacedOutage, which covers a failover.
	backlogDrainFactor = 2
	maxUnpacedOutage   = 2 * checkInterval
	// A short backlog drains sooner, because it sends at least one request per maxBacklogInterval.
	minBacklogInterval = 5 * time.Millisecond
	maxBacklogInterval = 50 * time.Millisecond
)

// backlogPacer keeps the first calls whose shard has no leader, and then passes them to their gates gradually. Admitted during
// the outage, they would show no load or conflict, and afterwards start together and delay probes and pins (P3).
type backlogPacer struct {
	context *loop.Context
	locks   *lockDriver
	// queue has a timer for startNextBatch exactly while it is not empty. It may contain ended transactions.
	queue      []*transaction
	isSorted   bool
	finishTime time.Duration
}

// tryDelay reports whether the first call of txn now waits for a route. A call with a limit does not.
func (p *backlogPacer) tryDelay(txn *transaction) bool {
	l := &txn.call
	if l.shard = l.keys[0].shard; p.locks.routes.GetEpoch(l.shard) != 0 || l.noWait || l.deadline != 0 {
		return false
	}
	txn.becomeDelayed()
	l.isAwaitingRoute = true
	p.locks.routes.Watch(l.shard)
	return true
}

func (t *transaction) isAwaitingRoute() bool { return t.isDelayed() && t.call.isAwaitingRoute }

// addTxn continues a transaction that isAwaitingRoute, if its route is ready. One that would miss its deadline skips the queue.
func (p *backlogPacer) addTxn(txn *transaction) {
	if p.locks.routes.GetEpoch(txn.call.shard) == 0 {
		return
	}
	outage := time.Duration(txn.unreachableChecks) * checkInterval
	txn.call.isAwaitingRoute, txn.unreachableChecks = false, 0
	p.finishTime = max(p.finishTime, p.context.Now()+backlogDrainFactor*(outage-maxUnpacedOutage))
	if outage >= maxUnpacedOutage {
		p.locks.gates.ReportBacklog(txn.call.getPendingKey())
	}
	if outage == 0 || txn.deadline != 0 && txn.deadline < p.finishTime {
		p.locks.requestAdmission(txn)
		return
	}
	if len(p.queue) == 0 {
		p.context.Schedule(1, p.startNextBatch)
	}
	p.queue, p.isSorted = append(p.queue, txn), false
}

// startNextBatch passes on the oldest calls, at the rate that empties the queue by finishTime.
func (p *backlogPacer) startNextBatch() {
	if !p.isSorted {
		slices.SortStableFunc(p.queue, func(left, right *transaction) int { return cmp.Compare(left.age, right.age) })
		p.isSorted = true
	}
	length, remaining := time.Duration(len(p.queue)), max(p.finishTime-p.context.Now(), minBacklogInterval)
	interval := min(max(remaining/length, minBacklogInterval), maxBacklogInterval)
	batch := p.queue[:max(length*interval/remaining, 1)]
	if p.queue = p.queue[len(batch):]; len(p.queue) > 0 {
		p.context.Schedule(interval, p.startNextBatch)
	}
	for _, txn := range batch {
		if txn.isDelayed() {
			p.locks.requestAdmission(txn)
		}
	}
	clear(batch)
}
