package source

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// Stream is the available segments of one event loop.
type Stream struct {
	eventlog.StreamID
	Segments []*Segment
	Process  *Process
}

// HasRecordsAfter reports whether the stream continues after timestamp.
func (s *Stream) HasRecordsAfter(timestamp model.Timestamp) bool {
	return slices.ContainsFunc(s.Segments, func(segment *Segment) bool { return segment.Last.Timestamp > timestamp })
}

// FollowsGap reports whether records are missing before the segment at index.
func (s *Stream) FollowsGap(index int) bool {
	if index == 0 {
		return s.Segments[0].Number != 0
	}
	previous := s.Segments[index-1]
	return previous.Number+1 != s.Segments[index].Number || previous.Ending != eventlog.EndingRotated
}

// GetInstant returns when and where record, which is from this stream, was written.
func (s *Stream) GetInstant(record *eventlog.Record) Instant {
	return Instant{record.Timestamp, getClockReading(record) + s.Process.SteadyOffset, s}
}

// Segment is one segment file, or a RecordedStream.
type Segment struct {
	eventlog.Segment
	Stream   *Stream
	Recorded *RecordedStream
	// file stays open for all passes, because a running node may delete the segment meanwhile.
	file *os.File
	segmentSummary
}

// SegmentReader reads either kind of segment.
type SegmentReader struct {
	file    *eventlog.Reader
	records []eventlog.Record
}

// OpenReader starts a pass from the first record.
func (s *Segment) OpenReader() (*SegmentReader, error) {
	if s.Recorded != nil {
		return &SegmentReader{records: s.Recorded.Records}, nil
	}
	info, err := s.file.Stat()
	if err != nil {
		return nil, err
	}
	reader, err := eventlog.NewReader(s.file, info.Size())
	if err != nil {
		return nil, fmt.Errorf("%q: %w", s.Path, err)
	}
	return &SegmentReader{file: reader}, nil
}

// ReadRecord overwrites record with the next one, or returns io.EOF.
func (r *SegmentReader) ReadRecord(record *eventlog.Record) error {
	if r.file != nil {
		return r.file.Next(record)
	}
	if len(r.records) == 0 {
		return io.EOF
	}
	*record, r.records = r.records[0], r.records[1:]
	return nil
}

// scanRecords passes each record to visit, and returns how the segment ends.
func (s *Segment) scanRecords(visit func(*eventlog.Record)) (ending eventlog.Ending, closeTime int64, err error) {
	reader, err := s.OpenReader()
	if err != nil {
		return 0, 0, err
	}
	var record eventlog.Record
	for err = reader.ReadRecord(&record); err == nil; err = reader.ReadRecord(&record) {
		visit(&record)
	}
	switch {
	case !errors.Is(err, io.EOF):
		return 0, 0, err
	case reader.file != nil:
		return reader.file.Ending, reader.file.CloseTime, nil
	case s.Recorded.IsTorn:
		return eventlog.EndingTorn, 0, nil
	default:
		return eventlog.EndingClosed, 0, nil
	}
}
