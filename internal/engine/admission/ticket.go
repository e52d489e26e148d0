package admission

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type ticketState uint8

const (
	// stateUncounted precedes admission, and follows the release of the slot.
	stateUncounted ticketState = iota
	// stateSuspended is in the backlog, but cannot start yet.
	stateSuspended
	stateQueued
	stateHasSlot
	// stateUnproven has lost its slot at slotTimeout, and grows the window only when it ends.
	stateUnproven
	// stateStalled is stateUnproven after the removal of the slot, for which its end makes up too.
	stateStalled
	stateClosed
)

// Ticket is the admission state of one transaction. It must not be copied after Open.
type Ticket[T any] struct {
	txn     T
	limiter *Limiter[T]
	// class differs from that of limiter while it is merged.
	class *class[T]
	// since is when the ticket joined the backlog, or got its slot.
	since    time.Duration
	deadline time.Duration
	// admissionTime is that of the first slot, and is valid if wasAdmitted.
	openTime, admissionTime time.Duration
	// clientTime is how long the transaction has waited for its client since it got its slot.
	clientTime            time.Duration
	callBytes, replyBytes int
	// previous, next and slotExpiry are valid in stateHasSlot.
	previous, next *Ticket[T]
	slotExpiry     time.Duration
	// age and queueIndex are valid in stateQueued.
	age                   model.Timestamp
	queueIndex            int32
	bytes                 int32
	firstKey              wire.KeyHash
	conflicts             lockConflicts
	state                 ticketState
	isMarked              bool
	wasAdmitted, isHolder bool
	// isInterrupted is set from a wait for a route until the release of the slot.
	isInterrupted bool
}

// Open binds the ticket to txn and its limiter. It precedes all other methods except Close.
func (t *Ticket[T]) Open(txn T, limiter *Limiter[T], request Request) {
	*t = Ticket[T]{
		txn: txn, limiter: limiter, class: limiter.class, deadline: request.Deadline, openTime: limiter.getTime(),
		bytes: int32(bytesPerTransaction + bytesPerDelayedRow*request.RowCount + request.ByteCount), firstKey: wire.HashKey(request.FirstKey),
	}
	if classes := &limiter.controller.classes; t.class == classes.overflow {
		t.class = cmp.Or(classes.byName[request.ClassName], t.class)
	}
}

// GetLimiter returns the argument of Open, unless the congestion of the first key or the class changed during a delay.
func (t *Ticket[T]) GetLimiter() *Limiter[T] { return t.limiter }

// GetClass returns the class for the transaction's requests to shards.
func (t *Ticket[T]) GetClass() model.Class { return t.class.id }

// GetClassName returns the name of that class.
func (t *Ticket[T]) GetClassName() string { return t.class.name }

// TryAdmit takes a slot if one is free and no other transaction waits for it.
func (t *Ticket[T]) TryAdmit() bool {
	l := t.limiter
	l.window.decayUnused(l.slotCount, l.getTime())
	if !l.canAdmitArrival() {
		return false
	}
	t.Admit()
	return true
}

// Admit takes a slot, even beyond the window.
func (t *Ticket[T]) Admit() {
	l := t.limiter
	if t.isInBacklog() {
		l.controller.counters.AdmissionDelay += l.getTime() - t.since
		t.leaveBacklog()
	}
	t.state, t.since, t.clientTime = stateHasSlot, l.getTime(), 0
	if !t.wasAdmitted {
		t.wasAdmitted, t.admissionTime = true, t.since
	}
	l.slotCount++
	l.controller.startSlotTimeout(t)
}

// Report describes the admission of a transaction to its client. It has the fields of pb.AdmissionReport.
type Report struct {
	Delay, ServiceTime, MinDeadline time.Duration
	IsLockLimited                   bool
}

// GetReport returns the state at this time.
func (t *Ticket[T]) GetReport() Report {
	l := t.limiter
	report := Report{Delay: l.getTime() - t.openTime}
	if t.wasAdmitted {
		report = Report{Delay: t.admissionTime - t.openTime, ServiceTime: max(l.getTime()-t.admissionTime, time.Microsecond)}
	}
	if l.IsCongested() {
		report.MinDeadline = max(l.EstimateDelay()+l.getReservedTime(), time.Microsecond)
	}
	report.IsLockLimited = l.isLimitedByLocks() || l.class.regular.isLimitedByLocks()
	return report
}

// Suspend charges the backlog for a transaction that cannot start before a call of Delay.
func (t *Ticket[T]) Suspend() {
	t.state, t.since = stateSuspended, t.limiter.getTime()
	t.chargeBacklog(1)
}

// Delay queues the transaction. Options.Start or Options.Refuse follows, but not during this call.
func (t *Ticket[T]) Delay(age model.Timestamp) {
	if t.state != stateSuspended {
		t.Suspend()
	}
	l := t.limiter
	t.state, t.age = stateQueued, age
	heap.Push(&l.queue, t)
	l.window.decayUnused(l.slotCount, l.getTime())
	if l.hasFreeSlot() {
		l.pauseAdmission(1) // The suspended transactions of one shard arrive together, in any order.
	}
	if l == &l.class.contended {
		l.controller.options.ReportContendedKey(t.txn)
	}
}

// moveBacklog queues a delayed ticket at target instead, with the same age and the delay that it has had.
func (t *Ticket[T]) moveBacklog(target *Limiter[T]) {
	since := t.since
	t.leaveBacklog()
	t.limiter = target
	t.Delay(t.age)
	t.since = since
}

