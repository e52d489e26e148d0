package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// A batch has up to maxBatchBytes of changes, or one page. A page has up to maxPageBytes, or one change.
	maxBatchBytes  = 1 << 20
	maxPageBytes   = 1 << 20
	maxChangeBytes = model.MaxStoredKeyBytes + model.MaxValueBytes + 128
	// A stream starts no read while its pages, and the limits of its reads with credit, reach windowBytes. Its polls share totalPollBytes.
	windowBytes    = 3 << 20
	totalPollBytes = 2 << 20
	// One page of each shard together has about totalPageChanges. A consumer that catches up must keep that many until they are resolved.
	totalPageChanges = 64 << 10
	// MaxStreamBytes bounds the memory of a stream, and of two batches that its consumer has not read.
	MaxStreamBytes = windowBytes + maxPageBytes + totalPollBytes + 2*maxBatchBytes
	// A stream that is up to date reads each shard once per baseInterval times the square root of its shard count, within these bounds.
	// More shards thus cost both more requests and more delay, but neither in proportion.
	baseInterval             = 5 * time.Millisecond
	minInterval, maxInterval = 10 * time.Millisecond, 250 * time.Millisecond
	// maxBatchDelay is the longest time for which Take waits.
	maxBatchDelay = 750 * time.Millisecond
)

// Failure ends a stream. Its Status is wire.FeedNotRetained only if all replicas lack the entries.
type Failure struct {
	Shard  model.ShardID
	Status wire.FeedStatus
	// IsPartlyRetained means, with wire.FeedUnavailable, that a reachable replica lacks the entries.
	IsPartlyRetained bool
}

// Batch is the next changes of a stream. The callee owns it.
type Batch struct {
	// Pages are in the format of wire.FeedPage.Changes, and are buffers of package bufferpool.
	Pages [][]byte
	// Positions follow Pages. All changes up to Resolved precede them.
	Positions []wire.FeedPosition
	Resolved  model.Timestamp
}

// Stream reads the changes of all shards of a prefix ahead of one consumer, within MaxStreamBytes.
type Stream struct {
	driver    *Driver
	id        wire.CallID
	selection wire.FeedSelection
	interval  time.Duration
	pollBytes int
	shards    []model.ShardID
	fetches   []fetch
	// blockedFetches wait for the window, which counts bufferedBytes of pages and reservedBytes.
	blockedFetches               []*fetch
	pages                        []*bufferedPage
	bufferedBytes, reservedBytes int
	failure                      *Failure
	reportedResolved             model.Timestamp
	// The first batch waits for awaitedShardCount more resolved timestamps, so that a consumer that takes no other batch gets one.
	awaitedShardCount int

	// done is the argument of a pending Take, for which timer fires at deadline.
	done                   func(Batch, *Failure)
	timer                  *timers.Timer
	deadline, lastTakeTime time.Duration
}

// progress is the position in one shard, and its resolved timestamp there.
type progress struct {
	position wire.FeedPosition
	resolved model.Timestamp
}

type bufferedPage struct {
	progress
	fetch   *fetch
	changes []byte
}

// OpenStream starts to read at positions, which has an element for each of model.ListPrefixShards. The caller must close the stream.
func (d *Driver) OpenStream(selection wire.FeedSelection, positions []wire.FeedPosition) *Stream {
	shards := model.ListPrefixShards(selection.Prefix, d.cluster.ShardCount)
	s := &Stream{
		driver: d, id: d.context.NextTimestamp(), selection: selection, shards: shards, fetches: make([]fetch, len(shards)),
		interval:  min(max(time.Duration(math.Sqrt(float64(len(shards)))*float64(baseInterval)), minInterval), maxInterval),
		pollBytes: min(totalPollBytes/len(shards), maxMainLaneBytes), awaitedShardCount: len(shards),
	}
	d.streams = append(d.streams, s)
	for index, shard := range shards {
		start := progress{position: positions[index]}
		s.fetches[index] = fetch{stream: s, shard: shard, received: start, taken: start}
		s.fetches[index].startRead()
	}
	return s
}

// Close ends the stream. A pending Take is never answered.
func (s *Stream) Close() {
	s.stopFetches()
	s.timer.Stop()
	s.driver.streams = slices.DeleteFunc(s.driver.streams, func(other *Stream) bool { return other == s })
}

