package admission

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// Ticket follows one transaction through its gate. Waits and grants may be reported only after its admission.
type Ticket struct {
	gate *gate
	// delay is set while the transaction waits at the gate.
	delay *delay
	// runTime is the time in activityRunning before activitySince.
	runTime, activitySince time.Duration
	// waitKeyHash is valid unless waitPosition is InFirstTable, as it also is between waits.
	waitKeyHash  uint64
	firstKeyHash uint64
	// generation is census.generation at the start of activityBlockingQueue.
	generation   uint32
	activity     activity
	waitPosition Position
	// holdsQueuedRow is set once a row was granted while others remained in its queue.
	holdsQueuedRow bool
	// isExempt is set while the transaction does not count toward the gate's limit.
	isExempt bool
	// isQueuedReader is set while gate.readers counts the transaction.
	isQueuedReader bool
	// isAnswered is set once a shard has granted or queued the first request.
	isAnswered bool
	// hasWaited limits the transaction to one conflict in each share of the census.
	hasWaited bool
}

// Admit lets the transaction pass a gate that RequestAdmission found closed.
func (t *Ticket) Admit() {
	if t.IsDelayed() {
		t.gate.removeDelay(t.delay)
	}
	t.setActivity(activityRunning)
	t.gate.lastAdmission = t.activitySince
}

// Delay calls start once the gate admits the transaction. A smaller age is admitted first.
func (t *Ticket) Delay(age uint64, start func()) {
	t.delay = &delay{ticket: t, age: age, since: t.gate.clock.Now(), start: start}
	t.delay.joinQueue(t.gate.chooseQueue(t))
	t.gate.stats.DelayedTransactions++
	t.gate.startTicks()
}

// IsDelayed reports whether the transaction waits at its gate.
func (t *Ticket) IsDelayed() bool { return t.delay != nil }

// IsTableCongested reports whether the gate has seen a sign of thrashing, and does not only pace a burst.
func (t *Ticket) IsTableCongested() bool { return t.gate.isLimiting() }

// Wait describes a request that a shard has queued.
type Wait struct {
	HoldsLocks bool
	// IsFirstEntrant means that no other transaction without locks is in the queue.
	IsFirstEntrant bool
	IsShared       bool
	Key            []byte
	Position       Position
}

// Position says how the table of a requested key relates to the transaction's locks.
type Position uint8

const (
	// InFirstTable is a request in the table of the transaction's first lock.
	InFirstTable Position = iota
	// EnteringLaterTable is the first request in any other table. Its wait is an entry wait.
	EnteringLaterTable
	// InsideLaterTable is a further request in such a table.
	InsideLaterTable
)

// ReportWait reports that a shard has queued the transaction's request.
func (t *Ticket) ReportWait(wait Wait) {
	switch {
	case t.activity != activityRunning:
		return
	case t.holdsQueuedRow:
		t.setActivity(activityBlockingQueue)
	case wait.HoldsLocks:
		t.setActivity(activityBlockedHolder)
	case wait.IsFirstEntrant:
		t.setActivity(activityFirstEntrant)
	default:
		t.setActivity(activityLaterEntrant)
	}
	t.recordAnswer()
	if wait.HoldsLocks {
		t.gate.readers.recordBlockedHolder(t.firstKeyHash)
	} else if wait.IsShared {
		t.isQueuedReader = true
		t.gate.readers.addReader(t.firstKeyHash)
	}
	if wait.Position != InFirstTable {
		t.startLaterTableWait(wait)
	}
	if !t.hasWaited {
		t.hasWaited = true
		t.gate.census.waiterShare += sampleWeight
	}
	t.gate.handleWait()
}

// ReportStalledQueue reports that a stalled queue waits for the transaction, directly or through other blocked holders.
func (t *Ticket) ReportStalledQueue() {
	if (t.activity == activityBlockedHolder || t.activity == activityBlockingQueue) && t.gate.census.areWaitsCommon() {
		t.setActivity(activityBlockingQueue)
		t.gate.handleWait()
	}
}

func (t *Ticket) startLaterTableWait(wait Wait) {
	t.waitPosition, t.waitKeyHash = wait.Position, xxhash.Sum64(wait.Key)
	t.gate.census.countLaterTableWait(t, 1)
	if wait.Position == EnteringLaterTable && !t.hasWaited {
		t.gate.census.recordEntryWait(t.waitKeyHash)
	}
}

func (t *Ticket) recordAnswer() {
	if !t.isAnswered {
		t.isAnswered = true
		if t.activity == activityRunning {
			t.gate.census.unansweredCount--
		}
		t.gate.census.recordFirstRequest(t.activity)
	}
}

// ReportGrant reports a grant. hasQueue means that others still wait for the row.
func (t *Ticket) ReportGrant(hasQueue bool) {
	if t.isAnswered && t.activity == activityRunning {
		t.gate.slowStart.lastFurtherGrant = t.gate.clock.Now()
	}
	t.holdsQueuedRow = t.holdsQueuedRow || hasQueue
	if t.activity != activityRunning {
		t.setActivity(activityRunning)
	}
	t.recordAnswer()
}

// ReportEnd reports the end of the transaction. It may admit others.
func (t *Ticket) ReportEnd(isCommitted bool) {
	if t.IsDelayed() {
		t.gate.removeDelay(t.delay)
	}
	if t.activity == activityNone {
		return
	}
	t.setActivity(activityNone)
	if isCommitted {
		t.gate.recordCommit(t.runTime)
	}
	t.gate.admitDelayed()
}

func (t *Ticket) setActivity(next activity) {
	now, census := t.gate.clock.Now(), &t.gate.census
	if t.activity == activityRunning {
		t.runTime += now - t.activitySince
	}
	census.count(t, -1)
	t.activity, t.activitySince, t.generation, t.waitPosition = next, now, census.generation, InFirstTable
	t.isExempt = (next == activityFirstEntrant || next == activityLaterEntrant) && !census.hasManyBlockedHolders()
	census.count(t, 1)
	if t.isQueuedReader {
		t.isQueuedReader = false
		t.gate.removeQueuedReader(t.firstKeyHash)
	}
}
