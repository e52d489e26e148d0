package diskio

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/storage/compression"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// Scheduler applies a diskshare.Policy to all users of one disk. It is safe for concurrent use.
type Scheduler struct {
	throttle *throttle
	origin   time.Time
	// pieceSlot is full while a piece is in flight. Unlike a mutex, a channel serves its waiters in order.
	pieceSlot chan struct{}
	// bulkReadSlot is full while a bulk read waits for bulkReadEnded, and bulkFileSlot while one of a file with BulkReads waits for either.
	bulkReadSlot, bulkFileSlot chan struct{}
	bulkReadEnded              sync.Cond
	// copyReadSlots has an element for each read in progress of a file with CopyReads.
	copyReadSlots chan struct{}
	// smallReadCount is the number of other reads in progress.
	smallReadCount atomic.Int64
	// missTime is the summed time.Duration of those reads.
	missTime atomic.Int64
	// probeEnd is closed at the end of the probe in progress, and nil without one.
	probeEnd     atomic.Pointer[chan struct{}]
	reads        readCounters
	hasSyncedLog atomic.Bool

	mutex  sync.Mutex
	policy diskshare.Policy
	stats  SchedulerStats
	// waitingPieces has the last piece of each class that has not started, or nil.
	waitingPieces [diskshare.ClassCount]*sharedPiece
	// reportedReadBytes is the part of reads that policy knows. A small read does not take mutex.
	reportedReadBytes uint64
}

// NewScheduler returns the scheduler of an idle disk. caps is empty except in tests and measurements.
func NewScheduler(caps Caps) *Scheduler {
	created := &Scheduler{
		throttle: newThrottle(caps), origin: time.Now(), pieceSlot: make(chan struct{}, 1),
		bulkReadSlot: make(chan struct{}, 1), bulkFileSlot: make(chan struct{}, 1), copyReadSlots: make(chan struct{}, diskshare.MaxCopyReadCount),
	}
	created.bulkReadEnded.L = &created.mutex
	return created
}

// SchedulerStats describes the use of a disk since its Scheduler was created.
type SchedulerStats struct {
	// LogBytes were written to the Raft log, and OtherBytes to the event log and to manifests.
	LogBytes, OtherBytes uint64
	// BackgroundBytes is indexed by diskshare.Class. The scrub's reads are the only reads that count.
	BackgroundBytes [diskshare.ClassCount]uint64
	Reads           ReadStats
	// IsBottleneck is diskshare.Policy.IsBottleneck.
	IsBottleneck bool
}

// GetTotalBytes returns the sum of all transfers, without Reads.
func (s SchedulerStats) GetTotalBytes() uint64 {
	total := s.LogBytes + s.OtherBytes
	for _, byteCount := range s.BackgroundBytes {
		total += byteCount
	}
	return total
}

// GetStats returns the current statistics.
func (s *Scheduler) GetStats() SchedulerStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stats.Reads, s.stats.IsBottleneck = s.reads.getStats(), s.policy.IsBottleneck()
	return s.stats
}

// chargeOther accounts for a write that is neither a piece nor part of the Raft log.
func (s *Scheduler) chargeOther(byteCount, extraOperations int) {
	s.waitForProbe()
	s.chargeWithoutWait(byteCount, extraOperations)
}

func (s *Scheduler) chargeWithoutWait(byteCount, extraOperations int) {
	s.throttle.waitForTransfer(byteCount, extraOperations)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stats.OtherBytes += uint64(RoundUpToBlock(byteCount))
}

// SetLag calls diskshare.Policy.SetLag.
func (s *Scheduler) SetLag(class diskshare.Class, lag float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.policy.SetLag(class, lag)
}

// SetLogLag calls diskshare.Policy.SetLogLag.
func (s *Scheduler) SetLogLag(lag float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.policy.SetLogLag(lag)
}

// RecordCopy calls diskshare.Policy.RecordCopy.
func (s *Scheduler) RecordCopy() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.policy.RecordCopy(time.Since(s.origin))
}

