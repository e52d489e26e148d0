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

	transferredBytes atomic.Uint64
	compressor       compression.Compressor

	mutex  sync.Mutex
	policy diskshare.Policy
}

// NewScheduler returns the scheduler of an idle disk. caps is empty except in tests and measurements.
func NewScheduler(caps Caps) *Scheduler {
	return &Scheduler{throttle: newThrottle(caps), origin: time.Now(), pieceSlot: make(chan struct{}, 1)}
}

// GetTransferredBytes returns the size of all writes, and of the scrub's reads.
func (s *Scheduler) GetTransferredBytes() uint64 { return s.transferredBytes.Load() }

func (s *Scheduler) chargeTransfer(byteCount, extraOperations int) {
	s.transferredBytes.Add(uint64(RoundUpToBlock(byteCount)))
	s.throttle.waitForTransfer(byteCount, extraOperations)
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

// GetPieceBytes returns the size for the next RunPiece of class, in whole blocks.
func (s *Scheduler) GetPieceBytes(class diskshare.Class) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return RoundUpToBlock(s.policy.GetPieceBytes(class))
}

// GetCodec returns the compression that suits the disk's load.
func (s *Scheduler) GetCodec() compression.Codec {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy.IsBottleneck() {
		return compression.Strong
	}
	return compression.Fast
}

// AppendFrame compresses content with the codec of GetCodec.
func (s *Scheduler) AppendFrame(buffer, content []byte) []byte {
	return s.compressor.AppendFrame(buffer, content, s.GetCodec())
}

// RunLogSync runs a durable write of byteCount bytes to the Raft log at once.
func (s *Scheduler) RunLogSync(byteCount int, write func() error) error {
	start := time.Now()
	s.chargeTransfer(byteCount, flushOperations)
	err := write()
	if duration := time.Since(start); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.policy.RecordLogSync(byteCount, duration)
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
	s.policy.StartPiece(time.Since(s.origin))
	s.mutex.Unlock()

	byteCount, err := transfer()
	s.chargeTransfer(byteCount, 0)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.policy.FinishPiece(class, byteCount, time.Since(s.origin))
	return err
}
