package diskio

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// operationBytes is the largest transfer that a cloud volume counts as one operation.
	operationBytes = 256 << 10
	// burstsPerSecond makes an idle volume save the tokens of 20 ms.
	burstsPerSecond = 50

	// flushOperations is the cost of making overwritten blocks durable.
	flushOperations = 1
	// journalOperations is the cost of making a file's new size or name durable: the journal's blocks, its commit block and a flush.
	journalOperations = 3
)

// Caps are the limits of an emulated cloud volume. A field of 0 is unlimited.
// It has no page cache: every read of the row store reaches it.
type Caps struct {
	MiBPerSecond, IOPS uint
	// ReadLatency is the least duration of a read.
	ReadLatency time.Duration
	// QueueDepth limits the reads in flight.
	QueueDepth uint
}

// throttle makes a fast disk behave like a volume with Caps, for tests and measurements. Operations
// complete in the order of their arrival, so a large write delays every sync behind it. A nil throttle delays nothing.
type throttle struct {
	mutex             sync.Mutex
	bytes, operations *rate.Limiter
	readLatency       time.Duration
	// readQueue has an element for each read in flight. It is nil without a QueueDepth.
	readQueue chan struct{}
}

// newThrottle returns nil if caps limits nothing.
func newThrottle(caps Caps) *throttle {
	if caps == (Caps{}) {
		return nil
	}
	created := &throttle{
		bytes: newBucket(float64(caps.MiBPerSecond)*(1<<20), operationBytes), operations: newBucket(float64(caps.IOPS), journalOperations),
		readLatency: caps.ReadLatency,
	}
	if caps.QueueDepth > 0 {
		created.readQueue = make(chan struct{}, caps.QueueDepth)
	}
	return created
}

func newBucket(perSecond, minBurst float64) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/burstsPerSecond, minBurst)))
}

// waitForTransfer returns when the volume would have transferred byteCount bytes, and then run extraOperations without data.
func (t *throttle) waitForTransfer(byteCount, extraOperations int) {
	if t != nil {
		time.Sleep(t.reserveTransfer(time.Now, byteCount, extraOperations))
	}
}

func (t *throttle) enterReadQueue() {
	if t != nil && t.readQueue != nil {
		t.readQueue <- struct{}{}
	}
}

func (t *throttle) leaveReadQueue() {
	if t != nil && t.readQueue != nil {
		<-t.readQueue
	}
}

// waitForRead returns when the volume would have served a read that began at start. The real read's duration is part of the latency.
func (t *throttle) waitForRead(byteCount int, start time.Time) {
	if t != nil {
		time.Sleep(t.reserveTransfer(time.Now, byteCount, 0) + max(t.readLatency-time.Since(start), 0))
	}
}

func (t *throttle) reserveTransfer(readClock func() time.Time, byteCount, extraOperations int) (delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := readClock() // A limiter grants tokens twice if the times that it is given decrease.
	for remaining := RoundUpToBlock(byteCount); remaining > 0; remaining -= operationBytes {
		delay = max(t.bytes.ReserveN(now, min(remaining, operationBytes)).DelayFrom(now), t.operations.ReserveN(now, 1).DelayFrom(now))
	}
	return max(delay, t.operations.ReserveN(now, extraOperations).DelayFrom(now))
}
