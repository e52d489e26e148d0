package shard

import (
	"time"
)

// leasePollInterval is how often a table with grantable waiters checks for a renewed lease.
const leasePollInterval = 10 * time.Millisecond

// flush grants the locks that have become free and proposes buffered commands.
func (t *table) flush() {
	t.deliverReadyRequests()
	t.continueStagedCommits()
	if len(t.increments.refusedReads) > 0 {
		t.increments.returnRefusedGrants()
	}
	if len(t.claims.blocked.txns) > 0 && t.snapshots.holds.blockingHold == nil && t.replica.isServing() {
		t.retryBlockedClaims()
	}
	switch {
	case !t.waits.mayHaveGrantableWaiters() && !t.noWait.hasRequests() && !t.selector.hasSelections() && len(t.claims.blocked.txns) == 0:
	case t.snapshots.holds.blockingHold != nil:
	case t.replica.isServing():
		t.waits.grantWaiters()
		t.noWait.retryRequests()
		t.selector.selectRows()
	case !t.leaseTimer.IsPending():
		t.leaseTimer = t.env.context.Schedule(leasePollInterval, t.env.markDirty)
	}
	t.snapshots.sealCuts()
	if t.handover.isDetectorClosed {
		t.continueHandover()
	} else if !t.isBatchingCommits() {
		t.proposer.flush()
	}
}

// isBatchingCommits delays the next entry of a hot row until an earlier one is applied. The row passes on once per
// flush, and an entry for each commit would cost more than the commit itself. See journal/early-release.md.
func (t *table) isBatchingCommits() bool {
	const maxUnappliedEntries = 4
	return len(t.proposer.unappliedEntries) >= maxUnappliedEntries && !t.commits.isApplied(t.commits.lastReleased)
}
