package diskio

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// ReadMode is a vfs.OpenOption of the file system of WrapFileSystem. It says how a file's reads share the disk.
type ReadMode uint8

const (
	// RowReads submits small reads at once, and makes large ones bulk reads.
	RowReads ReadMode = iota
	// BulkReads makes even the small reads bulk reads.
	BulkReads
	// CopyReads is for replica copies and backups, which get what a diskshare.CopyPacer allows.
	CopyReads
	// ReadModeCount is the number of modes.
	ReadModeCount
)

// Apply implements vfs.OpenOption.
func (ReadMode) Apply(vfs.File) {}

// ReadStats describes the reads of the row store, without the scrub. Those that the page cache answers count too.
type ReadStats struct {
	Count, Bytes uint64
	// Duration is the sum over all reads. Its growth per second is the mean number of reads in flight.
	Duration time.Duration
}

type readCounters struct {
	count, bytes atomic.Uint64
	duration     atomic.Int64
}

func (c *readCounters) getStats() ReadStats {
	return ReadStats{Count: c.count.Load(), Bytes: c.bytes.Load(), Duration: time.Duration(c.duration.Load())}
}

// runRead submits one read at once, because a transaction may wait for it.
func (s *Scheduler) runRead(file io.ReaderAt, data []byte, offset int64) (int, error) {
	s.waitForProbe()
	s.throttle.enterReadQueue()
	defer s.throttle.leaveReadQueue()
	start := time.Now()
	count, err := file.ReadAt(data, offset)
	s.throttle.waitForRead(count, start)
	s.reads.count.Add(1)
	s.reads.bytes.Add(uint64(count))
	s.reads.duration.Add(int64(time.Since(start)))
	return count, err
}

func (s *Scheduler) runSmallRead(file io.ReaderAt, data []byte, offset int64) (int, error) {
	s.smallReadCount.Add(1)
	defer s.smallReadCount.Add(-1)
	start := time.Now()
	count, err := s.runRead(file, data, offset)
	duration := time.Since(start)
	if s.missTime.Add(int64(duration)); duration >= diskshare.LateDelay {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recordForegroundRequest(duration)
	}
	return count, err
}

// GetMissTime returns the summed duration of the reads of single small rows. Its growth per second is their mean number in flight.
func (s *Scheduler) GetMissTime() time.Duration { return time.Duration(s.missTime.Load()) }

// runBulkRead keeps scans and reads of large rows from queueing in front of the log and of small reads.
// They do not take turns with background work, because a client may wait for them, and many hit the page cache.
func (s *Scheduler) runBulkRead(file *readOnlyFile, data []byte, offset int64) (count int, err error) {
	for count < len(data) && err == nil {
		pieceBytes := s.startBulkRead(len(data)-count, file.mode == BulkReads)
		start := time.Now()
		var pieceCount int
		pieceCount, err = s.runRead(file.File, data[count:count+pieceBytes], offset+int64(count))
		count += pieceCount
		duration := time.Since(start)
		s.mutex.Lock()
		s.policy.FinishBulkRead(pieceBytes, duration)
		s.mutex.Unlock()
		s.bulkReadEnded.Signal()
	}
	return count, err
}

// startBulkRead admits its callers in order, so that small reads cannot starve a large one.
// All files with BulkReads share one position in that queue, so the many reads of a scan do not delay that of a large row.
func (s *Scheduler) startBulkRead(byteCount int, isBulkFile bool) int {
	if isBulkFile {
		s.bulkFileSlot <- struct{}{}
		defer func() { <-s.bulkFileSlot }()
	}
	s.bulkReadSlot <- struct{}{}
	defer func() { <-s.bulkReadSlot }()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		if pieceBytes := s.policy.StartBulkRead(byteCount, int(s.smallReadCount.Load())); pieceBytes > 0 {
			return pieceBytes
		}
		s.bulkReadEnded.Wait()
	}
}

type readOnlyFile struct {
	vfs.File
	fileSystem *scheduledFileSystem
	mode       ReadMode
}

func (f *readOnlyFile) ReadAt(data []byte, offset int64) (int, error) {
	switch scheduler := f.fileSystem.scheduler; {
	case f.fileSystem.readAhead.copyBytes(f, data, offset):
		return len(data), nil
	case f.mode == CopyReads:
		return scheduler.runCopyRead(f.fileSystem.canceled, f.File, data, offset)
	case f.mode == BulkReads || len(data) > diskshare.MinPieceBytes:
		return scheduler.runBulkRead(f, data, offset)
	default:
		return scheduler.runSmallRead(f.File, data, offset)
	}
}

// Prefetch reads the range now, as a bulk read. The kernel's read-ahead would bypass the scheduler.
// It returns no error, because the read of the affected bytes will.
func (f *readOnlyFile) Prefetch(offset, length int64) error {
	data := f.fileSystem.readAhead.allocateBuffer(f, offset, int(length))
	count, _ := f.fileSystem.scheduler.runBulkRead(f, data, offset)
	f.fileSystem.readAhead.addBuffer(readAheadBuffer{file: f, offset: offset, data: data[:count]})
	return nil
}
