package clocks

import (
	"slices"

	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// detectConflict reports whether some clock may be wrong. Every message carries a Timestamp, so
// clocks that all stay near the Timestamps of their own records or transactions agree with each other.
func (c *Alignment) detectConflict() bool {
	exceedsTolerance := func(offset int64) bool { return max(offset, -offset) > c.input.ClockTolerance }
	for _, s := range c.input.ListSegments() {
		offsets, expected := s.TimestampOffsets, s.Stream.Process.SteadyOffset
		if s.RecordCount > 0 && (exceedsTolerance(offsets.Start-expected) || exceedsTolerance(offsets.End-expected)) {
			return true
		}
	}
	for _, p := range c.input.Processes {
		if p.Successor != nil && p.LastTime-p.Successor.FirstTime > c.input.ClockTolerance {
			return true
		}
	}
	return exceedsTolerance(c.maxTimestampError) || c.hasUnconfirmedRestart()
}

// hasUnconfirmedRestart reports whether a node restarted, outside the fault schedule, after the last record
// of all processes with lock requests. No record could then show that its wall clock was ahead.
func (c *Alignment) hasUnconfirmedRestart() bool {
	var lastActiveTime int64
	for _, s := range c.input.ListSegments() {
		if len(s.Sampler.Txns) > 0 {
			lastActiveTime = max(lastActiveTime, s.Stream.Process.LastTime)
		}
	}
	return slices.ContainsFunc(c.input.Processes, func(p *source.Process) bool {
		next := p.Successor
		return next != nil && next.FirstTime > lastActiveTime &&
			!c.hasScheduledFault(p.Node, steady.Interval{Start: p.LastTime, End: next.FirstTime})
	})
}
