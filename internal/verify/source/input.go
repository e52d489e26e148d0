// Package source reads event logs, client histories and fault schedules, from files or from memory.
package source

import (
	"context"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/parallel"
)

// Input is the input, in a form that each pass can read again.
type Input struct {
	Streams          []*Stream // ordered by node, incarnation and loop
	UnreadablePaths  []string
	Histories        []*HistoryFile
	ScheduledFaults  []history.Fault
	HasFaultSchedule bool
	IsRecording      bool
	HasAlignedClocks bool
	// LatestStarts has the start of each node's latest run in any eventlog.RunsFileName.
	LatestStarts map[model.NodeID]model.Timestamp
	// Recoveries may have several copies of one run's record, from different times.
	Recoveries []eventlog.Recovery

	// StartTime is when the check began, or MaxTime if no node can be running.
	StartTime int64
	// ClockTolerance is the difference up to which two clocks count as equal.
	ClockTolerance int64

	// BuildSummaries sets these fields.
	Processes []*Process
	HostCount int
}

// ScanRecords passes every record to visit, in parallel.
func (s *Input) ScanRecords(ctx context.Context, visit func(*Stream, *eventlog.Record)) error {
	segments := s.ListSegments()
	return parallel.RunTasks(ctx, len(segments), func(index int) error {
		_, _, err := segments[index].scanRecords(func(record *eventlog.Record) { visit(segments[index].Stream, record) })
		return err
	})
}

// ScanAttempts passes every attempt to visit, in parallel.
func (s *Input) ScanAttempts(ctx context.Context, visit func(*HistoryFile, *history.Attempt)) error {
	return parallel.RunTasks(ctx, len(s.Histories), func(index int) error {
		file := s.Histories[index]
		return file.ScanChunks(ctx, func(_ int, chunk *history.Chunk) error {
			return chunk.DecodeAttempts(func(attempt *history.Attempt) { visit(file, attempt) })
		})
	})
}

// ListSegments returns the segments of all streams.
func (s *Input) ListSegments() (segments []*Segment) {
	for _, stream := range s.Streams {
		segments = append(segments, stream.Segments...)
	}
	return segments
}

// BuildSummaries reads every segment, and the header of every history.
func (s *Input) BuildSummaries(ctx context.Context) error {
	for index := range s.Histories {
		if err := s.readHistoryHeader(index); err != nil {
			return err
		}
	}
	segments := s.ListSegments()
	if err := parallel.RunTasks(ctx, len(segments), func(index int) error { return segments[index].buildSummary() }); err != nil {
		return err
	}
	s.Processes = groupProcesses(s.Streams)
	for _, p := range s.Processes {
		p.calibrateClock()
	}
	return nil
}
