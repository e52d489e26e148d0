package admission

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/codel"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// MaxHolderCount transactions with locks on one event loop make it refuse new ones. When one of three
// nodes with one loop each failed, that many per loop kept all their locks, and twice as many lost half.
const MaxHolderCount = 40_000

const (
	// A limiter may use as much of memorybudget.DelayedCalls as remains free, which is half if it is alone, so that others always find space.
	// minBacklogBytes is available to each limiter even if nothing remains free.
	minBacklogBytes = 256 << 10
	// A delayed transaction takes this memory besides its keys and values.
	bytesPerTransaction, bytesPerDelayedRow = 1 << 10, 256
	slotTimeSampleCount                     = 16
	// maxHeadroomBytes bounds the keys and values of the transactions by which a window exceeds twice its use.
	maxHeadroomBytes = 4 << 20
	// A loop moves at most maxMovesPerPeriod delayed transactions to other limiters in each movePeriod.
	maxMovesPerPeriod, movePeriod = 1024, time.Millisecond
)

// Limiter admits the transactions of one class, oldest first, while its window has a free slot.
type Limiter[T any] struct {
	controller *Controller[T]
	class      *class[T]
	window     window
	slotCount  int
	// meanSlotTime is a moving average of the time for which a transaction has a slot.
	meanSlotTime time.Duration
	latency      latencyMeter
	// lastServedTime is when a transaction last ended as its client asked.
	lastServedTime time.Duration
	// pause is pending while nothing may be admitted.
	pause *timers.Timer
	queue delayQueue[T]
	// The backlog is the tickets in queue, and the suspended ones.
	backlogCount, backlogBytes int
	bottleneck                 bottleneckVote
}

// Request describes the first call of a transaction.
type Request struct {
	ClassName string
	FirstKey  []byte
	// The call names RowCount rows, whose keys and values have ByteCount bytes.
	RowCount, ByteCount int
	// Deadline, unless it is 0, is when the caller cancels the transaction.
	Deadline time.Duration
	NoWait   bool
	// IsMoved means that a failure has interrupted the call elsewhere. Only a full backlog refuses it.
	IsMoved bool
}

// IsCongested reports whether marks limit the window. Otherwise it only smooths a burst.
func (l *Limiter[T]) IsCongested() bool { return l.window.isCongested(l.getTime()) }

// isLimitedByLocks stays true during a stall, in which the few that are admitted wait for their first row and get no mark.
func (l *Limiter[T]) isLimitedByLocks() bool {
	return (l.IsCongested() || l.window.hasManyMarks() && l.class.openMarkedCount > 0) && !l.bottleneck.getWinner().IsCapacity()
}

// HasInflatedLatency reports whether the transactions of l take much longer than they did, for lack of cores.
func (l *Limiter[T]) HasInflatedLatency() bool { return l.exceedsAddedLatency(maxAddedLatency) }

func (l *Limiter[T]) exceedsAddedLatency(limit time.Duration) bool {
	return l.latency.getAddedLatency() > limit && l.slotCount*l.latency.meanBytes >= minInflatedBytes && l.controller.options.LacksCores()
}

// limitHeadroom keeps a burst of large transactions from starting at once. Their values would fill the queues for seconds before the first mark took effect.
func (l *Limiter[T]) limitHeadroom() {
	if l.window.maxHeadroom = 0; l.latency.meanBytes == 0 {
		return
	}
	headroomBytes := float64(maxHeadroomBytes)
	if l.controller.options.LacksCores() {
		headroomBytes = minInflatedBytes
	}
	l.window.maxHeadroom = max(headroomBytes/float64(l.latency.meanBytes), 1)
}

func (l *Limiter[T]) growWindow() {
	l.limitHeadroom()
	l.window.grow(l.slotCount, l.selectGrowth())
}

func (l *Limiter[T]) selectGrowth() float64 {
	switch {
	case l.exceedsAddedLatency(slowStartAddedLatency):
		return congestedGrowth
	case !l.IsCongested():
		return slowStartGrowth
	case l.getTime()-l.window.lastMarkTime > max(2*l.meanSlotTime, codel.Interval) && l.bottleneck.getWinner().Resource == wire.CauseCPU:
		return recoveryGrowth
	default:
		return congestedGrowth
	}
}

// GetClassName returns Request.ClassName, or OverflowClassName.
func (l *Limiter[T]) GetClassName() string { return l.class.name }

