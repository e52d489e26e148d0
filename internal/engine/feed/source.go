package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// maxPollWait is the longest time for which a replica holds a poll. It exceeds the interval of a shard's heartbeat entries.
	maxPollWait = 700 * time.Millisecond
	// progressInterval is the time after which a replica reports progress without a change.
	progressInterval = 100 * time.Millisecond
	// A scan yields its event loop after maxSliceWork of Reader.WorkCount, which takes about 0.2 ms.
	maxSliceWork = 2048
	// A replica keeps up to maxScanCount scans, each for scanIdleTimeout after its last reply.
	maxScanCount    = 1024
	scanIdleTimeout = 5 * time.Second
	// maxMainLaneBytes is the size of a page above which it must not delay locks, probes and heartbeats.
	maxMainLaneBytes = 16 << 10
)

// Replica is what a Source needs of a shard's replica.
type Replica interface {
	// NewLogReader is replication.Group.NewAppliedReader.
	NewLogReader(onRead func()) *retention.AppliedReader
	// GetLossTerm returns the wire.FeedPosition.LossTerm of the applied entries.
	GetLossTerm() uint64
	IsLeader() bool
}

// SourceStats has the counters of one event loop's replicas.
type SourceStats struct {
	SentChanges uint64 `json:"sent_changes"`
	SentBytes   uint64 `json:"sent_bytes"`
	// NotRetainedReads counts the reads that were refused for the lack of their entries.
	NotRetainedReads uint64 `json:"not_retained_reads"`
}

// Add merges other into s.
func (s *SourceStats) Add(other SourceStats) {
	s.SentChanges += other.SentChanges
	s.SentBytes += other.SentBytes
	s.NotRetainedReads += other.NotRetainedReads
}

// Sources is the state that the replicas of one event loop share.
type Sources struct {
	Context *loop.Context
	Stats   SourceStats
	disk    diskScans
}

// Source answers the wire.FeedRead requests to one replica.
type Source struct {
	*Sources
	replica Replica
	scans   map[scanKey]*scan
	bodies  prepareBodies
	// waitingScans have a poll, and have read all applied entries.
	waitingScans []*scan
}

// Caller is the event loop that has sent a wire.FeedRead.
type Caller struct {
	Node  model.NodeID
	Route wire.Route
}

type scanKey struct {
	Caller
	stream wire.CallID
}

// scan is the Reader of one stream. It is only a cache, because each request has the whole position.
type scan struct {
	source *Source
	key    scanKey
	reader *Reader
	log    *retention.AppliedReader
	// position is that of the last reply.
	position wire.FeedPosition
	// request is nil between a reply and the next request.
	request     *wire.FeedRead
	requestTime time.Duration
	page        Page
	// timer continues the request, or else ends the scan.
	timer     *timers.Timer
	isWaiting bool
	// usesDisk is set while diskScans lists this scan, and awaitsBlock while it has returned nothing of the block that it needs.
	usesDisk, awaitsBlock bool
}

// NewSource returns the Source of replica.
func (s *Sources) NewSource(replica Replica) *Source {
	return &Source{Sources: s, replica: replica, scans: map[scanKey]*scan{}, bodies: prepareBodies{}}
}

// SendPage answers the request with the ID page.Call.
func (s *Sources) SendPage(to Caller, page *wire.FeedPage) {
	lane := wire.LaneMain
	if len(page.Changes) > maxMainLaneBytes {
		lane = wire.LaneBulk
	}
	s.Context.SendOnLane(to.Node, lane, to.Route, page)
}

// HandleRead retains request, and answers it once unless a later one of its stream replaces it.
func (s *Source) HandleRead(from Caller, request *wire.FeedRead) {
	key := scanKey{from, request.Stream}
	current := s.scans[key]
	if current != nil && (current.request != nil || current.position != request.Position) {
		current.close()
		current = nil
	}
	if current == nil {
		if len(s.scans) >= maxScanCount {
			s.SendPage(from, &wire.FeedPage{Call: request.Call, Status: wire.FeedUnavailable})
			return
		}
		current = &scan{source: s, key: key, reader: s.bodies.newReader(request.Selection, request.Position)}
		s.scans[key] = current
	}
	current.request, current.requestTime, current.page = request, s.Context.Now(), Page{MaxBytes: min(request.MaxBytes, maxChangeBytes)}
	current.continueRead()
}

