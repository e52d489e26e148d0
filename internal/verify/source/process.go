package source

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// Process is one run of a node. Its steady time is its monotonic clock, shifted to
// equal its wall clock at its first record, so clock steps do not affect it. If wall
// clocks conflict, AnchorClocks shifts it again.
type Process struct {
	steady.Anchor
	Node        model.NodeID
	Incarnation int64
	Streams     []*Stream
	Successor   *Process // the node's next run

	SteadyOffset int64
	// FirstTime and LastTime are the steady times of the first and the last record.
	FirstTime, LastTime int64
	HasRecords          bool
	IsClosed            bool
	CloseTime           int64 // steady; 0 if unknown

	// Correction is added to steady times to compare them with those of other processes.
	// The graph stage owns it.
	Correction int64
}

// getClockReading returns the monotonic reading of record, or its wall time if it has none.
func getClockReading(record *eventlog.Record) int64 {
	if record.Monotonic == 0 {
		return record.WallTime
	}
	return int64(record.Monotonic)
}

// Instant is when and where a record was written. The zero value means "not yet".
type Instant struct {
	Timestamp model.Timestamp
	Time      int64 // steady
	Stream    *Stream
}

// IsSet reports whether i is not the zero value.
func (i Instant) IsSet() bool { return i.Stream != nil }

// GetLatestTime returns the latest reference time at which the record may have been written.
func (i Instant) GetLatestTime() int64 { return i.Time + i.Stream.Process.Uncertainty }

func groupProcesses(streams []*Stream) (processes []*Process) {
	var current *Process
	for _, s := range streams {
		if current == nil || current.Node != s.Node || current.Incarnation != s.Incarnation {
			next := &Process{Node: s.Node, Incarnation: s.Incarnation}
			if current != nil && current.Node == s.Node {
				current.Successor = next
			}
			current = next
			processes = append(processes, next)
		}
		s.Process = current
		current.Streams = append(current.Streams, s)
	}
	return processes
}

// calibrateClock sets the fields of p that depend on its segment summaries.
func (p *Process) calibrateClock() {
	first := clockReadings{wallTime: p.Incarnation}
	last := first
	var closeWallTime int64
	p.IsClosed = true
	for _, stream := range p.Streams {
		for _, s := range stream.Segments {
			if s.RecordCount > 0 && (!p.HasRecords || s.First.reading < first.reading) {
				first, p.HasRecords = s.First, true
			}
			if s.Last.reading > last.reading {
				last = s.Last
			}
			closeWallTime = max(closeWallTime, s.closeTime)
		}
		p.IsClosed = p.IsClosed && stream.Segments[len(stream.Segments)-1].Ending == eventlog.EndingClosed
	}
	p.SteadyOffset = first.wallTime - first.reading
	p.FirstTime, p.LastTime = first.wallTime, last.reading+p.SteadyOffset
	if p.IsClosed && closeWallTime != 0 {
		p.CloseTime = p.LastTime + max(0, closeWallTime-last.wallTime)
	}
}

// GetFirstTimestamp returns the Timestamp of the first record of p or of a later run. p may be nil.
func (p *Process) GetFirstTimestamp() model.Timestamp {
	if p == nil {
		return steady.MaxTimestamp
	}
	first := p.Successor.GetFirstTimestamp()
	for _, s := range p.Streams {
		if s.Segments[0].RecordCount > 0 {
			first = min(first, s.Segments[0].First.Timestamp)
		}
	}
	return first
}

// ApplyShift moves the steady times of p to the reference clock.
func (p *Process) ApplyShift() {
	p.SteadyOffset += p.Shift
	p.FirstTime += p.Shift
	p.LastTime += p.Shift
	if p.CloseTime != 0 {
		p.CloseTime += p.Shift
	}
}
