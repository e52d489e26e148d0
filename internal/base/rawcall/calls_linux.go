package rawcall

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawWriteBytes bounds the time for which a write delays a stop of all goroutines.
const maxRawWriteBytes = 128 << 10

// ReadClock is unix.ClockGettime.
func ReadClock(clockID int32, reading *unix.Timespec) error {
	if _, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(reading)), 0); errno != 0 {
		return errno
	}
	return nil
}

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return callNonblocking(syscall.SYS_READ, descriptor, buffer)
}

func writeSocket(descriptor uintptr, data []byte) (int, error) {
	if len(data) > maxRawWriteBytes {
		return syscall.Write(int(descriptor), data)
	}
	return callNonblocking(syscall.SYS_WRITE, descriptor, data)
}

func callNonblocking(number, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
