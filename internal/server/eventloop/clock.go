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
