//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a node in its parent's process group. Without a
// parent-death signal, that is what ends it when the terminal closes.
func newProcessAttributes() *syscall.SysProcAttr {
	return nil
}

// waitUntilSuspended does not wait, because this platform has no waitid.
func waitUntilSuspended(int) {}
