package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes keeps terminal signals away from a node, and kills it when its parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilSuspended returns once all threads of the child with pid have stopped, or it has exited.
func waitUntilSuspended(pid int) {
	_ = unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) // fails only without such a child
}
