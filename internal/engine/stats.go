package engine

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/shard"
)

// Stats has the counters and gauges of one or more engines.
type Stats struct {
	shard.Stats
	Admission admission.Stats `json:"admission"`
	// DetectorMessages counts probes, repair and resolution, also within one node or shard.
	DetectorMessages uint64 `json:"detector_messages"`
	DetectorBytes    uint64 `json:"detector_bytes"`
	Probes           uint64 `json:"probes"`
	OpenTransactions uint64 `json:"open_transactions"`
	// Outcomes counts ended transactions by model.Outcome.
	Outcomes [model.OutcomeCount]uint64 `json:"outcomes"`
}

// GetStats returns the current counters and gauges.
func (e *Engine) GetStats() Stats {
	shards, coordinator := e.shards.GetStats(), e.coordinator.GetStats()
	return Stats{
		Stats:            shards,
		Admission:        coordinator.Admission,
		DetectorMessages: shards.Detection.Messages + coordinator.Detection.Messages,
		DetectorBytes:    shards.Detection.Bytes + coordinator.Detection.Bytes,
		Probes:           shards.Detection.Probes + coordinator.Detection.Probes,
		OpenTransactions: uint64(e.coordinator.GetOpenCount()),
		Outcomes:         coordinator.Outcomes,
	}
}

// Add merges other into s.
func (s *Stats) Add(other *Stats) {
	s.Stats.Add(&other.Stats)
	s.Admission.Add(other.Admission)
	s.DetectorMessages += other.DetectorMessages
	s.DetectorBytes += other.DetectorBytes
	s.Probes += other.Probes
	s.OpenTransactions += other.OpenTransactions
	for outcome, count := range other.Outcomes {
		s.Outcomes[outcome] += count
	}
}
