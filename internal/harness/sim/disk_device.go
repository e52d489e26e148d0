package sim

import (
	"time"
)

const (
	diskBlockBytes = 4 << 10
	// bytesPerDiskOperation is the largest transfer that a cloud volume counts as one operation.
	bytesPerDiskOperation = 256 << 10
	// diskBurstTime is the unused capacity that a device saves.
	diskBurstTime = 20 * time.Millisecond
)

// diskDevice serves transfers in order of arrival, under one token bucket for bytes and one for operations.
type diskDevice struct {
	node                                *node
	bytesPerSecond, operationsPerSecond int64
	// sliceTime, unless it is 0, makes the device fast until the quota of that period is used, and then stop until the next.
	sliceTime time.Duration
	// bytesPaidAt and operationsPaidAt are when the buckets have earned the tokens of all transfers so far.
	bytesPaidAt, operationsPaidAt time.Duration
	byteTime, operationTime       time.Duration // since the start
}

// computeTransferTime returns how long count units take at unitsPerSecond, which is unlimited if it is 0.
func computeTransferTime(count, unitsPerSecond int64) time.Duration {
	if unitsPerSecond == 0 {
		return 0
	}
	return time.Duration(count/unitsPerSecond)*time.Second + time.Duration(count%unitsPerSecond*int64(time.Second)/unitsPerSecond)
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

func roundUpToBlock(byteCount int64) int64 {
	return divideRoundingUp(byteCount, diskBlockBytes) * diskBlockBytes
}

// transfer reads or writes byteCount bytes, followed by flushCount flushes, and then calls done outside any event loop.
func (d *diskDevice) transfer(byteCount, flushCount int64, done func()) {
	byteTime := computeTransferTime(roundUpToBlock(byteCount), d.bytesPerSecond)
	operationTime := computeTransferTime(divideRoundingUp(byteCount, bytesPerDiskOperation)+flushCount, d.operationsPerSecond)
	now := d.node.now
	savedSince := now - diskBurstTime
	if d.sliceTime > 0 {
		savedSince = now.Truncate(d.sliceTime)
	}
	d.bytesPaidAt = max(d.bytesPaidAt, savedSince) + byteTime
	d.operationsPaidAt = max(d.operationsPaidAt, savedSince) + operationTime
	d.byteTime += byteTime
	d.operationTime += operationTime
	d.node.schedule(max(max(d.bytesPaidAt, d.operationsPaidAt).Truncate(d.sliceTime)-now, 0)+d.node.drawDiskLatency(), done)
}
