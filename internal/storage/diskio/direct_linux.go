package diskio

import "golang.org/x/sys/unix"

// errFileSystemCorrupt is how ext4 and XFS report damaged metadata.
const errFileSystemCorrupt = unix.EUCLEAN

// EnableDirectIO makes a file bypass the page cache, if its file system allows that.
func EnableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}

func disableDirectIO(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETFL, 0) }
