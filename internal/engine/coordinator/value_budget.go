package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/timers"
)

const (
	// Above memorybudget.ReadValues, each call that must wait for further keys discards its values. Above committingValueFactor
	// times that, so does a pipelined call that has all its keys, and would keep its values until it has committed.
	committingValueFactor = 2
	// repetitionWindowBytes of repeated reads in progress stop a loop from starting another.
	repetitionWindowBytes = 16 << 20
	// repetitionDelay keeps the end of one call from starting others within it.
	repetitionDelay = time.Microsecond
)

// valueBudget bounds the values that a loop's unanswered calls have read. A call over the budget still acquires all
// its locks, so that the detector sees its waits. It then reads its values again, when the window has space.
type valueBudget struct {
	storedBytes, repeatedBytes int
	// queued has the calls in deferralQueued that wait for the window, oldest first.
	queued []deferredRead
	timer  *timers.Timer
}

// valueCharge is one call's part of a valueBudget.
type valueCharge struct{ storedBytes, repeatedBytes int32 }

func (b *valueBudget) setCharge(call *lockCall, charge valueCharge) {
	b.storedBytes += int(charge.storedBytes - call.charge.storedBytes)
	b.repeatedBytes += int(charge.repeatedBytes - call.charge.repeatedBytes)
	call.charge = charge
}

func (b *valueBudget) chargeStoredValues(call *lockCall) {
	b.setCharge(call, valueCharge{call.countStoredBytes(), call.charge.repeatedBytes})
}

// shouldDiscard exempts repeated reads, which a window bounds.
func (b *valueBudget) shouldDiscard(call *lockCall, limitBytes int) bool {
	return b.storedBytes > limitBytes && call.deferral == deferralNone && call.hasLargeValues()
}

// limitStoredValues must precede each wait of call for a shard.
func (b *valueBudget) limitStoredValues(call *lockCall) {
	if b.chargeStoredValues(call); b.shouldDiscard(call, memorybudget.ReadValues.GetBytes()) {
		call.discardValues()
		b.chargeStoredValues(call)
	}
}

// releaseValues follows the end of the lock call of txn, or of its pipelined call. It may be repeated.
func (t *txnTable) releaseValues(txn *transaction) {
	txn.call.values = nil
	t.releaseKeys(&txn.call)
	t.values.setCharge(&txn.call, valueCharge{})
	t.scheduleRepetitions(txn.client.session.coordinator)
}

// deferValues follows the grant of all keys that the next step of the call needs. It reports whether that step must not run yet.
func (d *lockDriver) deferValues(txn *transaction) (isDeferred bool) {
	l, budget, reads := &txn.call, &d.txns.values, &txn.client.session.reads
	budget.chargeStoredValues(l)
	switch isBeforePrepare := int(l.targetCount) < len(l.keys); {
	case txn.client.isSuspended:
		return false
	case isBeforePrepare && (l.hasDiscardedValues || budget.shouldDiscard(l, memorybudget.ReadValues.GetBytes()) || reads.shouldDefer(l)):
		budget.limitStoredValues(l)
		d.pipelines.lockRemainingKeys(txn) // It prepares after its last lock, because it cannot read prepared rows again.
	case isBeforePrepare:
		l.pinValues()
		return false
	case reads.shouldDefer(l):
		reads.queued = append(reads.queued, d.deferCall(txn))
	case l.hasDiscardedValues || l.largeKeys.needsLoad() || txn.pipeline.program.needsLoad() ||
		txn.pipeline.isPending() && budget.shouldDiscard(l, committingValueFactor*memorybudget.ReadValues.GetBytes()):
		budget.queued = append(budget.queued, d.deferCall(txn))
	default:
		return false
	}
	d.txns.scheduleRepetitions(txn.client.session.coordinator)
	return true
}

func (t *txnTable) scheduleRepetitions(c *Coordinator) {
	if b := &t.values; len(b.queued) > 0 && b.repeatedBytes < repetitionWindowBytes && !b.timer.IsPending() {
		b.timer = t.context.Schedule(repetitionDelay, c.locks.repeatReads)
	}
}

func (d *lockDriver) repeatReads() {
	for b := &d.txns.values; len(b.queued) > 0 && b.repeatedBytes < repetitionWindowBytes; {
		read := b.queued[0]
		b.queued[0], b.queued = deferredRead{}, b.queued[1:]
		if read.hasEnded() {
			continue
		}
		l, byteCount := &read.txn.call, read.byteCount
		if l.largeKeys.needsLoad() {
			byteCount = l.largeKeys.valueBytes + l.largeKeys.loadedBytes
		}
		if program := read.txn.pipeline.program; program.needsLoad() {
			byteCount += program.spilled.byteCount
		}
		b.setCharge(l, valueCharge{l.charge.storedBytes, int32(max(byteCount, maxUndeferredBytes))})
		d.loadCall(read)
	}
}

// loadCall repeats read once all parts of its call are in memory.
func (d *lockDriver) loadCall(read deferredRead) {
	switch {
	case read.txn.call.largeKeys.needsLoad():
		d.loadKeys(read)
	case read.txn.pipeline.program.needsLoad():
		d.loadProgram(read)
	default:
		d.repeatRead(read.txn)
	}
}

func (d *lockDriver) repeatRead(txn *transaction) {
	txn.call.endDeferral(deferralRepeated)
	d.requestNextKeys(txn)
}
