package clocks

import (
	"slices"

	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// detectConflict reports whether some clock may be wrong. Every message carries a Timestamp, so
// clocks that all stay near the Timestamps of their own records or transactions agree with each other.
func (c *Alignment) detectConflict() bool {
	for _, s := range c.input.ListSegments() {
		offsets, expected := s.TimestampOffsets, s.Stream.Process.SteadyOffset
		if s.RecordCount > 0 && (c.exceedsTolerance(offsets.Start-expected) || c.exceedsTolerance(offsets.End-expected)) {
			return true
		}
	}
	for _, p := range c.input.Processes {
		if p.Successor != nil && p.LastTime-p.Successor.FirstTime > c.input.ClockTolerance {
			return true
		}
	}
	return c.exceedsTolerance(c.maxTimestampError) || c.hasUnconfirmedRestart()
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

// groupConfirmedClocks adds to the reference group the processes whose wall clock the Timestamps confirm. Most nodes
// of a large cluster grant no lock, so one wrong clock would otherwise leave all their offsets unknown.
//
// A clock that is behind differs from the Timestamps of its own records. One that
// is ahead advances all Timestamps beyond the reference clock for as long as it runs.
func (c *Alignment) groupConfirmedClocks(reference *steady.Anchor) {
	var confirmedTimes []int64
	isBehind := make(map[*source.Process]bool)
	for _, s := range c.input.ListSegments() {
		p := s.Stream.Process
		if wasBehind, exists := isBehind[p]; s.RecordCount > 0 && (wasBehind || !exists) {
			isBehind[p] = c.exceedsTolerance(s.TimestampOffsets.Start - p.SteadyOffset)
		}
		for index, timestamp := range s.SampledTimestamps {
			if p.Group == reference && !c.exceedsTolerance(s.SampledReadings[index]+p.SteadyOffset+p.Shift-int64(timestamp)) {
				confirmedTimes = append(confirmedTimes, int64(timestamp))
			}
		}
	}
	slices.Sort(confirmedTimes)
	for _, p := range c.input.Processes {
		index, _ := slices.BinarySearch(confirmedTimes, p.FirstTime)
		if p.Group == nil && !isBehind[p] && index < len(confirmedTimes) && confirmedTimes[index] <= max(p.LastTime, p.CloseTime) {
			p.Group = reference
		}
	}
}

func (c *Alignment) exceedsTolerance(offset int64) bool {
	return max(offset, -offset) > c.input.ClockTolerance
}