// SetStealWait calls diskshare.Policy.SetStealWait.
func (s *Scheduler) SetStealWait(wait time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.policy.SetStealWait(wait)
}

// GetPieceBytes returns the size for the next RunPiece of class, in whole blocks.
func (s *Scheduler) GetPieceBytes(class diskshare.Class) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return RoundUpToBlock(s.policy.GetPieceBytes(class))
}

// GetSyncInterval calls diskshare.Policy.GetSyncInterval.
func (s *Scheduler) GetSyncInterval() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.policy.GetSyncInterval()
}

// AppendFrame compresses content for this disk.
func (s *Scheduler) AppendFrame(buffer, content []byte) []byte {
	return compression.AppendFrame(buffer, content, compression.Fast)
}

// RunLogSync runs a durable write of byteCount bytes to the Raft log. It waits only for a probe, except that the first
// excludes all pieces: delays count from the fastest sync, which would include the queue of a disk that is saturated from the start.
func (s *Scheduler) RunLogSync(byteCount int, write func() error) error {
	if s.hasSyncedLog.Swap(true) {
		s.waitForProbe()
	} else {
		select {
		case s.pieceSlot <- struct{}{}:
			defer func() { <-s.pieceSlot }()
		case <-time.After(diskshare.MaxProbePause):
		}
	}
	start := time.Now()
	s.throttle.waitForTransfer(byteCount, flushOperations)
	err := write()
	if duration := time.Since(start); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		readBytes := s.reads.bytes.Load()
		s.policy.RecordReads(int(readBytes - s.reportedReadBytes))
		s.reportedReadBytes = readBytes
		s.policy.RecordLogSync(byteCount, duration, time.Since(s.origin))
		s.recordForegroundRequest(duration)
		s.stats.LogBytes += uint64(byteCount)
	}
	return err
}

// RunPiece waits for the turn of class, and runs transfer, which must return only when the disk has served it.
// Once canceled is closed, it waits only for the pieces of others.
func (s *Scheduler) RunPiece(canceled <-chan struct{}, class diskshare.Class, transfer func() (byteCount int, _ error)) error {
	s.mutex.Lock()
	pause := s.policy.GetResumeTime(class) - time.Since(s.origin)
	s.mutex.Unlock()
	if pause > 0 {
		Sleep(canceled, pause)
	}
	s.pieceSlot <- struct{}{}
	defer func() { <-s.pieceSlot }()
	s.mutex.Lock()
	startTime := time.Since(s.origin)
	s.policy.StartPiece(startTime)
	s.mutex.Unlock()

	byteCount, err := transfer()
	s.throttle.waitForTransfer(byteCount, 0)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stats.BackgroundBytes[class] += uint64(RoundUpToBlock(byteCount))
	s.policy.FinishPiece(class, byteCount, time.Since(s.origin))
	if class == diskshare.Copy {
		s.finishCopyTransfer(byteCount, time.Since(s.origin)-startTime)
	}
	return err
}

// runProbe pauses the disk's other users for a diskshare.Probe, and returns its result.
func (s *Scheduler) runProbe(byteCount int, writeDurably func(stepBytes int) error) (time.Duration, error) {
	s.pieceSlot <- struct{}{}
	end := make(chan struct{})
	s.probeEnd.Store(&end)
	defer func() {
		s.probeEnd.Store(nil)
		close(end)
		<-s.pieceSlot
	}()
	probe := diskshare.Probe{ByteCount: byteCount}
	for stepBytes := probe.GetStepBytes(); stepBytes > 0; stepBytes = probe.GetStepBytes() {
		start := time.Now()
		s.chargeWithoutWait(stepBytes, flushOperations)
		if err := writeDurably(stepBytes); err != nil {
			return 0, err
		}
		probe.AddStep(time.Since(start))
	}
	return probe.GetResult(), nil
}

func (s *Scheduler) waitForProbe() {
	if end := s.probeEnd.Load(); end != nil {
		Sleep(*end, diskshare.MaxProbePause)
	}
}
