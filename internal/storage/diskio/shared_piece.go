package diskio

import (
	"sync"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// sharedPiece is one turn for the transfers of several files. Most files of a checkpoint are smaller than a
// piece, so with a turn for each, the latency of a disk or of a busy host would limit the rate of checkpoints.
type sharedPiece struct {
	// chargedBytes counts each transfer as at least diskshare.MinPieceBytes, because a volume also limits operations.
	byteCount, chargedBytes, transferCount int
	started, finished                      chan struct{}
	transfers                              sync.WaitGroup
}

// runInSharedPiece is RunPiece for a transfer of byteCount bytes. It runs beside others of class that fit into one piece with it.
func (s *Scheduler) runInSharedPiece(canceled <-chan struct{}, class diskshare.Class, byteCount int, transfer func() error) error {
	piece, isFirst := s.joinPiece(class, byteCount)
	if !isFirst {
		<-piece.started
		err := transfer()
		piece.transfers.Done()
		<-piece.finished
		return err
	}
	defer close(piece.finished)
	return s.RunPiece(canceled, class, func() (int, error) {
		s.startSharedPiece(class, piece)
		err := transfer()
		piece.transfers.Done()
		piece.transfers.Wait()
		s.throttle.waitForTransfer(0, piece.transferCount-1)
		return piece.byteCount, err
	})
}

func (s *Scheduler) joinPiece(class diskshare.Class, byteCount int) (piece *sharedPiece, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	piece, chargedBytes := s.waitingPieces[class], max(byteCount, diskshare.MinPieceBytes)
	if isFirst = piece == nil || piece.chargedBytes+chargedBytes > s.policy.GetPieceBytes(class); isFirst {
		piece = &sharedPiece{started: make(chan struct{}), finished: make(chan struct{})}
		s.waitingPieces[class] = piece
	}
	piece.byteCount += byteCount
	piece.chargedBytes += chargedBytes
	piece.transferCount++
	piece.transfers.Add(1)
	return piece, isFirst
}

func (s *Scheduler) startSharedPiece(class diskshare.Class, piece *sharedPiece) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waitingPieces[class] == piece {
		s.waitingPieces[class] = nil
	}
	close(piece.started)
}
