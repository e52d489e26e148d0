//go:build !linux

package diskio

import "syscall"

const errFileSystemCorrupt = syscall.EIO

// EnableDirectIO does nothing, because O_DIRECT is specific to Linux.
func EnableDirectIO(uintptr) {}

func disableDirectIO(uintptr) {}
