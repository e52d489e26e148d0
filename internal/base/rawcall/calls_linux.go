package rawcall

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawWriteBytes bounds the time for which a write delays a stop of all goroutines.
const maxRawWriteBytes = 128 << 10

// The runtime keeps the next two functions and their signatures for other modules (go.dev/issue/67401).

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// callBlocking passes the caller's processor on at once. Until exitCall, the stack must not grow, and no instrumentation may run.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func callBlocking(number, descriptor, address, size, offset uintptr) (uintptr, syscall.Errno) {
	enterBlockingCall()
	result, _, errno := syscall.RawSyscall6(number, descriptor, address, size, offset, 0, 0)
	exitCall()
	return result, errno
}

// WriteAt is file.WriteAt for a file that was opened with O_DSYNC.
func WriteAt(file *os.File, data []byte, offset int64) error {
	if hasWideRegisters := unsafe.Sizeof(uintptr(0)) == unsafe.Sizeof(offset); hasWideRegisters && isHandoffEnabled.Load() {
		count, errno := callBlocking(syscall.SYS_PWRITE64, file.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(offset))
		if errno == 0 {
			data, offset = data[count:], offset+int64(count)
		} else if errno != syscall.EINTR {
			return &os.PathError{Op: "write", Path: file.Name(), Err: errno}
		}
	}
	_, err := file.WriteAt(data, offset)
	return err
}

// SyncData makes the content of file durable.
func SyncData(file File) error {
	for isHandoffEnabled.Load() {
		if _, errno := callBlocking(syscall.SYS_FDATASYNC, file.Fd(), 0, 0, 0); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return os.NewSyscallError("fdatasync", errno)
		}
	}
	return file.SyncData()
}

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