func (t *Ticket[T]) markInterrupted() {
	if !t.isInterrupted {
		t.isInterrupted = true
		t.limiter.window.interruptedCount++
		t.limiter.controller.options.ReportRouteWait(t.txn)
	}
}

func (t *Ticket[T]) isInBacklog() bool { return t.state == stateSuspended || t.state == stateQueued }

func (t *Ticket[T]) chargeBacklog(sign int) {
	t.limiter.backlogCount += sign
	t.limiter.backlogBytes += sign * int(t.bytes)
	t.limiter.controller.backlogBytes += sign * int(t.bytes)
}

func (t *Ticket[T]) leaveBacklog() {
	if t.state == stateQueued {
		heap.Remove(&t.limiter.queue, int(t.queueIndex))
	}
	t.state = stateUncounted
	t.chargeBacklog(-1)
}

// ReportCall reports a call with byteCount bytes of keys and values, which the client has sent clientTime after the last reply.
func (t *Ticket[T]) ReportCall(clientTime time.Duration, byteCount int) {
	t.clientTime += clientTime
	t.callBytes += byteCount
}

// ReportReply reports that a shard has granted locks, and returned byteCount bytes of values.
func (t *Ticket[T]) ReportReply(byteCount int) {
	t.replyBytes += byteCount
	t.ReportLocks()
}

// ReportLocks reports that the transaction holds locks.
func (t *Ticket[T]) ReportLocks() {
	if !t.isHolder && t.state != stateClosed {
		t.isHolder = true
		t.limiter.controller.holderCount++
	}
}

// ReportWait reports that the transaction has joined the queue of key on node.
func (t *Ticket[T]) ReportWait(node model.NodeID, key wire.KeyHash) {
	if key != t.firstKey {
		t.limiter.class.blockedHolderCountdown = blockedHolderSampleCount
	}
	if t.conflicts.addWait(key) {
		t.Mark(Bottleneck{wire.CauseLocks, node}, wire.UnitMarkWeight)
	}
}

// ReportWaiter reports that another transaction has begun to wait for this one's lock on key, which node has.
func (t *Ticket[T]) ReportWaiter(node model.NodeID, key wire.KeyHash) {
	if t.conflicts.addWaiter(key, t.getActivity().isLockWait()) {
		t.Mark(Bottleneck{wire.CauseLocks, node}, wire.UnitMarkWeight)
	}
}

func (t *Ticket[T]) getActivity() Activity { return t.limiter.controller.options.GetActivity(t.txn) }

// Mark shrinks the window. Only the transaction's first mark with a positive weight counts.
func (t *Ticket[T]) Mark(bottleneck Bottleneck, weight wire.MarkWeight) {
	if weight == 0 || t.state == stateClosed || t.limiter.controller.isObsolete(bottleneck) {
		return
	}
	if bottleneck.IsCapacity() && t.state != stateHasSlot && !t.isInBacklog() {
		// It waits for the cluster again. Without a slot, the lowest window of slow clients could exceed any disk.
		t.Admit()
	}
	l := t.limiter
	if t.isMarked {
		return
	}
	if t.isMarked = true; !l.window.hasManyMarks() { // The marks of an earlier congestion would outvote this one's.
		l.bottleneck = bottleneckVote{}
	}
	l.bottleneck.addMark(bottleneck)
	l.class.openMarkedCount++
	t.recordCongestion()
	l.controller.counters.Marks[bottleneck.Resource]++
	if bottleneck.IsCapacity() {
		l.controller.slowNodes.addMark(bottleneck, l.getTime())
		l.window.shrinkForQueue(float64(weight)/float64(wire.UnitMarkWeight), l.meanSlotTime, l.getTime())
	} else {
		l.window.shrinkForConflict(t.since, l.getTime())
		l.controller.addContendedKey(l.class, t.firstKey)
	}
}

func (t *Ticket[T]) recordCongestion() {
	l := t.limiter
	t.class.recordMark(l.getTime())
	l.window.divisor = l.controller.classes.computeWindowDivisor(l.class, l.getTime())
}

// ReportCommit reports that the transaction will request no further lock. If locks are the
// limit, it frees its slot: its rows are released before its commit is durable, and would be idle meanwhile.
func (t *Ticket[T]) ReportCommit() {
	if t.state == stateHasSlot && t.limiter.isLimitedByLocks() {
		t.limiter.releaseSlot(t, true)
	}
}

// Close follows the end of the transaction. isServed means that it ended as its client asked.
func (t *Ticket[T]) Close(isServed bool) {
	l := t.limiter
	if l == nil || t.state == stateClosed {
		return
	}
	if isServed {
		l.lastServedTime, l.class.blockedHolderCountdown = l.getTime(), max(l.class.blockedHolderCountdown-1, 0)
	}
	if t.isHolder {
		l.controller.holderCount--
	}
	if t.isMarked {
		l.class.openMarkedCount--
	} else if isServed {
		t.class.recordServed()
	}
	switch {
	case t.isInBacklog():
		t.leaveBacklog()
	case t.state == stateHasSlot:
		if isServed && !t.conflicts.hasWaited && !t.isInterrupted {
			l.latency.addSample(max(l.getTime()-t.since-t.clientTime, 0), max(t.callBytes, t.replyBytes), l.getTime())
		}
		l.releaseSlot(t, isServed)
	case (t.state == stateUnproven || t.state == stateStalled) && isServed && !t.isMarked:
		if t.state == stateStalled {
			l.growAfterLateEnd()
		}
		l.growAfterLateEnd()
	}
	t.state = stateClosed
}
