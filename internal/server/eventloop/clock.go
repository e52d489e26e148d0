package eventloop

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/edgechase/edgechase/internal/base/rawcall"
)

var queueClockOrigin = time.Now()

// readQueueClock measures queueing delay. Unlike readClock it needs no system call, and may not count suspension.
func readQueueClock() time.Duration { return time.Since(queueClockOrigin) }

// readClock returns the time of a monotonic clock that counts suspension, as leases and pins require.
func readClock() time.Duration {
	var reading unix.Timespec
	if err := rawcall.ReadClock(monotonicClockID, &reading); err != nil {
		panic(fmt.Errorf("read monotonic clock: %w", err))
	}
	return time.Duration(reading.Nano())
}

// maxReadingGap is the longest time between the two readings of readClockPair that counts as one instant.
const maxReadingGap = time.Millisecond

// readClockPair returns a reading of readMonotonic, and the wall time of the same instant in Unix nanoseconds.
// A stop signal takes effect at the return of a system call, so it can separate the two, and they are then read again.
func readClockPair(readMonotonic func() time.Duration) (time.Duration, int64) {
	wallTime, monotonic := time.Now(), readMonotonic()
	if time.Since(wallTime) > maxReadingGap {
		wallTime, monotonic = time.Now(), readMonotonic()
	}
	return monotonic, wallTime.UnixNano()
}
