package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// sources is the input, in a form that each pass can read again.
type sources struct {
	streams          []*stream // ordered by node, incarnation and loop
	unreadablePaths  []string
	histories        []*historyFile
	scheduledFaults  []history.Fault
	hasFaultSchedule bool
	isRecording      bool
	hasAlignedClocks bool
}

// segment is one segment file, or a RecordedStream.
type segment struct {
	eventlog.Segment
	stream   *stream
	recorded *RecordedStream
	segmentSummary
}

// segmentReader reads either kind of segment.
type segmentReader struct {
	io.Closer
	file    *eventlog.Reader
	records []eventlog.Record
}

func (s *segment) openReader() (*segmentReader, error) {
	if s.recorded != nil {
		return &segmentReader{Closer: io.NopCloser(nil), records: s.recorded.Records}, nil
	}
	file, closer, err := eventlog.OpenFile(s.Path)
	if err != nil {
		return nil, err
	}
	return &segmentReader{Closer: closer, file: file}, nil
}

func (r *segmentReader) readRecord(record *eventlog.Record) error {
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
func (s *segment) scanRecords(visit func(*eventlog.Record)) (ending eventlog.Ending, closeTime int64, err error) {
	reader, err := s.openReader()
	if err != nil {
		return 0, 0, err
	}
	defer reader.Close()
	var record eventlog.Record
	for err = reader.readRecord(&record); err == nil; err = reader.readRecord(&record) {
		visit(&record)
	}
	switch {
	case !errors.Is(err, io.EOF):
		return 0, 0, err
	case reader.file != nil:
		return reader.file.Ending, reader.file.CloseTime, nil
	case s.recorded.IsTorn:
		return eventlog.EndingTorn, 0, nil
	default:
		return eventlog.EndingClosed, 0, nil
	}
}

// scanRecords passes every record to visit, in parallel.
func (s *sources) scanRecords(ctx context.Context, visit func(*stream, *eventlog.Record)) error {
	segments := s.listSegments()
	return runParallel(ctx, len(segments), func(index int) error {
		_, _, err := segments[index].scanRecords(func(record *eventlog.Record) { visit(segments[index].stream, record) })
		return err
	})
}

// scanAttempts passes every attempt to visit, in parallel.
func (s *sources) scanAttempts(ctx context.Context, visit func(*historyFile, *history.Attempt)) error {
	return runParallel(ctx, len(s.histories), func(index int) error {
		file := s.histories[index]
		return file.scanChunks(ctx, func(_ int, chunk *history.Chunk) error {
			return chunk.DecodeAttempts(func(attempt *history.Attempt) { visit(file, attempt) })
		})
	})
}

func findSources(options Options) (*sources, error) {
	catalog, err := eventlog.FindSegments(options.DataDirectories)
	if err != nil {
		return nil, err
	}
	if len(catalog.Streams) == 0 {
		return nil, fmt.Errorf("found no readable event log (*%s) under %q", eventlog.FileExtension, options.DataDirectories)
	}
	result := &sources{unreadablePaths: catalog.UnreadablePaths}
	for _, files := range catalog.Streams {
		s := &stream{StreamID: files[0].StreamID}
		for _, file := range files {
			s.segments = append(s.segments, &segment{Segment: file, stream: s})
		}
		result.streams = append(result.streams, s)
	}
	for _, path := range options.HistoryPaths {
		result.histories = append(result.histories,
			&historyFile{name: path, openFile: func() (io.ReadCloser, error) { return os.Open(path) }})
	}
	return result, result.loadFaults(options)
}

func (s *sources) loadFaults(options Options) error {
	paths := slices.Clone(options.FaultPaths)
	for _, directory := range options.DataDirectories {
		err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == history.FaultFileName {
				paths = append(paths, filepath.Join(directory, path))
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("data directory %q: %w", directory, err)
		}
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		faults, err := history.ReadFaults(bytes.NewReader(data))
		if err != nil {
			return fmt.Errorf("%q: %w", path, err)
		}
		s.scheduledFaults = append(s.scheduledFaults, faults...)
		s.hasFaultSchedule = true
	}
	return nil
}

func wrapRecording(recording Recording) (*sources, error) {
	result := &sources{
		scheduledFaults: recording.Faults, hasFaultSchedule: true,
		isRecording: true, hasAlignedClocks: recording.HasAlignedClocks,
	}
	for index := range recording.Streams {
		recorded := &recording.Streams[index]
		only := &segment{recorded: recorded}
		only.StreamID, only.stream = recorded.ID, &stream{StreamID: recorded.ID, segments: []*segment{only}}
		result.streams = append(result.streams, only.stream)
	}
	slices.SortStableFunc(result.streams, func(a, b *stream) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	if len(recording.Attempts) == 0 {
		return result, nil
	}
	var buffer bytes.Buffer
	result.histories = []*historyFile{{name: "recording", openFile: func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(buffer.Bytes())), nil
	}}}
	return result, writeHistory(&buffer, history.Header{ShardCount: recording.ShardCount}, recording.Attempts)
}

func writeHistory(output io.Writer, header history.Header, attempts []history.Attempt) error {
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
