//go:build !linux

package eventloop

import "golang.org/x/sys/unix"

// monotonicClockID counts suspension on macOS.
const monotonicClockID = unix.CLOCK_MONOTONIC
