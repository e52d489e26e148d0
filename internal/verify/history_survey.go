package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	// chunkBytes is the encoded size of the attempts that one task decodes.
	chunkBytes = 512 << 10
	// keySampleStride is the number of distinct keys per sampled key.
	keySampleStride = 1024
)

// historyFile is one client history.
type historyFile struct {
	name     string
	openFile func() (io.ReadCloser, error)

	header      history.Header
	clock       *hostClock
	isTruncated bool
	// earliestFinishTimes holds, for each chunk, the earliest commit call in it or in a later chunk.
	earliestFinishTimes []int64
}

// historySurvey is what the log replay needs to know about the histories.
type historySurvey struct {
	mutex sync.Mutex
	// unacknowledged holds the transactions whose commit call did not return
	// COMMITTED. The log replay sets the flag of those that committed.
	unacknowledged map[model.TxnID]*atomic.Bool
	// sampledKeys holds the key hashes that are multiples of keySampleStride.
	sampledKeys map[uint64]bool
	clocks      []*hostClock
	// maxTimestampError is the largest distance of an attempt's period from the Timestamp in its TxnID.
	maxTimestampError int64
	// clockSamples is empty unless there are several clocks.
	clockSamples map[model.TxnID]*clockSample
}

func (s *historySurvey) markCommitted(txn model.TxnID) {
	if isCommitted := s.unacknowledged[txn]; isCommitted != nil {
		isCommitted.Store(true)
	}
}

// isLoggedAsCommitted reports whether the logs show that a commit without acknowledgment took effect.
func (s *historySurvey) isLoggedAsCommitted(txn model.TxnID) bool {
	isCommitted := s.unacknowledged[txn]
	return isCommitted != nil && isCommitted.Load()
}

// historyReader reads one history file from its start.
type historyReader struct {
	*history.Reader
	io.Closer
	file *historyFile
}

func (h *historyFile) openReader() (*historyReader, error) {
	input, err := h.openFile()
	if err != nil {
		return nil, err
	}
	reader, err := history.NewReader(input)
	if err != nil {
		return nil, errors.Join(h.wrapError(err), input.Close())
	}
	return &historyReader{reader, input, h}, nil
}

func (h *historyFile) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("history %q: %w", h.name, err)
}

// readChunk reads the next chunk, and reports whether it is the last.
func (r *historyReader) readChunk(chunk *history.Chunk) (isLast bool, err error) {
	switch err = r.ReadChunk(chunk, chunkBytes); {
	case errors.Is(err, history.ErrTruncated):
		r.file.isTruncated = true
		return true, nil
	case errors.Is(err, io.EOF):
		return true, nil
	default:
		return err != nil, r.file.wrapError(err)
	}
}

// scanChunks calls visit for each chunk of the file, in parallel.
func (h *historyFile) scanChunks(ctx context.Context, visit func(index int, chunk *history.Chunk) error) error {
	reader, err := h.openReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	chunks := sync.Pool{New: func() any { return new(history.Chunk) }}
	for index, isLast := 0, false; !isLast && groupContext.Err() == nil; index++ {
		chunk := chunks.Get().(*history.Chunk)
		isLast, err = reader.readChunk(chunk)
		group.Go(func() error {
			defer chunks.Put(chunk)
			return h.wrapError(visit(index, chunk))
		})
	}
	return errors.Join(err, group.Wait(), ctx.Err())
}

func (v *verifier) surveyHistories(ctx context.Context) error {
	v.clients = &historySurvey{unacknowledged: make(map[model.TxnID]*atomic.Bool), sampledKeys: make(map[uint64]bool)}
	for index := range v.histories {
		if err := v.readHistoryHeader(index); err != nil {
			return err
		}
	}
	if err := runParallel(ctx, len(v.histories),
		func(index int) error { return v.surveyHistory(ctx, v.histories[index]) }); err != nil {
		return err
	}
	v.clients.indexClockSamples()
	return nil
}

