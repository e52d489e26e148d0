package eventlog

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// writeDelay batches the records of many loop iterations into one system call.
	writeDelay = 5 * time.Millisecond
	// syncDelay is how long written records may stay volatile without a call to Sync.
	syncDelay = 500 * time.Millisecond
)

// writeOrigin aligns the writes of all streams, so that they share one wake-up of the process.
var writeOrigin = time.Now()

type submitAction uint8

const (
	submitWrite  submitAction = iota // write within writeDelay
	submitSync                       // make requestedTimestamp durable now, then notify the loop
	submitRotate                     // end the segment after these records
)

// stream is the goroutine that writes one event loop's segments. It sets no timer while idle.
type stream struct {
	writer       *Writer
	wakeup       chan struct{} // for a sync
	writeTimer   *time.Timer
	notifySynced func()

	requestedTimestamp atomic.Uint64
	durableTimestamp   atomic.Uint64
	backlogBytes       atomic.Int64
	// writeStartTime is the start of the write in progress, as a duration since writeOrigin, or 0.
	writeStartTime atomic.Int64
	// lastWriteDuration is that of the previous write if records arrived during it, or 0.
	lastWriteDuration atomic.Int64

	mutex   sync.Mutex
	pending submission

	// The goroutine owns these fields.
	header           Header
	file             *segmentFile
	spareBuffer      chunkedBuffer
	writtenTimestamp model.Timestamp
	lastSyncTime     time.Time
}

// submission is the encoded records that wait for the goroutine.
type submission struct {
	segmentTails  []chunkedBuffer // each ends a segment; they precede records
	records       chunkedBuffer
	lastTimestamp model.Timestamp
	needsSync     bool
}

// submitRecords copies records into the pending submission. The event loop calls it.
func (s *stream) submitRecords(records *chunkedBuffer, lastTimestamp model.Timestamp, action submitAction) {
	s.backlogBytes.Add(int64(records.getSize()))
	s.mutex.Lock()
	wasEmpty := s.pending.records.getSize() == 0
	s.pending.records.appendBuffer(records)
	s.pending.lastTimestamp = lastTimestamp
	s.pending.needsSync = s.pending.needsSync || action == submitSync
	if action == submitRotate {
		s.pending.segmentTails = append(s.pending.segmentTails, s.pending.records)
		s.pending.records = chunkedBuffer{}
	}
	s.mutex.Unlock()
	if action == submitSync {
		select {
		case s.wakeup <- struct{}{}:
		default:
		}
	} else if wasEmpty {
		s.writeTimer.Reset(writeDelay - time.Since(writeOrigin).Abs()%writeDelay)
	}
}

func (s *stream) run() (err error) {
	if s.file, err = createSegmentFile(s.writer, &s.header); err != nil {
		return err
	}
	if err = s.writeUntilClosed(); err == nil {
		err = s.file.writeEnding(blockClosed, binary.LittleEndian.AppendUint64(nil, uint64(time.Now().UnixNano())))
	}
	return errors.Join(err, s.file.Close())
}

func (s *stream) writeUntilClosed() (err error) {
	var syncDue <-chan time.Time
	for err == nil {
		select {
		case <-s.wakeup:
			time.Sleep(diskshare.EventSyncIntervalFactor*s.writer.options.Scheduler.GetSyncInterval() - time.Since(s.lastSyncTime))
			err = s.writePending()
		case <-s.writeTimer.C:
			err = s.writePending()
		case <-syncDue:
			err = s.syncFile()
		case <-s.writer.closing:
			s.notifySynced = func() {}
			return s.writePending()
		}
		if s.file.unsynced.getSize() == 0 {
			syncDue = nil
		} else if syncDue == nil {
			syncDue = time.After(syncDelay)
		}
	}
	return err
}

func (s *stream) writePending() error {
	s.mutex.Lock()
	work := s.pending
	s.pending = submission{records: s.spareBuffer, lastTimestamp: work.lastTimestamp}
	s.mutex.Unlock()
	for _, tail := range work.segmentTails {
		if err := s.rotateSegment(&tail); err != nil {
			return err
		}
	}
	if err := s.writeRecords(&work.records); err != nil {
		return err
	}
	s.spareBuffer, s.writtenTimestamp = recycleBuffer(work.records), work.lastTimestamp
	if work.needsSync {
		// The previous sync may have covered a request that arrived while it ran.
		if s.requestedTimestamp.Load() > s.durableTimestamp.Load() {
			if err := s.syncFile(); err != nil {
				return err
			}
		}
		s.notifySynced()
	}
	return s.file.preallocateBlocks()
}

func (s *stream) writeRecords(records *chunkedBuffer) error {
	if records.getSize() == 0 {
		return nil
	}
	s.writeStartTime.Store(int64(time.Since(writeOrigin)))
	err := s.file.writeBlock(blockRecords, records)
	duration := s.getWriteAge()
	if s.backlogBytes.Add(-int64(records.getSize())) == 0 {
		duration = 0
	}
	s.writeStartTime.Store(0)
	s.lastWriteDuration.Store(int64(duration))
	return err
}

func (s *stream) getWriteAge() time.Duration {
	if startTime := s.writeStartTime.Load(); startTime != 0 {
		return time.Since(writeOrigin) - time.Duration(startTime)
	}
	return 0
}

func (s *stream) syncFile() error {
	s.lastSyncTime = time.Now()
	err := s.file.syncBlocks()
	if err == nil {
		s.durableTimestamp.Store(uint64(s.writtenTimestamp))
	}
	return err
}

// rotateSegment makes the current segment durable before it creates the next,
// so a crash can tear only the last segment of a stream.
func (s *stream) rotateSegment(tail *chunkedBuffer) error {
	previous := s.file
	if err := s.writeRecords(tail); err != nil {
		return err
	}
	if err := previous.writeEnding(blockRotated, nil); err != nil {
		return err
	}
	s.header.Number++
	next, err := createSegmentFile(s.writer, &s.header)
	if err != nil {
		return err
	}
	s.file = next
	finished := finishedSegment{path: previous.path, size: max(previous.allocatedBytes, previous.durableBytes)}
	return errors.Join(previous.Close(), s.writer.deleteOldSegments(finished))
}
