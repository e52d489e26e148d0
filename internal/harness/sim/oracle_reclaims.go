package sim

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// reclaimOracle checks that a reclaimed lock was never anyone else's, and that no victim returns.
type reclaimOracle struct {
	// grantsByKey has every grant of each key, in order.
	grantsByKey map[string][]*lockEntry
	// validatedTxns held all their locks at their commit call. A later reclaim only repeats a vote or a lost proposal.
	validatedTxns map[model.TxnID]bool
}

func (o *lockOracle) checkReclaims(table *trueTable, record *eventlog.Record) {
	isVictim := o.victims[record.Txn] != nil
	switch record.Type {
	case eventlog.Wait:
		if isVictim {
			o.reportViolation(verify.P4, "victim %s waits again, for key %q", record.Txn, record.Key)
		}
	case eventlog.Release:
		if record.Subtype == eventlog.ReleaseValidated || record.Subtype == eventlog.ReleaseProposed {
			o.reclaims.validatedTxns[record.Txn] = true
		}
	case eventlog.Grant:
		grant := o.makeEntry(table, record)
		o.coverage.incrementIf(record.IsReclaim(), counterReclaimedLocks)
		if !record.IsReclaim() {
			o.reclaims.grantsByKey[record.Key] = append(o.reclaims.grantsByKey[record.Key], grant)
		} else if !isVictim && !o.reclaims.validatedTxns[record.Txn] && !grant.isPrefixWriter() {
			o.checkContinuity(grant)
		}
	default:
	}
}

func (o *lockOracle) checkContinuity(reclaimed *lockEntry) {
	grants := o.reclaims.grantsByKey[reclaimed.lock.key]
	for index := len(grants) - 1; index >= 0; index-- {
		switch earlier := grants[index]; {
		case earlier.Txn == reclaimed.Txn && (earlier.mode == reclaimed.mode || earlier.mode == model.Exclusive):
			o.checkOverlapsSince(earlier, reclaimed)
			return
		case earlier.conflictsWith(reclaimed):
			o.reportViolation(verify.P6, "%s reclaimed key %q after it was granted to %s", reclaimed.Txn, reclaimed.lock.key, earlier.Txn)
			return
		}
	}
	o.reportViolation(verify.P6, "%s reclaimed key %q, which it was never granted", reclaimed.Txn, reclaimed.lock.key)
}
