package diskio

import (
	"io"
	"time"
)

// waitForCopyTurn returns when the diskshare.CopyPacer allows a transfer of byteCount bytes, or canceled is closed.
func (s *Scheduler) waitForCopyTurn(canceled <-chan struct{}, byteCount int) {
	s.mutex.Lock()
	now := time.Since(s.origin)
	pause := s.policy.Copies.ReserveTransfer(byteCount, now) - now
	s.mutex.Unlock()
	if pause > 0 {
		Sleep(canceled, pause)
	}
}

// finishCopyTransfer must be called with s.mutex held.
func (s *Scheduler) finishCopyTransfer(byteCount int, duration time.Duration) {
	s.policy.Copies.FinishTransfer(byteCount, duration-s.policy.GetLatency(), time.Since(s.origin))
}

// recordForegroundRequest reports the duration of a log sync or a cache miss. It must be called with s.mutex held.
func (s *Scheduler) recordForegroundRequest(duration time.Duration) {
	s.policy.Copies.RecordRequest(duration - s.policy.GetLatency())
}

func (s *Scheduler) runCopyRead(canceled <-chan struct{}, file io.ReaderAt, data []byte, offset int64) (count int, err error) {
	s.copyReadSlots <- struct{}{}
	defer func() { <-s.copyReadSlots }()
	s.mutex.Lock()
	readBytes := s.policy.Copies.GetReadBytes()
	s.mutex.Unlock()
	for count < len(data) && err == nil {
		piece := data[count:min(count+readBytes, len(data))]
		s.waitForCopyTurn(canceled, len(piece))
		start := time.Now()
		var pieceCount int
		pieceCount, err = s.runRead(file, piece, offset+int64(count))
		count += pieceCount
		duration := time.Since(start)
		s.mutex.Lock()
		s.finishCopyTransfer(pieceCount, duration)
		s.mutex.Unlock()
	}
	return count, err
}
