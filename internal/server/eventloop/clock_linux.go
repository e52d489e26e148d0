package eventloop

import "golang.org/x/sys/unix"

// monotonicClockID counts suspension, which CLOCK_MONOTONIC does not on Linux.
const monotonicClockID = unix.CLOCK_BOOTTIME
