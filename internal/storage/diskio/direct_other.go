//go:build !linux

package diskio

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const errFileSystemCorrupt = syscall.EIO

// EnableDirectIO does nothing, because O_DIRECT is specific to Linux.
func EnableDirectIO(uintptr) {}

func disableDirectIO(uintptr) {}

func writeBackFile(file vfs.File) error { return file.SyncData() }
