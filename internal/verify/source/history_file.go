package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/verify/history"
)

// chunkBytes is the encoded size of the attempts that one task decodes.
const chunkBytes = 512 << 10

// HistoryFile is one client history.
type HistoryFile struct {
	Name     string
	openFile func() (io.ReadCloser, error)

	Header history.Header
	// HostIndex numbers the distinct hosts of all histories from 0.
	HostIndex   int
	IsTruncated bool
	// EarliestFinishTimes holds, for each chunk, the earliest FinishTime of a commit or snapshot in it or in a later chunk.
	EarliestFinishTimes []int64
	// MinLockPointLead and MaxLockPointLead bound the nanoseconds from a commit call to its attempt's lock point.
	MinLockPointLead, MaxLockPointLead int64
}

// HistoryReader reads one history file from its start.
type HistoryReader struct {
	*history.Reader
	io.Closer
	File *HistoryFile
}

// OpenReader starts a pass from the first record.
func (h *HistoryFile) OpenReader() (*HistoryReader, error) {
	input, err := h.openFile()
	if err != nil {
		return nil, err
	}
	reader, err := history.NewReader(input)
	if err != nil {
		return nil, errors.Join(h.WrapError(err), input.Close())
	}
	return &HistoryReader{reader, input, h}, nil
}

// WrapError adds the name of the file to err, unless that is nil.
func (h *HistoryFile) WrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("history %q: %w", h.Name, err)
}

// ReadNextChunk reads the next chunk, and reports whether it is the last.
func (r *HistoryReader) ReadNextChunk(chunk *history.Chunk) (isLast bool, err error) {
	switch err = r.ReadChunk(chunk, chunkBytes); {
	case errors.Is(err, history.ErrTruncated):
		r.File.IsTruncated = true
		return true, nil
	case errors.Is(err, io.EOF):
		return true, nil
	default:
		return err != nil, r.File.WrapError(err)
	}
}

// ScanChunks calls visit for each chunk of the file, in parallel.
func (h *HistoryFile) ScanChunks(ctx context.Context, visit func(index int, chunk *history.Chunk) error) error {
	reader, err := h.OpenReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	chunks := sync.Pool{New: func() any { return new(history.Chunk) }}
	for index, isLast := 0, false; !isLast && groupContext.Err() == nil; index++ {
		chunk := chunks.Get().(*history.Chunk)
		isLast, err = reader.ReadNextChunk(chunk)
		group.Go(func() error {
			defer chunks.Put(chunk)
			return h.WrapError(visit(index, chunk))
		})
	}
	return errors.Join(err, group.Wait(), ctx.Err())
}

func (s *Input) readHistoryHeader(index int) error {
	file := s.Histories[index]
	reader, err := file.OpenReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	file.Header = reader.Header
	if file.Header.ShardCount < 1 {
		return file.WrapError(fmt.Errorf("shard count is %d, expected at least 1", file.Header.ShardCount))
	}
	if len(s.Streams) > 0 && file.Header.ClusterID != s.Streams[0].Segments[0].ClusterID {
		return file.WrapError(fmt.Errorf("cluster ID is %q, but that of the event logs is %q",
			file.Header.ClusterID, s.Streams[0].Segments[0].ClusterID))
	}
	file.HostIndex = s.HostCount
	for _, earlier := range s.Histories[:index] {
		if earlier.Header == file.Header {
			return file.WrapError(fmt.Errorf("records the same run as %q", earlier.Name))
		}
		if earlier.Header.Host == file.Header.Host {
			file.HostIndex = earlier.HostIndex
		}
	}
	s.HostCount = max(s.HostCount, file.HostIndex+1)
	return nil
}