func (v *verifier) readHistoryHeader(index int) error {
	file := v.histories[index]
	reader, err := file.openReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	file.header = reader.Header
	if file.header.ShardCount < 1 {
		return file.wrapError(fmt.Errorf("shard count is %d, expected at least 1", file.header.ShardCount))
	}
	if len(v.streams) > 0 && file.header.ClusterID != v.streams[0].segments[0].ClusterID {
		return file.wrapError(fmt.Errorf("cluster ID is %q, but that of the event logs is %q",
			file.header.ClusterID, v.streams[0].segments[0].ClusterID))
	}
	for _, earlier := range v.histories[:index] {
		if earlier.header == file.header {
			return file.wrapError(fmt.Errorf("records the same run as %q", earlier.name))
		}
		if earlier.header.Host == file.header.Host {
			file.clock = earlier.clock
		}
	}
	if file.clock == nil {
		file.clock = &hostClock{samples: make(map[sampleSlot]*clockSample)}
		v.clients.clocks = append(v.clients.clocks, file.clock)
	}
	return nil
}

// chunkSummary is one chunk's contribution to the survey.
type chunkSummary struct {
	earliestFinishTime int64
	maxTimestampError  int64
	unacknowledged     []model.TxnID
	sampledKeys        []uint64
	clockSamples       map[sampleSlot]*clockSample // nil if there is one clock
}

func (c *chunkSummary) addAttempt(attempt *history.Attempt) {
	if beginTime := int64(attempt.Txn.Sequence); beginTime != 0 {
		c.maxTimestampError = max(c.maxTimestampError, attempt.StartTime*microsecond-beginTime, beginTime-attempt.EndTime*microsecond)
	}
	if c.clockSamples != nil {
		sampleAttempt(c.clockSamples, attempt)
	}
	if attempt.Finish != history.FinishCommit {
		return
	}
	c.earliestFinishTime = min(c.earliestFinishTime, attempt.FinishTime*microsecond)
	if attempt.Outcome != model.OutcomeCommitted {
		c.unacknowledged = append(c.unacknowledged, attempt.Txn)
	}
	for index := range attempt.Locks {
		if keyHash := xxhash.Sum64String(attempt.Locks[index].Key); keyHash%keySampleStride == 0 {
			c.sampledKeys = append(c.sampledKeys, keyHash)
		}
	}
}

// mergeSummary needs s.mutex.
func (s *historySurvey) mergeSummary(summary *chunkSummary, clock *hostClock) {
	s.maxTimestampError = max(s.maxTimestampError, summary.maxTimestampError)
	for _, txn := range summary.unacknowledged {
		s.unacknowledged[txn] = new(atomic.Bool)
	}
	for _, keyHash := range summary.sampledKeys {
		s.sampledKeys[keyHash] = true
	}
	for _, sample := range summary.clockSamples {
		keepShortestSample(clock.samples, *sample)
	}
}

func (v *verifier) surveyHistory(ctx context.Context, file *historyFile) error {
	earliestByChunk := make(map[int]int64)
	err := file.scanChunks(ctx, func(index int, chunk *history.Chunk) error {
		summary := chunkSummary{earliestFinishTime: maxTime}
		if len(v.clients.clocks) > 1 {
			summary.clockSamples = make(map[sampleSlot]*clockSample)
		}
		err := chunk.DecodeAttempts(summary.addAttempt)
		v.clients.mutex.Lock()
		defer v.clients.mutex.Unlock()
		earliestByChunk[index] = summary.earliestFinishTime
		v.clients.mergeSummary(&summary, file.clock)
		return err
	})
	file.earliestFinishTimes = make([]int64, len(earliestByChunk))
	earliest := int64(maxTime)
	for index := range slices.Backward(file.earliestFinishTimes) {
		earliest = min(earliest, earliestByChunk[index])
		file.earliestFinishTimes[index] = earliest
	}
	if file.isTruncated {
		v.findings.add(newUnverified(AllPromises, nil, "history %q is truncated, so its last attempts are missing", file.name))
	}
	return err
}
