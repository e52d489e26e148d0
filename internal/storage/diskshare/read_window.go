package diskshare

import "time"

const (
	// maxReadWindowBytes is 128 operations in flight. A disk of 125 MiB/s takes 32 ms for them, once, before the window shrinks.
	maxReadWindowBytes = 128 * MinPieceBytes
	// readWindowStepDivisor makes the window change by an eighth in each round trip.
	readWindowStepDivisor = 8
)

// readWindow limits the bulk reads in flight to what the disk serves within targetDelay. That
// fills the queue of a disk with a long latency, and keeps that of a saturated disk short.
type readWindow struct {
	// extraBytes is the learned limit above MinPieceBytes.
	extraBytes    int
	inFlightBytes int
}

// chargeRead is at least MinPieceBytes, because a volume also limits operations.
func chargeRead(byteCount int) int { return max(byteCount, MinPieceBytes) }

// StartBulkRead admits a read of the first pieceBytes of byteCount. It returns 0 if the read must wait for FinishBulkRead.
//
// Bulk reads may always have half as many operations in flight as smallReadCount. Otherwise cache
// misses that saturate the disk would starve the scan of a key index, which halves their cost.
func (p *Policy) StartBulkRead(byteCount, smallReadCount int) (pieceBytes int) {
	window := &p.reads
	limitBytes := max(MinPieceBytes+window.extraBytes, min(smallReadCount/2*MinPieceBytes, maxReadWindowBytes))
	if window.inFlightBytes == 0 { // Pieces stay large where their size is not the cause of the delay, and so save operations.
		limitBytes = max(limitBytes, p.GetPieceBytes(Checkpoint))
	}
	pieceBytes = min(byteCount, limitBytes, maxPieceBytes)
	if window.inFlightBytes+chargeRead(pieceBytes) > limitBytes {
		return 0
	}
	window.inFlightBytes += chargeRead(pieceBytes)
	return pieceBytes
}

// FinishBulkRead reports that the read of a result of StartBulkRead has taken duration.
func (p *Policy) FinishBulkRead(pieceBytes int, duration time.Duration) {
	window, stepBytes := &p.reads, chargeRead(pieceBytes)/readWindowStepDivisor
	if duration-p.GetLatency() > targetDelay {
		window.extraBytes = max(window.extraBytes-stepBytes, 0)
	} else if 2*window.inFlightBytes >= MinPieceBytes+window.extraBytes { // An unused limit says nothing about the disk.
		window.extraBytes = min(window.extraBytes+stepBytes, maxReadWindowBytes-MinPieceBytes)
	}
	window.inFlightBytes -= chargeRead(pieceBytes)
}
