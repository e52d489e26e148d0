//go:build !linux

package rawcall

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// WriteAt is file.WriteAt.
func WriteAt(file *os.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}

// SyncData makes the content of file durable.
func SyncData(file File) error { return file.SyncData() }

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
