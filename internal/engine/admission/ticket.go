package admission

import (
	"container/heap"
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
	// entryKeyHash is the hash of the awaited key during an entry wait, and otherwise 0.
	entryKeyHash uint64
	// generation is census.generation at the start of activityBlockingQueue.
	generation uint32
	activity   activity
	// holdsQueuedRow is set once a row was granted while others remained in its queue.
	holdsQueuedRow bool
	// isExempt is set while the transaction does not count toward the gate's limit.
	isExempt bool
	// isAnswered is set once a shard has granted or queued the first request.
	isAnswered bool
	// hasWaited limits the transaction to one conflict in census.firstConflictShare.
	hasWaited bool
}

// Admit lets the transaction pass a gate that TryAdmit found closed.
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
	heap.Push(&t.gate.delayed, t.delay)
	t.gate.stats.DelayedTransactions++
	t.gate.startTicks()
}

// IsDelayed reports whether the transaction waits at its gate.
func (t *Ticket) IsDelayed() bool { return t.delay != nil }

// Wait describes a request that a shard has queued.
type Wait struct {
	HoldsLocks bool
	// IsFirstEntrant means that no other transaction without locks is in the queue.
	IsFirstEntrant bool
	// EntryKey is the requested key if the transaction holds locks, but none in that key's table. Otherwise it is nil.
	EntryKey []byte
}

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
	if wait.EntryKey != nil {
		t.startEntryWait(wait.EntryKey)
	}
	t.hasWaited = true
	t.gate.handleWait()
}

func (t *Ticket) startEntryWait(key []byte) {
	t.entryKeyHash = xxhash.Sum64(key) | 1
	t.gate.census.countEntryWait(t.entryKeyHash, 1)
	if !t.hasWaited {
		t.gate.census.recordEntryWait(t.entryKeyHash)
	}
}

func (t *Ticket) recordAnswer() {
	if !t.isAnswered {
		t.isAnswered = true
		t.gate.census.recordFirstRequest(t.activity)
	}
}

// ReportGrant reports a grant. hasQueue means that others still wait for the row.
func (t *Ticket) ReportGrant(hasQueue bool) {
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
	t.activity, t.activitySince, t.generation, t.entryKeyHash = next, now, census.generation, 0
	t.isExempt = (next == activityFirstEntrant || next == activityLaterEntrant) && !census.hasManyBlockedHolders()
	census.count(t, 1)
}
