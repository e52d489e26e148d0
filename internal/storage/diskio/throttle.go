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
	// TimeSlice makes the limits those of a Linux cgroup: reads and writes each have a quota for
	// that period, and the volume is fast until the quota is used and then stops until the next.
	TimeSlice time.Duration
}

// throttle makes a fast disk behave like a volume with Caps, for tests and measurements. Operations
// complete in the order of their arrival, so a large write delays every sync behind it. A nil throttle delays nothing.
type throttle struct {
	mutex sync.Mutex
	// reads and writes are the same buckets without a TimeSlice.
	reads, writes buckets
	readLatency   time.Duration
	// readQueue has an element for each read in flight. It is nil without a QueueDepth.
	readQueue chan struct{}
}

// bucket reserves count tokens, and returns the time until it has them.
type bucket func(now time.Time, count int) time.Duration

type buckets struct{ bytes, operations bucket }

// newThrottle returns nil if caps limits nothing.
func newThrottle(caps Caps) *throttle {
	if caps == (Caps{}) {
		return nil
	}
	created := &throttle{writes: newBuckets(caps), readLatency: caps.ReadLatency}
	if created.reads = created.writes; caps.TimeSlice > 0 {
		created.reads = newBuckets(caps)
	}
	if caps.QueueDepth > 0 {
		created.readQueue = make(chan struct{}, caps.QueueDepth)
	}
	return created
}

func newBuckets(caps Caps) buckets {
	return buckets{
		bytes:      newBucket(float64(caps.MiBPerSecond)*(1<<20), operationBytes, caps.TimeSlice),
		operations: newBucket(float64(caps.IOPS), journalOperations, caps.TimeSlice),
	}
}

func newBucket(perSecond, minBurst float64, timeSlice time.Duration) bucket {
	if perSecond == 0 {
		return func(time.Time, int) time.Duration { return 0 }
	}
	if timeSlice <= 0 {
		limiter := rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/burstsPerSecond, minBurst)))
		return func(now time.Time, count int) time.Duration { return limiter.ReserveN(now, count).DelayFrom(now) }
	}
	origin, paidTime := time.Now(), time.Duration(0) // paidTime is when the tokens of all reservations have been earned.
	return func(now time.Time, count int) time.Duration {
		elapsed := now.Sub(origin)
		paidTime = max(paidTime, elapsed.Truncate(timeSlice)) + time.Duration(float64(count)/perSecond*float64(time.Second))
		return max(paidTime.Truncate(timeSlice)-elapsed, 0)
	}
}

// waitForTransfer returns when the volume would have transferred byteCount bytes, and then run extraOperations without data.
func (t *throttle) waitForTransfer(byteCount, extraOperations int) {
	if t != nil {
		time.Sleep(t.reserveTransfer(t.writes, byteCount, extraOperations))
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
		time.Sleep(t.reserveTransfer(t.reads, byteCount, 0) + max(t.readLatency-time.Since(start), 0))
	}
}

func (t *throttle) reserveTransfer(limits buckets, byteCount, extraOperations int) (delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now() // A limiter grants tokens twice if the times that it is given decrease.
	for remaining := RoundUpToBlock(byteCount); remaining > 0; remaining -= operationBytes {
		delay = max(limits.bytes(now, min(remaining, operationBytes)), limits.operations(now, 1))
	}
	return max(delay, limits.operations(now, extraOperations))
}
