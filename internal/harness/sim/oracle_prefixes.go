package sim

import (
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

var (
	counterImpliedGrants   = declareCounter("scans: a holder of a row was converted")
	counterImpliedPrepared = declareCounter("scans: a prepared holder was converted")
	counterImpliedReturns  = declareCounter("scans: a converted lock was returned")
	counterRepeatedWriters = declareCounter("scans: a queued writer was withdrawn")
	counterReclaimedScans  = declareCounter("scans: a prefix lock was reclaimed")
	counterMovedScans      = declareCounter("scans: a wait for a prefix lock was handed over")
	counterPrefixVictims   = declareCounter("scans: a victim waited for a prefix lock")
)

// isScanOver reports whether scan holds a prefix against other transactions, and write is their lock for a row under it.
func isScanOver(scan, write *lockEntry) bool {
	prefix, isPrefixLock := model.ParsePrefixLockKey(scan.lock.key)
	return isPrefixLock && scan.mode != model.Increment && write.mode != model.Shared && scan.Txn != write.Txn && strings.HasPrefix(write.lock.key, prefix)
}

func (e *lockEntry) overlapsWith(other *lockEntry) bool {
	return isScanOver(e, other) || isScanOver(other, e)
}

// isPrefixWriter reports whether e only stands for the rows that its transaction writes. checkOverlaps checks those instead.
func (e *lockEntry) isPrefixWriter() bool {
	return model.IsPrefixLockKey(e.lock.key) && e.mode == model.Increment
}

// checkOverlaps compares a new grant with the keys of all others, and so does not rely on the prefix locks of writers.
func (o *lockOracle) checkOverlaps(table *trueTable, grant *lockEntry) {
	if o.hasPrefixLocks = o.hasPrefixLocks || model.IsPrefixLockKey(grant.lock.key); !o.hasPrefixLocks {
		return
	}
	if other := findFirstOverlap(table.grants, grant, 0); other != nil {
		o.reportViolation(verify.P6, "key %q was granted to %s while %s holds %q",
			model.DescribeKey(grant.lock.key), grant.Txn, other.Txn, model.DescribeKey(other.lock.key))
	}
}

// findFirstOverlap returns the earliest of entries after minSequence that overlaps with grant, or nil.
func findFirstOverlap[Key comparable](entries map[Key][]*lockEntry, grant *lockEntry, minSequence uint64) (first *lockEntry) {
	for _, list := range entries {
		for _, other := range list {
			if other.sequence > minSequence && grant.overlapsWith(other) && (first == nil || other.sequence < first.sequence) {
				first = other
			}
		}
	}
	return first
}

// checkOverlapsSince requires that nothing has overlapped with a reclaimed lock since its original grant.
func (o *lockOracle) checkOverlapsSince(original, reclaimed *lockEntry) {
	if !o.hasPrefixLocks {
		return
	}
	if other := findFirstOverlap(o.reclaims.grantsByKey, reclaimed, original.sequence); other != nil {
		o.reportViolation(verify.P6, "%s reclaimed key %q after %q was granted to %s",
			reclaimed.Txn, model.DescribeKey(reclaimed.lock.key), model.DescribeKey(other.lock.key), other.Txn)
	}
}

func (o *lockOracle) countPrefixRecord(table *trueTable, record *eventlog.Record) {
	isPrefixLock := model.IsPrefixLockKey(record.Key)
	o.coverage.incrementIf(record.Subtype == eventlog.GrantImplied, counterImpliedGrants)
	o.coverage.incrementIf(record.Subtype == eventlog.GrantImplied && o.preparedTxns[record.Txn], counterImpliedPrepared)
	o.coverage.incrementIf(record.Subtype == eventlog.ReleaseReturned && isPrefixLock, counterImpliedReturns)
	o.coverage.incrementIf(record.Type == eventlog.Withdraw && record.Outcome == model.OutcomeOpen, counterRepeatedWriters)
	o.coverage.incrementIf(record.IsReclaim() && isPrefixLock, counterReclaimedScans)
	o.coverage.incrementIf(record.Type == eventlog.Wait && record.Carried && o.restatement.isHandover && isPrefixLock, counterMovedScans)
	if record.Type == eventlog.Abort {
		wait := findEntry(table.waits, record.Txn)
		o.coverage.incrementIf(wait != nil && model.IsPrefixLockKey(wait.lock.key), counterPrefixVictims)
	}
}
