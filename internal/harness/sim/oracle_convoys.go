package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// slowHoldTime is the age from which a grant lets readers pass the writers that it blocks.
const slowHoldTime = 50 * time.Millisecond

// checkPassing checks a new grant that has not waited, or that is recorded as passing, against each writer in its row's queue.
func (o *lockOracle) checkPassing(grant *lockEntry, record *eventlog.Record) {
	lock := grant.lock
	wasQueued := findEntry(lock.queue, grant.Txn) != nil
	if grant.isUpgrade() || record.IsReclaim() || wasQueued && record.Subtype != eventlog.GrantPassing {
		return
	}
	for _, writer := range lock.queue {
		if !writer.conflictsWith(grant) {
			continue
		}
		o.coverage.incrementIf(wasQueued, counterPassingWaits)
		o.coverage.incrementIf(!wasQueued, counterPassingGrants)
		isBlockedAnyway := slices.ContainsFunc(lock.holders, func(holder *lockEntry) bool {
			return holder.sequence < writer.sequence && time.Duration(record.Timestamp-holder.recordedAt) >= slowHoldTime
		})
		if writer.isUpgrade() {
			o.reportViolation(verify.P9, "%s passed the upgrade of %s on key %q", grant.Txn, writer.Txn, lock.key)
		} else if !isBlockedAnyway {
			o.reportViolation(verify.P9, "%s passed the writer %s of key %q, which no earlier slow holder blocks", grant.Txn, writer.Txn, lock.key)
		}
	}
}
