package engine

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/shard"
)

// Stats has the counters and gauges of one or more engines.
type Stats struct {
	shard.Stats
	Admission       admission.Stats     `json:"admission"`
	CommitLatencies loop.Histogram      `json:"commit_latencies"`
	MaxAges         coordinator.MaxAges `json:"max_ages"`
	Health          health.Status       `json:"health"`
	// DetectorMessages counts probes, repair and resolution, also within one node or shard.
	DetectorMessages uint64           `json:"detector_messages"`
	DetectorBytes    uint64           `json:"detector_bytes"`
	Probes           uint64           `json:"probes"`
	OpenTransactions uint64           `json:"open_transactions"`
	ChangeStreams    uint64           `json:"change_streams"`
	Feed             feed.SourceStats `json:"feed"`
	// Outcomes counts ended transactions by model.Outcome.
	Outcomes [model.OutcomeCount]uint64 `json:"outcomes"`
}

// GetStats returns the current counters and gauges.
func (e *Engine) GetStats() Stats {
	shards, transactions := e.shards.GetStats(), e.coordinator.GetStats()
	return Stats{
		Stats:            shards,
		Admission:        transactions.Admission,
		CommitLatencies:  transactions.CommitLatencies,
		Health:           e.health.GetStatus(),
		MaxAges:          transactions.MaxAges,
		DetectorMessages: shards.Detection.Messages + transactions.Detection.Messages,
		DetectorBytes:    shards.Detection.Bytes + transactions.Detection.Bytes,
		Probes:           shards.Detection.Probes + transactions.Detection.Probes,
		OpenTransactions: uint64(e.coordinator.GetOpenCount()),
		ChangeStreams:    uint64(e.changes.GetStreamCount()),
		Feed:             e.shards.GetFeedStats(),
		Outcomes:         transactions.Outcomes,
	}
}

// GetStalledShards returns the shards that Stats.StalledShards counts.
func (e *Engine) GetStalledShards() []model.ShardID { return e.shards.GetStalledShards() }

// Add merges other into s.
func (s *Stats) Add(other *Stats) {
	s.Stats.Add(&other.Stats)
	s.Admission.Add(other.Admission)
	s.CommitLatencies.Add(&other.CommitLatencies)
	s.MaxAges.Add(other.MaxAges)
	s.Health = cmp.Or(s.Health, other.Health)
	s.DetectorMessages += other.DetectorMessages
	s.DetectorBytes += other.DetectorBytes
	s.Probes += other.Probes
	s.OpenTransactions += other.OpenTransactions
	s.ChangeStreams += other.ChangeStreams
	s.Feed.Add(other.Feed)
	for outcome, count := range other.Outcomes {
		s.Outcomes[outcome] += count
	}
}
