//go:build !linux

package rawcall

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// ReadClock is unix.ClockGettime.
func ReadClock(clockID int32, reading *unix.Timespec) error {
	return unix.ClockGettime(clockID, reading)
}

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeSocket(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
