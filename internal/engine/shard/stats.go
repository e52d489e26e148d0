package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Stats has the counters and gauges of a Set.
type Stats struct {
	WaitCount        uint64 `json:"wait_count"`
	DeadlockAborts   uint64 `json:"deadlock_aborts"`
	OutOfOrderGrants uint64 `json:"out_of_order_grants"`
	// DelegatedCommits were staged with the grant of their last row.
	DelegatedCommits uint64 `json:"delegated_commits"`
	// RefusedIncrements counts the increments that did not fit, and so needed the exclusive mode.
	RefusedIncrements uint64 `json:"refused_increments"`
	ExpiredPins       uint64 `json:"expired_pins"`
	Handovers         uint64 `json:"handovers"`
	// CycleLifetimes run from a cycle's closing wait until the row that the victim held in the cycle was grantable.
	CycleLifetimes loop.Histogram        `json:"cycle_lifetimes"`
	Detection      wire.DetectionTraffic `json:"-"`

	Credit credit.Stats `json:"credit"`

	Waiters uint64 `json:"waiters"`
	// Fences and OldestFence cover the fences that block rows after their transaction's release.
	Fences               uint64        `json:"fences"`
	OldestFence          time.Duration `json:"oldest_fence_ns"`
	PreparedTransactions uint64        `json:"prepared_transactions"`
	// SnapshotViews counts each open snapshot once per replica.
	SnapshotViews uint64 `json:"snapshot_views"`
	// StalledShards counts the leaders that have pending entries, and have committed none for timers.unavailable.
	StalledShards uint64 `json:"stalled_shards"`
	// RestoringShards counts the leaders whose restore is incomplete.
	RestoringShards uint64 `json:"restoring_shards"`
	// RestoringReplicas also counts the followers.
	RestoringReplicas uint64 `json:"restoring_replicas"`
}

// Add merges other into s.
func (s *Stats) Add(other *Stats) {
	s.WaitCount += other.WaitCount
	s.DeadlockAborts += other.DeadlockAborts
	s.RefusedIncrements += other.RefusedIncrements
	s.OutOfOrderGrants += other.OutOfOrderGrants
	s.DelegatedCommits += other.DelegatedCommits
	s.ExpiredPins += other.ExpiredPins
	s.Handovers += other.Handovers
	s.CycleLifetimes.Add(&other.CycleLifetimes)
	s.Credit.Add(other.Credit)
	s.Waiters += other.Waiters
	s.Fences += other.Fences
	s.OldestFence = max(s.OldestFence, other.OldestFence)
	s.PreparedTransactions += other.PreparedTransactions
	s.SnapshotViews += other.SnapshotViews
	s.StalledShards += other.StalledShards
	s.RestoringShards += other.RestoringShards
	s.RestoringReplicas += other.RestoringReplicas
}

// GetStalledShards returns the shards that Stats.StalledShards counts.
func (s *Set) GetStalledShards() (shards []model.ShardID) {
	for t := range s.listTables {
		if t.proposer.isStalled() {
			shards = append(shards, t.env.shard)
		}
	}
	return shards
}

// GetStats returns the current counters and gauges.
func (s *Set) GetStats() Stats {
	stats := s.stats
	stats.Credit = s.creditQueue.GetStats()
	stats.Credit.Add(s.options.Links.GetStats())
	for _, r := range s.replicas {
		if r != nil {
			stats.SnapshotViews += uint64(len(r.views.byID))
			if r.state.restore.IsIncomplete() {
				stats.RestoringReplicas++
			}
		}
	}
	stats.StalledShards = uint64(len(s.GetStalledShards()))
	for t := range s.listTables {
		if t.restores.isIncomplete() {
			stats.RestoringShards++
		}
		stats.Waiters += uint64(t.detector.GetWaitCount())
		stats.PreparedTransactions += uint64(t.replica.state.prepared.Len())
		for id := range t.victims.fences.Keys {
			fence := t.victims.fences.Get(id)
			if t.txns.find(id).State.isReleased() {
				stats.Fences++
				stats.OldestFence = max(stats.OldestFence, s.options.Context.Now()-fence.since)
			}
		}
	}
	return stats
}

// CountTransactionEntries returns the size of all tables that hold state for unfinished
// transactions, replicated or not. It falls to zero on an idle cluster.
func (s *Set) CountTransactionEntries() (count int) {
	for _, r := range s.replicas {
		if r == nil {
			continue
		}
		count += r.state.prepared.Len() + r.state.decisions.Len() + len(r.state.fences)
		if t := r.getRecordedTable(); t != nil {
			count += len(t.txns.list) + t.victims.fences.Len() + len(t.victims.onApplied) +
				t.primary.unacknowledged.Len() + t.participant.unappliedCommits.Len() + len(t.txns.held.byTxn) + t.txns.owners.Len() +
				len(t.commits.writes) + len(t.votes.waiters) + len(t.replier.durableReads) +
				t.stager.getEntryCount() + t.locks.GetLockCount() + t.detector.GetEntryCount()
		}
	}
	return count + s.coordinators.GetEntryCount()
}
