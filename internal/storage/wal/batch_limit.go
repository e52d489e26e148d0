package wal

import (
	"slices"
	"time"
)

// The values are discussed in journal/value-passes.md.
const (
	// maxWriteTime is how long one batch may occupy a throttled volume. The syncs of the event log, which cycles wait for, queue behind it.
	maxWriteTime = 20 * time.Millisecond
	// minLimitBytes and maxBatchesPerSubmission bound the loss on a disk whose delay does not fall with the size of a write.
	minLimitBytes           = 256 << 10
	maxBatchesPerSubmission = 8
	// The duration of a smaller write says little about the disk's rate.
	minTimedBytes = minLimitBytes / 4
)

// batchLimit divides a backlog of records among several batches. Its sizes are uncompressed. The zero value is ready.
type batchLimit struct {
	// recentLimits has, for each of the last large batches, the bytes that its rate writes in maxWriteTime.
	// Only the highest counts: a throttle slows all writes, and a pause or a time slice only some.
	recentLimits [16]int
	timedCount   int
}

func (l *batchLimit) recordWrite(byteCount int, duration time.Duration) {
	if byteCount >= minTimedBytes {
		l.recentLimits[l.timedCount%len(l.recentLimits)] = int(float64(byteCount) * float64(maxWriteTime) / float64(max(duration, time.Microsecond)))
		l.timedCount++
	}
}

// computeBytes returns the size at which a batch of a submission with totalBytes ends.
func (l *batchLimit) computeBytes(totalBytes int) int {
	if l.timedCount < len(l.recentLimits) {
		return totalBytes
	}
	return max(slices.Max(l.recentLimits[:]), minLimitBytes, totalBytes/maxBatchesPerSubmission)
}
