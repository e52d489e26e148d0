package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

// LifetimeBounds are the upper bounds of the buckets of a LifetimeHistogram.
var LifetimeBounds = [...]time.Duration{
	time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second,
}

// LifetimeHistogram counts cycles by the time from their closing wait until the row that
// the victim held in the cycle was grantable.
type LifetimeHistogram struct {
	// Counts is not cumulative. Its last element counts lifetimes above every bound.
	Counts [len(LifetimeBounds) + 1]uint64 `json:"counts"`
	Sum    time.Duration                   `json:"sum_ns"`
}

func (h *LifetimeHistogram) observe(lifetime time.Duration) {
	index, _ := slices.BinarySearch(LifetimeBounds[:], lifetime)
	h.Counts[index]++
	h.Sum += lifetime
}

// Stats has the counters and gauges of a Set.
type Stats struct {
	WaitCount        uint64                `json:"wait_count"`
	DeadlockAborts   uint64                `json:"deadlock_aborts"`
	OutOfOrderGrants uint64                `json:"out_of_order_grants"`
	ExpiredPins      uint64                `json:"expired_pins"`
	Handovers        uint64                `json:"handovers"`
	CycleLifetimes   LifetimeHistogram     `json:"cycle_lifetimes"`
	Detection        wire.DetectionTraffic `json:"-"`

	Waiters uint64 `json:"waiters"`
	// Fences and OldestFence cover the fences that block rows after their transaction's release.
	Fences               uint64        `json:"fences"`
	OldestFence          time.Duration `json:"oldest_fence_ns"`
	PreparedTransactions uint64        `json:"prepared_transactions"`
}

// Add merges other into s.
func (s *Stats) Add(other *Stats) {
	s.WaitCount += other.WaitCount
	s.DeadlockAborts += other.DeadlockAborts
	s.OutOfOrderGrants += other.OutOfOrderGrants
	s.ExpiredPins += other.ExpiredPins
	s.Handovers += other.Handovers
	for index, count := range other.CycleLifetimes.Counts {
		s.CycleLifetimes.Counts[index] += count
	}
	s.CycleLifetimes.Sum += other.CycleLifetimes.Sum
	s.Waiters += other.Waiters
	s.Fences += other.Fences
	s.OldestFence = max(s.OldestFence, other.OldestFence)
	s.PreparedTransactions += other.PreparedTransactions
}

// GetStats returns the current counters and gauges.
func (s *Set) GetStats() Stats {
	stats := s.stats
	for t := range s.listTables {
		stats.Waiters += uint64(t.detector.GetWaitCount())
		stats.PreparedTransactions += uint64(len(t.replica.state.prepared))
		for id, fence := range t.victims.fences {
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
		count += len(r.state.prepared) + len(r.state.decisions) + len(r.state.fences)
		if t := r.getRecordedTable(); t != nil {
			count += len(t.txns.list) + len(t.victims.fences) + len(t.victims.onApplied) +
				len(t.primary.unacknowledged) + len(t.participant.unappliedCommits) + len(t.sweeper.silentSweeps) +
				t.locks.GetLockCount() + t.detector.GetEntryCount()
		}
	}
	return count
}
