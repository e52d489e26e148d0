package diskio

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// errFileSystemCorrupt is how ext4 and XFS report damaged metadata.
const errFileSystemCorrupt = unix.EUCLEAN

// EnableDirectIO makes a file bypass the page cache, if its file system allows that.
func EnableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}

func disableDirectIO(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETFL, 0) }

// syncData commits no journal if only existing blocks of file have changed, like a write of the Raft log.
func syncData(file *os.File) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlError := connection.Control(func(descriptor uintptr) { err = unix.Fdatasync(int(descriptor)) })
	return errors.Join(controlError, err)
}

// writeBackFile returns when the device has received the file's dirty pages. Unlike a sync, it commits no journal.
func writeBackFile(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, unix.ENOSYS) {
		return file.SyncData()
	}
	return err
}
