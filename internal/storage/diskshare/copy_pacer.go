package diskshare

import (
	"math"
	"time"
)

const (
	// MaxCopyReadCount reads of 256 KiB in flight transfer 1 GiB a second at 1 ms each, and queue for 8 ms at 125 MiB/s.
	MaxCopyReadCount = 4
	// LateDelay is the wait from which a request counts as late. Admission begins to slow transactions a little above it.
	LateDelay = minStallDelay

	// pacingPeriod spans two time slices of a throttled volume.
	pacingPeriod = 200 * time.Millisecond
	// A period is late if late requests have waited for maxLateTime in all. A checkpoint or a busy CPU alone delays a few.
	maxLateTime = pacingPeriod * 2 / 5
	// After a late period, the rate is firstCutFactor of what was transferred, or repeatedCutFactor if the queue has outlasted a cut.
	firstCutFactor, repeatedCutFactor, rateGrowthFactor = 0.85, 0.7, 1.04
	// minCopyRate is in bytes per second: a shard with a replica missing must not wait for the end of an overload.
	minCopyRate, maxCopyRate = 8 << 20, 1 << 36
)

// CopyPacer limits replica copies and backups to what log syncs and cache misses leave of a disk. The zero value sets no limit.
//
// It sets a rate, because a disk that is throttled in time slices shows no queue until its quota is used, so that even one
// request in flight takes all of that. A rate also keeps the requests large, whereas a shrinking window spends more operations.
type CopyPacer struct {
	// rate is in bytes per second, or 0 for no limit.
	rate     float64
	nextTime time.Duration
	// peakRate is the highest rate of a period, and so a lower bound of the disk's bandwidth.
	peakRate float64
	// cutExpiryTime is averagePeriod after the last cut of rate.
	cutExpiryTime time.Duration

	periodStart, lastFinishTime time.Duration
	periodBytes                 int
	isCopyLate                  bool
	// lateTime sums the delays of the period's late log syncs and cache misses.
	lateTime time.Duration
	wasCut   bool
}

// GetReadBytes returns the largest read. It is a whole operation, unless that alone would make requests to a slow disk late.
func (p *CopyPacer) GetReadBytes() int {
	readBytes := maxPieceBytes
	for p.peakRate > 0 && readBytes > MinPieceBytes && float64(readBytes) > p.peakRate*(LateDelay/2).Seconds() {
		readBytes /= 2
	}
	return readBytes
}

// ReserveTransfer returns the time at which a transfer of byteCount bytes may start.
func (p *CopyPacer) ReserveTransfer(byteCount int, now time.Duration) (startTime time.Duration) {
	if now > max(p.lastFinishTime, p.nextTime)+pacingPeriod { // The pause says nothing about the disk.
		p.isCopyLate = false
		p.endPeriod(now)
	}
	if p.rate == 0 {
		return now
	}
	// The schedule may lag by LateDelay, so that the time to compute a transfer does not lower the rate.
	startTime = max(p.nextTime, now-LateDelay)
	p.nextTime = startTime + time.Duration(float64(byteCount)/p.rate*float64(time.Second))
	return startTime
}

// FinishTransfer reports that a transfer has taken delay beyond the disk's latency.
func (p *CopyPacer) FinishTransfer(byteCount int, delay, now time.Duration) {
	p.periodBytes, p.lastFinishTime, p.isCopyLate = p.periodBytes+byteCount, now, p.isCopyLate || delay >= LateDelay
	if elapsed := now - p.periodStart; elapsed >= pacingPeriod {
		p.peakRate = max(p.peakRate, float64(p.periodBytes)/elapsed.Seconds())
		p.endPeriod(now)
	}
}

// RecordRequest reports that a log sync or a cache miss has taken delay beyond the disk's latency.
func (p *CopyPacer) RecordRequest(delay time.Duration) {
	if delay >= LateDelay {
		p.lateTime += delay
	}
}

// endPeriod lowers the rate only if the copy was late too. Otherwise the two share no queue, as where reads and writes have separate limits.
func (p *CopyPacer) endPeriod(now time.Duration) {
	elapsed, cutFactor := now-p.periodStart, firstCutFactor
	if p.wasCut {
		cutFactor = repeatedCutFactor
	}
	if p.wasCut = p.isCopyLate && p.lateTime >= maxLateTime; p.wasCut {
		p.rate = max(cutFactor*float64(p.periodBytes)/elapsed.Seconds(), minCopyRate)
		p.cutExpiryTime = now + averagePeriod
	} else if p.rate > 0 {
		p.rate = min(p.rate*math.Pow(rateGrowthFactor, float64(elapsed)/float64(pacingPeriod)), maxCopyRate)
	}
	p.periodStart, p.lastFinishTime, p.periodBytes, p.isCopyLate, p.lateTime = now, now, 0, false, 0
}
