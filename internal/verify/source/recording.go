package source

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// Recording is the in-memory form of the input.
type Recording struct {
	Streams []RecordedStream
	// Attempts, in any order, are timed on one clock. Without them, P5, P8 and P9 are not checked.
	Attempts []history.Attempt
	// ShardCount is required with Attempts.
	ShardCount int
	// Faults is the complete fault schedule.
	Faults     []history.Fault
	Recoveries []eventlog.Recovery
	// ClockTolerance is the difference up to which two clocks count as equal. Zero selects the default.
	ClockTolerance time.Duration
	// HasAlignedClocks states that every wall clock was correct at its process's first record,
	// so that no verdict is unverified for lack of causal evidence about clock offsets.
	HasAlignedClocks bool
}

// RecordedStream holds the records of one event loop in one run of a node.
type RecordedStream struct {
	// ID.Incarnation only needs to increase with each restart of the node.
	ID      eventlog.StreamID
	Records []eventlog.Record
	// IsTorn means that the node crashed, so unsynced records may be missing from the end.
	IsTorn bool
}

// WrapRecording returns recording as an Input.
func WrapRecording(recording Recording) (*Input, error) {
	result := &Input{
		ScheduledFaults: recording.Faults, HasFaultSchedule: true, Recoveries: recording.Recoveries,
		IsRecording: true, HasAlignedClocks: recording.HasAlignedClocks,
	}
	for index := range recording.Streams {
		recorded := &recording.Streams[index]
		only := &Segment{Recorded: recorded}
		only.StreamID, only.Stream = recorded.ID, &Stream{StreamID: recorded.ID, Segments: []*Segment{only}}
		result.Streams = append(result.Streams, only.Stream)
	}
	slices.SortStableFunc(result.Streams, func(a, b *Stream) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	if len(recording.Attempts) == 0 {
		return result, nil
	}
	var buffer bytes.Buffer
	result.Histories = []*HistoryFile{{Name: "recording", openFile: func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(buffer.Bytes())), nil
	}}}
	return result, WriteHistory(&buffer, history.Header{ShardCount: recording.ShardCount}, recording.Attempts)
}

// WriteHistory writes attempts, in any order, as one history.
func WriteHistory(output io.Writer, header history.Header, attempts []history.Attempt) error {
	writer, err := history.NewWriter(output, header)
	if err != nil {
		return err
	}
	attempts = slices.Clone(attempts)
	slices.SortStableFunc(attempts, func(a, b history.Attempt) int { return cmp.Compare(a.EndTime, b.EndTime) })
	for index := 0; index < len(attempts) && err == nil; index++ {
		err = writer.Append(&attempts[index])
	}
	return errors.Join(err, writer.Close())
}
