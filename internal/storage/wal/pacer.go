package wal

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/wakeup"
)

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
	timer    *time.Timer
	// interrupt is pending while Log.pending has an expedited sync. Both change under Log.mutex.
	interrupt wakeup.Signal
}

func newPacer() pacer { return pacer{timer: time.NewTimer(0), interrupt: wakeup.NewSignal()} }

func (p *pacer) clearInterrupt() {
	select {
	case <-p.interrupt:
	default:
	}
}

// computeSyncCost rises from one syncInterval for an empty batch to two at fullBatchBytes,
// so that a busy node leaves more of its disk to the event log syncs that cycles wait for.
func computeSyncCost(batchBytes int) time.Duration {
	return syncInterval + syncInterval*time.Duration(min(batchBytes, fullBatchBytes))/fullBatchBytes
}

// waitForToken forgives the rest of an interrupted wait, so that expedited syncs do not delay the others.
func (p *pacer) waitForToken(batchBytes int) {
	now := time.Now()
	delay := max(p.nextSync.Sub(now), -syncBurst*syncInterval)
	p.nextSync = now.Add(delay + computeSyncCost(batchBytes))
	if delay <= 0 {
		return
	}
	p.timer.Reset(delay)
	select {
	case <-p.timer.C:
	case <-p.interrupt:
		p.nextSync = time.Now().Add(computeSyncCost(batchBytes))
	}
}
