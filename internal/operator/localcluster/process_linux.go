package localcluster

import "syscall"

// newProcessAttributes keeps terminal signals away from a node, and kills it when its parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
