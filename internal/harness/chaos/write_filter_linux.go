package chaos

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// seccompNotification is struct seccomp_notif of seccomp_unotify(2).
type seccompNotification struct {
	id         uint64
	threadID   uint32
	_          [4]byte
	callNumber int32
	_          [12]byte
	arguments  [6]uint64
}

// seccompResponse is struct seccomp_notif_resp.
type seccompResponse struct {
	id           uint64
	_            int64
	negatedErrno int32
	flags        uint32
}

// installWriteFilter passes each pwrite, fsync and fdatasync of the calling thread, and of the
// processes that it starts, to handle. It needs no privileges, and cannot be undone.
func installWriteFilter(handle writeHandler) error {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // loads the system call number
		{Code: jumpIfEqual, K: unix.SYS_PWRITE64, Jt: 3},
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("install the seccomp filter for faults %v: %w", WriteKinds, errno)
	}
	go serveNotifications(listener, handle)
	return nil
}

// serveNotifications closes listener once every thread with its filter has exited.
func serveNotifications(listener uintptr, handle writeHandler) {
	var handlers sync.WaitGroup
	for waitForNotification(listener) {
		notification := new(seccompNotification)
		// Both ioctl calls fail if a signal has interrupted the system call, which is then repeated.
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener,
			unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(notification))); errno != 0 {
			continue
		}
		handlers.Go(func() {
			response := seccompResponse{id: notification.id, negatedErrno: -int32(handle(writeCall{
				isSync:         notification.callNumber != unix.SYS_PWRITE64,
				descriptorLink: fmt.Sprintf("/proc/%d/fd/%d", notification.threadID, notification.arguments[0]),
			}))}
			if response.negatedErrno == 0 {
				response.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
			}
			sendResponse(listener, &response)
		})
	}
	handlers.Wait()
	_ = unix.Close(int(listener))
}

// sendResponse retries if a signal interrupts this process, because an unanswered system call blocks forever.
func sendResponse(listener uintptr, response *seccompResponse) {
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(response)))
	}
}

func waitForNotification(listener uintptr) (isPending bool) {
	descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(descriptors, -1); !errors.Is(err, unix.EINTR) {
			return descriptors[0].Revents&(unix.POLLHUP|unix.POLLNVAL) == 0
		}
	}
}
