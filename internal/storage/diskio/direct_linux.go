package diskio

import "golang.org/x/sys/unix"

// EnableDirectIO makes a file bypass the page cache, if its file system allows that.
func EnableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}
