package replication

import (
	"time"
)

// Stats holds the counters of a Host since its start, then its gauges.
type Stats struct {
	ElectionsStarted   uint64 `json:"elections_started"`
	ElectionsWon       uint64 `json:"elections_won"`
	StepDowns          uint64 `json:"step_downs"` // after a lost quorum or a disk stall
	HandoversStarted   uint64 `json:"handovers_started"`
	EntriesProposed    uint64 `json:"entries_proposed"`
	EntriesApplied     uint64 `json:"entries_applied"`
	MessagesSent       uint64 `json:"messages_sent"`
	Syncs              uint64 `json:"syncs"`
	Checkpoints        uint64 `json:"checkpoints"`
	SnapshotsSent      uint64 `json:"snapshots_sent"`
	SnapshotBytesSent  uint64 `json:"snapshot_bytes_sent"`
	SnapshotsInstalled uint64 `json:"snapshots_installed"`
	MembershipChanges  uint64 `json:"membership_changes"`
	RebuildsStarted    uint64 `json:"rebuilds_started"`
	Demotions          uint64 `json:"demotions"`
	VotersSkipped      uint64 `json:"voters_skipped"` // by replicas that joined a group of four or more

	// See retention.Stats.
	RetainedEntriesAppended uint64 `json:"retained_entries_appended"`
	RetainedEntriesRead     uint64 `json:"retained_entries_read"`
	RetainedLogErrors       uint64 `json:"retained_log_errors"`

	RestartTokensIssued    uint64 `json:"restart_tokens_issued"`
	RestartTokensUsed      uint64 `json:"restart_tokens_used"`      // to join without the report of some witness
	RestartTokenMismatches uint64 `json:"restart_token_mismatches"` // replicas whose log was old or damaged
	// ElectionsByCause divides ElectionsStarted.
	ElectionsByCause [ElectionCauseCount]uint64 `json:"elections_by_cause"`

	Replicas           uint64 `json:"replicas"`
	Leaders            uint64 `json:"leaders"`
	RecoveringReplicas uint64 `json:"recovering_replicas"`
	MemoryLogBytes     uint64 `json:"memory_log_bytes"`
	RetainedLogBytes   uint64 `json:"retained_log_bytes"`
	StalledLoops       uint64 `json:"stalled_loops"`      // Hosts with a sync older than Timers.DiskStall
	DamagedReplicas    uint64 `json:"damaged_replicas"`   // see ReplicaStatus.IsDamaged
	DataLostReplicas   uint64 `json:"data_lost_replicas"` // see ReplicaStatus.IsDataLost
	CriticalReplicas   uint64 `json:"critical_replicas"`  // see ReplicaStatus.IsCritical
	// ConflictingReplicas counts the DataLostReplicas that have ReplicaStatus.ConflictingNodes. A suspended node without replicas counts as one of each.
	ConflictingReplicas uint64 `json:"conflicting_replicas"`
	// UncreatedReplicas wait for Host.CreateShard, or for a member with the shard's data.
	UncreatedReplicas uint64 `json:"uncreated_replicas"`

	// Lag is Host.GetLag, and Debt is storage.GetDebt. Add keeps the higher value.
	Lag  time.Duration `json:"lag_ns"`
	Debt float64       `json:"debt"`
}

func (s *Stats) listFields() []*uint64 {
	return []*uint64{
		&s.ElectionsStarted, &s.ElectionsWon, &s.StepDowns, &s.HandoversStarted, &s.EntriesProposed, &s.EntriesApplied,
		&s.MessagesSent, &s.Syncs, &s.Checkpoints, &s.SnapshotsSent, &s.SnapshotBytesSent, &s.SnapshotsInstalled,
		&s.MembershipChanges, &s.Replicas, &s.Leaders, &s.RecoveringReplicas, &s.MemoryLogBytes, &s.StalledLoops,
		&s.DamagedReplicas, &s.DataLostReplicas, &s.RebuildsStarted, &s.CriticalReplicas, &s.ConflictingReplicas,
		&s.RestartTokensIssued, &s.RestartTokensUsed, &s.RestartTokenMismatches, &s.UncreatedReplicas,
		&s.Demotions, &s.VotersSkipped, &s.RetainedEntriesAppended, &s.RetainedEntriesRead, &s.RetainedLogErrors, &s.RetainedLogBytes,
	}
}

// GetStopCause returns the reason why DataLostReplicas are stopped.
func (s *Stats) GetStopCause() error {
	if s.ConflictingReplicas > 0 {
		return ErrHistoryConflict
	}
	return ErrDataLost
}

// Add adds each field of other to s.
func (s *Stats) Add(other *Stats) {
	s.Lag, s.Debt = max(s.Lag, other.Lag), max(s.Debt, other.Debt)
	addends := other.listFields()
	for index, field := range s.listFields() {
		*field += *addends[index]
	}
	for cause, count := range other.ElectionsByCause {
		s.ElectionsByCause[cause] += count
	}
}

// GetStats returns the current counters and gauges.
func (h *Host) GetStats() Stats {
	stats := h.env.stats
	stats.Syncs, stats.Replicas = h.env.syncs.completedCount, uint64(len(h.replicas.open))
	stats.Lag, stats.Debt = h.GetLag(), h.env.syncs.getDebt()
	retained := &h.env.retentionStats
	stats.RetainedEntriesAppended, stats.RetainedEntriesRead, stats.RetainedLogErrors = retained.AppendedEntries, retained.ReadEntries, retained.Errors
	incrementIf := func(condition bool, gauge *uint64) {
		if condition {
			*gauge++
		}
	}
	incrementIf(h.env.syncs.isStalled(), &stats.StalledLoops)
	// A node without replicas also serves no transaction while it routes to a history that its peers have left.
	if len(h.replicas.open) == 0 && h.env.context.OwnsShard(gossipShard) && h.env.isSuspended() {
		stats.DataLostReplicas++
		stats.ConflictingReplicas++
	}
	for _, r := range h.replicas.open {
		isLeader := r.driver.leadership != nil
		stats.MemoryLogBytes += uint64(r.log.memory.sizeBytes)
		stats.RetainedLogBytes += uint64(r.log.retained.GetSizeBytes())
		incrementIf(isLeader, &stats.Leaders)
		incrementIf(isRecovering(r), &stats.RecoveringReplicas)
		incrementIf(isDamaged(r), &stats.DamagedReplicas)
		incrementIf(isDataLost(r), &stats.DataLostReplicas)
		incrementIf(listConflictingNodes(r) != nil, &stats.ConflictingReplicas)
		incrementIf(r.recovery.isUncreated, &stats.UncreatedReplicas)
		incrementIf(isCritical(r), &stats.CriticalReplicas)
	}
	return stats
}
