package eventloop

import (
	"sync/atomic"
	"time"
)

// The values are discussed in journal/saturated-loops.md.
const (
	// Between these mean utilizations of a node's loops, the least interval between the iterations of each rises to maxBusyInterval.
	minPacedUtilization, fullyPacedUtilization = 0.65, 0.8
	maxBusyInterval                            = 2 * time.Millisecond
	utilizationWeight                          = 0.25
	// Beside a client that takes longer than holderCallTimeout for its next call, the interval matters little.
	holderCallTimeout = 2 * maxBusyInterval
)

// busyPacer keeps the loops of a nearly saturated node from filling their remaining time with short iterations. Each of those costs
// a wake-up, usually on a core whose caches lack the loop's state. Queues already add more latency there than the interval does.
type busyPacer struct {
	// busyTime is the sum over all loops.
	busyTime, interval atomic.Int64

	// The remaining fields belong to the caller of updateInterval.
	sampleTime  time.Duration
	utilization float64
}

func (p *busyPacer) updateInterval(now time.Duration, loopCount int) {
	sample := float64(p.busyTime.Swap(0)) / float64(max(now-p.sampleTime, 1)) / float64(loopCount)
	p.sampleTime, p.utilization = now, p.utilization+utilizationWeight*(min(sample, 1)-p.utilization)
	share := min(max((p.utilization-minPacedUtilization)/(fullyPacedUtilization-minPacedUtilization), 0), 1)
	p.interval.Store(int64(share * float64(maxBusyInterval)))
}

// computeDelay returns the rest of the interval after an iteration that began at start.
func (p *busyPacer) computeDelay(start time.Duration) time.Duration {
	return start + time.Duration(p.interval.Load()) - readQueueClock()
}

// ExpectHolderCall suspends the busy interval after a client has been granted a contended row, which would otherwise pass on at most once per interval.
func (l *Loop) ExpectHolderCall() { l.holderCallDeadline = l.iterationStart + holderCallTimeout }
