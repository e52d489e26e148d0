package wal

import "time"

// The values are discussed in journal/raft-log.md.
const (
	syncInterval = time.Millisecond
	syncBurst    = 32
	// fullBatchBytes is the batch size from which a sync counts twice. See journal/urgent-messages.md.
	fullBatchBytes = 16 << 10
)

// pacer is a token bucket that limits the sustained sync rate. Each sync costs CPU time, wakes the
// loops and triggers a round of acknowledgments. The burst keeps a lightly loaded node unaffected.
type pacer struct {
	nextSync time.Time
}

// computeSyncCost rises from one syncInterval for an empty batch to two at fullBatchBytes,
// so that a busy node leaves more of its disk to the event log syncs that cycles wait for.
func computeSyncCost(batchBytes int) time.Duration {
	return syncInterval + syncInterval*time.Duration(min(batchBytes, fullBatchBytes))/fullBatchBytes
}

func (p *pacer) waitForToken(batchBytes int) {
	now := time.Now()
	delay := max(p.nextSync.Sub(now), -syncBurst*syncInterval)
	p.nextSync = now.Add(delay + computeSyncCost(batchBytes))
	time.Sleep(delay)
}