func (s *Stream) stopFetches() {
	for index := range s.fetches {
		s.fetches[index].endAttempt()
	}
	s.blockedFetches = nil
}

// Take passes done the next batch within maxBatchDelay or, after the last one, the failure. It must not be called again before that.
func (s *Stream) Take(done func(Batch, *Failure)) {
	s.done, s.deadline = done, math.MaxInt64
	if s.scheduleBatch(s.driver.context.Now() + maxBatchDelay); len(s.pages) > 0 || s.failure != nil || s.computeResolved() > s.reportedResolved {
		s.expediteBatch()
	}
}

func (s *Stream) scheduleBatch(deadline time.Duration) {
	if s.done != nil && deadline < s.deadline {
		s.timer.Stop()
		s.deadline, s.timer = deadline, s.driver.context.Schedule(max(deadline-s.driver.context.Now(), time.Nanosecond), s.finishTake)
	}
}

// expediteBatch lets the pages of one interval share a batch.
func (s *Stream) expediteBatch() {
	if s.bufferedBytes >= maxBatchBytes/2 || s.failure != nil {
		s.scheduleBatch(0)
	} else if s.awaitedShardCount == 0 {
		s.scheduleBatch(s.lastTakeTime + s.interval)
	}
}

func (s *Stream) computeResolved() model.Timestamp {
	resolved := model.Timestamp(math.MaxInt64)
	for index := range s.fetches {
		resolved = min(resolved, s.fetches[index].taken.resolved)
	}
	return resolved
}

func (s *Stream) finishTake() {
	done := s.done
	if s.done, s.lastTakeTime, s.awaitedShardCount = nil, s.driver.context.Now(), 0; len(s.pages) == 0 && s.failure != nil {
		done(Batch{}, s.failure)
		return
	}
	batch, byteCount := Batch{Positions: make([]wire.FeedPosition, len(s.fetches))}, 0
	for _, page := range s.pages {
		if byteCount > 0 && byteCount+len(page.changes) > maxBatchBytes {
			break
		}
		byteCount, batch.Pages, page.fetch.taken = byteCount+len(page.changes), append(batch.Pages, page.changes), page.progress
		if page.fetch.lastPage == page {
			page.fetch.lastPage = nil
		}
	}
	s.pages, s.bufferedBytes = slices.Delete(s.pages, 0, len(batch.Pages)), s.bufferedBytes-byteCount
	for index := range s.fetches {
		batch.Positions[index] = s.fetches[index].taken.position
	}
	s.reportedResolved = s.computeResolved()
	batch.Resolved = s.reportedResolved
	s.startBlockedFetches()
	done(batch, nil)
}

// addPage buffers the changes that source has read up to end.
func (s *Stream) addPage(source *fetch, changes []byte, end progress) {
	if s.awaitedShardCount > 0 && source.received.resolved == 0 && end.resolved != 0 {
		s.awaitedShardCount--
	}
	switch source.received = end; {
	case len(changes) > 0:
		source.lastPage = &bufferedPage{source.received, source, bufferpool.Clone(changes)}
		s.pages, s.bufferedBytes = append(s.pages, source.lastPage), s.bufferedBytes+len(changes)
	case source.lastPage != nil:
		source.lastPage.progress = source.received
	case source.taken == source.received:
		return
	default:
		source.taken = source.received
	}
	s.expediteBatch()
}

func (s *Stream) isWindowFull() bool { return s.bufferedBytes+s.reservedBytes >= windowBytes }

// startBlockedFetches begins with the shard that is furthest behind, so that the resolved timestamp follows the changes closely.
func (s *Stream) startBlockedFetches() {
	for len(s.blockedFetches) > 0 && !s.isWindowFull() {
		oldest := slices.MinFunc(s.blockedFetches, func(left, right *fetch) int { return cmp.Compare(left.scannedBound, right.scannedBound) })
		s.blockedFetches = slices.DeleteFunc(s.blockedFetches, func(other *fetch) bool { return other == oldest })
		oldest.startAttempt()
	}
}

func (s *Stream) fail(failure Failure) {
	s.failure = &failure
	s.stopFetches()
	s.expediteBatch()
}