// HandleApply must be called for each applied entry. It accepts a nil s.
func (s *Source) HandleApply() {
	if s != nil && len(s.waitingScans) > 0 {
		s.wakeScans()
	}
}

func (s *Source) wakeScans() {
	for _, waiting := range s.waitingScans {
		waiting.isWaiting = false
		waiting.scheduleRead(getAlignedDelay(s.Context.Now(), waiting.request.Interval))
	}
	s.waitingScans = slices.Delete(s.waitingScans, 0, len(s.waitingScans))
}

// getAlignedDelay returns the time until the next multiple of interval, so that the work of many shards shares wake-ups and packets.
func getAlignedDelay(now, interval time.Duration) time.Duration { return interval - now%interval }

// Close drops all requests. It must be called when the replica ends, or replaces its log. It accepts a nil s.
func (s *Source) Close() {
	if s == nil {
		return
	}
	for _, open := range s.scans {
		open.close()
	}
}

func (c *scan) close() {
	c.timer.Stop()
	c.stopWaiting()
	c.releaseDisk()
	c.reader.releasePrepares()
	c.request = nil
	delete(c.source.scans, c.key)
}

func (c *scan) stopWaiting() {
	if c.isWaiting {
		c.isWaiting, c.source.waitingScans = false, removeScan(c.source.waitingScans, c)
	}
}

func (c *scan) releaseDisk() {
	if c.usesDisk {
		c.usesDisk, c.awaitsBlock = false, false
		c.source.disk.release(c)
	}
}

func (c *scan) scheduleRead(delay time.Duration) {
	c.timer.Stop()
	c.timer = c.source.Context.Schedule(max(delay, time.Nanosecond), c.continueRead)
}

// continueRead runs one slice of the request, and then replies or arranges for the next.
func (c *scan) continueRead() {
	if c.request == nil {
		return
	}
	c.stopWaiting()
	isAtEnd, err := c.readSlice()
	isPoll, elapsed := c.request.Interval > 0, c.source.Context.Now()-c.requestTime
	switch {
	case errors.Is(err, errNeedsCredit), c.page.NextBytes > 0, errors.Is(err, retention.ErrPending) && elapsed >= progressInterval:
		c.sendPage(true)
	case errors.Is(err, retention.ErrPending):
		c.scheduleRead(progressInterval - elapsed)
	case err != nil:
		c.refuseRead(err)
	case !isAtEnd && elapsed < progressInterval && c.page.ChangeCount < c.request.MaxChanges:
		c.scheduleRead(0)
	case !isAtEnd || !isPoll || c.page.ChangeCount > 0:
		c.sendPage(!isAtEnd)
	default:
		c.waitForEntry(elapsed)
	}
}

var (
	errNeedsCredit = errors.New("a poll does not read the disk")
	errBehind      = errors.New("the replica lacks the entry or the recovery before the position")
	errRecovered   = errors.New("a recovery has lost entries")
)