// ShouldRefuse reports whether request must end as OVERLOADED. The loop can open freeTxnCount more transactions.
func (l *Limiter[T]) ShouldRefuse(request Request, freeTxnCount int) bool {
	if l.IsAtHolderLimit() || l.backlogBytes > max(memorybudget.DelayedCalls.GetBytes()-l.controller.backlogBytes, minBacklogBytes) || l.backlogCount > freeTxnCount {
		return true
	}
	return !request.IsMoved && l.IsCongested() && !l.canAdmitArrival() && (request.NoWait || l.missesDeadline(request.Deadline, l.EstimateDelay()))
}

// IsAtHolderLimit reports whether the loop has MaxHolderCount holders, of any class.
func (l *Limiter[T]) IsAtHolderLimit() bool { return l.controller.holderCount >= MaxHolderCount }

// EstimateDelay returns how long a new transaction would be delayed if the window stayed as it is.
func (l *Limiter[T]) EstimateDelay() time.Duration {
	return time.Duration(float64(l.backlogCount+1) * float64(l.meanSlotTime) / l.window.size)
}

// getReservedTime is twice the mean, because a full backlog admits each transaction at the last moment that this permits.
func (l *Limiter[T]) getReservedTime() time.Duration { return 2 * l.meanSlotTime }

func (l *Limiter[T]) missesDeadline(deadline, delay time.Duration) bool {
	return deadline != 0 && l.getTime()+delay+l.getReservedTime() > deadline
}

func (l *Limiter[T]) getTime() time.Duration { return l.controller.options.Clock.Now() }

func (l *Limiter[T]) isIdle() bool {
	return l.slotCount == 0 && l.backlogCount == 0 && !l.IsCongested()
}

func (l *Limiter[T]) hasFreeSlot() bool {
	return l.window.hasFreeSlot(l.slotCount) && !l.pause.IsPending()
}

func (l *Limiter[T]) canAdmitArrival() bool { return len(l.queue) == 0 && l.hasFreeSlot() }

// admitDelayed is reentrant: Options.Start may end a transaction.
func (l *Limiter[T]) admitDelayed() {
	for len(l.queue) > 0 && l.hasFreeSlot() {
		oldest := l.queue[0]
		switch selected := l.controller.selectClassLimiter(l.selectBacklogClass(oldest), oldest.firstKey); {
		case selected != l && selected != &l.class.regular:
			// The congestion of its key or its class has changed. Later arrivals would otherwise overtake it, through the other limiter's window.
			if l.controller.admitMove() {
				oldest.moveBacklog(selected)
			} else {
				l.pauseAdmission(movePeriod)
			}
		case l.IsAtHolderLimit(), l.IsCongested() && l.missesDeadline(oldest.deadline, 0):
			oldest.leaveBacklog()
			l.controller.options.Refuse(oldest.txn)
		default:
			oldest.Admit()
			l.controller.options.Start(oldest.txn)
		}
	}
}

// selectBacklogClass returns the own class of a merged ticket, unless that was evicted or maxCongestedCount classes are congested.
// In a stall of many classes, the marks of those that are delayed expire, and each would otherwise admit a whole window.
func (l *Limiter[T]) selectBacklogClass(ticket *Ticket[T]) *class[T] {
	classes, own := &l.controller.classes, ticket.class
	if own != l.class && classes.byName[own.name] == own && classes.countCongested(l.getTime()) < maxCongestedCount {
		return own
	}
	return l.class
}

func (l *Limiter[T]) pauseAdmission(duration time.Duration) {
	if duration > 0 && !l.pause.IsPending() {
		l.pause = l.controller.options.Clock.Schedule(duration, l.admitDelayed)
	}
}

// growAfterLateEnd follows a transaction that was served after it had lost its slot. That ends the pause of a stall.
func (l *Limiter[T]) growAfterLateEnd() {
	if l.growWindow(); l.window.getPause(slotTimeout) == 0 {
		l.pause.Stop()
	}
	l.admitDelayed()
}

// releaseSlot grows the window if the transaction has shown that the cluster can serve it.
func (l *Limiter[T]) releaseSlot(ticket *Ticket[T], isServed bool) {
	now := l.getTime()
	if ticket.isInterrupted {
		ticket.isInterrupted = false
		l.window.removeInterruptedSlot()
	} else if isServed && !ticket.isMarked {
		l.growWindow()
	}
	l.controller.slots.remove(ticket)
	ticket.state = stateUncounted
	l.slotCount--
	slotTime := now - ticket.since
	l.meanSlotTime += (slotTime - l.meanSlotTime) / slotTimeSampleCount
	l.pauseAdmission(l.window.getPause(slotTime))
	l.admitDelayed()
}
