package wal

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// openSegmentFile opens or creates path for writeDurably.
func openSegmentFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err == nil {
		// O_DIRECT only saves CPU time. Writes are equally durable on a file system that rejects it.
		diskio.EnableDirectIO(file.Fd())
	}
	return file, err
}

// writeDurably writes and syncs blocks, whose address, length and offset are multiples of diskio.BlockBytes.
func writeDurably(file *os.File, blocks []byte, offset int64) error {
	_, err := file.WriteAt(blocks, offset)
	return err
}
