package rowstore

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// retryingFileSystem makes Pebble wait for disk space. Pebble itself treats a failed manifest write as fatal.
type retryingFileSystem struct {
	vfs.FS
	monitor *diskio.Monitor
}

func (f retryingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := retryingFile{monitor: f.monitor}
	err := f.monitor.RetryWhileFull(func() (err error) {
		file.File, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f retryingFileSystem) Link(oldName, newName string) error {
	return f.monitor.RetryWhileFull(func() error { return f.FS.Link(oldName, newName) })
}

func (f retryingFileSystem) Rename(oldName, newName string) error {
	return f.monitor.RetryWhileFull(func() error { return f.FS.Rename(oldName, newName) })
}

func (f retryingFileSystem) Unwrap() vfs.FS { return f.FS }

// retryingFile does not retry Sync, because a failed sync may have dropped the dirty pages.
type retryingFile struct {
	vfs.File
	monitor *diskio.Monitor
}

func (f retryingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.monitor.RetryWhileFull(func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

// classifyingFileSystem marks read errors as corruption, which tells them from the write errors of the same compaction.
type classifyingFileSystem struct{ vfs.FS }

func markReadError(err error) error {
	if errors.As(err, new(syscall.Errno)) && diskio.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}

func (f classifyingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, markReadError(err)
	}
	return classifyingFile{file}, nil
}

func (f classifyingFileSystem) Unwrap() vfs.FS { return f.FS }

type classifyingFile struct{ vfs.File }

func (f classifyingFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if err != nil {
		err = markReadError(err)
	}
	return count, err
}
