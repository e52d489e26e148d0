// Package clocks relates the clocks of processes and client hosts, from the causal order of their records.
package clocks

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// Alignment relates the clocks of all processes and client hosts to one reference clock.
type Alignment struct {
	input             *source.Input
	findings          *findings.Collection
	hasScheduledFault func(model.NodeID, steady.Interval) bool

	hosts []*HostClock
	// maxTimestampError is the largest distance of an attempt's period from a Timestamp that must lie in it.
	maxTimestampError int64
	// clockSamples is empty unless there are several hosts.
	clockSamples map[model.TxnID]*clockSample

	// HasConflict means that some wall clock may have been wrong, so Timestamps may not be times.
	HasConflict bool
	// uncertainPeriods is the input of HasUncertainClock.
	uncertainPeriods []steady.Interval
}

// NewAlignment returns the state for the steps MergeAttempts, AnchorClocks, ObserveGrant and EstimateOffsets, in that order.
func NewAlignment(input *source.Input, found *findings.Collection, hasScheduledFault func(model.NodeID, steady.Interval) bool) *Alignment {
	c := &Alignment{input: input, findings: found, hasScheduledFault: hasScheduledFault}
	for range input.HostCount {
		c.hosts = append(c.hosts, &HostClock{samples: make(map[sampleSlot]*clockSample)})
	}
	return c
}

// GetHostClock returns the clock of the host that wrote file.
func (c *Alignment) GetHostClock(file *source.HistoryFile) *HostClock { return c.hosts[file.HostIndex] }

// AttemptSummary is what some attempts show about the clock of their host.
type AttemptSummary struct {
	maxTimestampError int64
	samples           map[sampleSlot]*clockSample // nil if there is one host
}

// NewAttemptSummary returns an empty summary.
func (c *Alignment) NewAttemptSummary() *AttemptSummary {
	if len(c.hosts) == 1 {
		return new(AttemptSummary)
	}
	return &AttemptSummary{samples: make(map[sampleSlot]*clockSample)}
}

// AddAttempt adds attempt to the summary.
func (s *AttemptSummary) AddAttempt(attempt *history.Attempt) {
	// A reserved ID predates its call, so it only shows a host clock that is behind.
	idTime, timestamp := int64(attempt.Txn.Sequence), attempt.LockPoint
	if timestamp == 0 && attempt.Outcome == model.OutcomeCommitted && !attempt.IsPipelined {
		timestamp = idTime // Snapshots, and the commits of releases without lock points, use no reserved ID.
	}
	s.maxTimestampError = max(s.maxTimestampError, max(idTime, timestamp)-attempt.EndTime*steady.Microsecond)
	if timestamp != 0 {
		s.maxTimestampError = max(s.maxTimestampError, attempt.StartTime*steady.Microsecond-timestamp)
	}
	if s.samples != nil {
		sampleAttempt(s.samples, attempt)
	}
}

// MergeAttempts adds a summary of attempts in file.
func (c *Alignment) MergeAttempts(file *source.HistoryFile, summary *AttemptSummary) {
	c.maxTimestampError = max(c.maxTimestampError, summary.maxTimestampError)
	for _, sample := range summary.samples {
		keepShortestSample(c.GetHostClock(file).samples, *sample)
	}
}
