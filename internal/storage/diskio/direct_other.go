//go:build !linux

package diskio

import (
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const errFileSystemCorrupt = syscall.EIO

// EnableDirectIO does nothing, because O_DIRECT is specific to Linux.
func EnableDirectIO(uintptr) {}

func disableDirectIO(uintptr) {}

func writeBackFile(file vfs.File) error { return file.SyncData() }

func syncData(file *os.File) error { return file.Sync() }