func (c *scan) readSlice() (isAtEnd bool, _ error) {
	if c.log == nil {
		c.log = c.source.replica.NewLogReader(c.continueRead)
	}
	switch lossTerm, position := c.source.replica.GetLossTerm(), &c.request.Position; {
	case lossTerm > position.LossTerm && !seededbug.IsActive(seededbug.IgnoreRecovery):
		return false, errRecovered
	case lossTerm < position.LossTerm || !c.log.HasAppended(position.Index-1):
		return false, errBehind
	case !c.log.HasApplied(position.Index - 1):
		return false, retention.ErrNotApplied
	}
	for maxWork, hasDiskSlot := c.reader.WorkCount+maxSliceWork, false; c.reader.WorkCount < maxWork && c.page.NextBytes == 0; {
		index := c.reader.GetNextIndex()
		if !c.log.HasApplied(index) {
			return true, nil
		}
		switch {
		case !c.log.IsOnDisk(index):
			c.releaseDisk() // The next read drops the blocks.
		case c.request.Interval > 0:
			return false, errNeedsCredit
		case !hasDiskSlot:
			if c.usesDisk, hasDiskSlot = true, c.source.disk.tryAcquire(c); !hasDiskSlot {
				return false, retention.ErrPending
			}
		}
		data, err := c.log.ReadData(index)
		c.awaitsBlock = errors.Is(err, retention.ErrPending) && c.page.Changes == nil // A page that has read an entry has made progress.
		if err != nil && (!seededbug.IsActive(seededbug.SkipMissingEntries) || !errors.Is(err, retention.ErrNotRetained)) {
			return false, err
		}
		if c.page.Changes == nil {
			c.page.Changes = bufferpool.Allocate(c.page.MaxBytes)[:0]
		}
		if err := c.reader.ReadEntry(data, &c.page); err != nil {
			return false, err
		}
		// The next request has credit for a first change that exceeds this page. Without the block, it might again end before that change.
		c.awaitsBlock = c.usesDisk && c.page.NextBytes > 0 && c.page.ChangeCount == 0
	}
	return false, nil
}

func (c *scan) waitForEntry(elapsed time.Duration) {
	maxWait := maxPollWait
	switch _, resolved := c.reader.GetPosition(); {
	case resolved <= c.request.Resolved:
	case c.request.Resolved == 0: // The first batch of a stream waits for this page.
		maxWait = 0
	default:
		maxWait = progressInterval
	}
	if elapsed >= maxWait {
		c.sendPage(false)
		return
	}
	c.isWaiting, c.source.waitingScans = true, append(c.source.waitingScans, c)
	c.scheduleRead(maxWait - elapsed)
}

func (c *scan) sendPage(hasMore bool) {
	source := c.source
	page := wire.FeedPage{
		Call: c.request.Call, Changes: c.page.Changes, HasMore: hasMore, NextBytes: c.page.NextBytes,
		ClockBound: c.reader.clockBound, IsLeader: source.replica.IsLeader(), ReadDuration: source.Context.Now() - c.requestTime,
	}
	page.Position, page.Resolved = c.reader.GetPosition()
	source.SendPage(c.key.Caller, &page)
	source.Stats.SentChanges += uint64(c.page.ChangeCount)
	source.Stats.SentBytes += uint64(len(page.Changes))
	bufferpool.Release(page.Changes)
	c.timer.Stop()
	c.position, c.request, c.page, c.timer = page.Position, nil, Page{}, source.Context.Schedule(scanIdleTimeout, c.close)
	if c.usesDisk {
		source.disk.wakeWaiter()
	}
}

func (c *scan) refuseRead(err error) {
	page := wire.FeedPage{Call: c.request.Call}
	switch {
	case errors.Is(err, retention.ErrNotApplied):
		page.Status = wire.FeedUnavailable
	case errors.Is(err, retention.ErrNotRetained):
		page.Status = wire.FeedNotRetained
		c.source.Stats.NotRetainedReads++
	case errors.Is(err, errBehind):
		page.Status, page.IsLeader = wire.FeedBehind, c.source.replica.IsLeader()
	case errors.Is(err, errRecovered):
		page.Status = wire.FeedRecovered
	case errors.Is(err, ErrRestored):
		page.Status = wire.FeedRestored
	case errors.Is(err, ErrDiverged):
		page.Status = wire.FeedDiverged
	default:
		page.Status = wire.FeedInvalid
		c.source.Context.Logger.Warn("a cursor does not fit the log", "position", c.request.Position, "error", err)
	}
	c.source.SendPage(c.key.Caller, &page)
	c.close()
}
