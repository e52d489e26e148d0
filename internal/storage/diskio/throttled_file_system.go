package diskio

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFileSystem charges written bytes when they are synced, as the page cache does. Reads count as cache hits.
func (t *Throttle) WrapFileSystem(fileSystem vfs.FS) vfs.FS {
	if t == nil {
		return fileSystem
	}
	return throttledFileSystem{fileSystem, t}
}

type throttledFileSystem struct {
	vfs.FS
	throttle *Throttle
}

func (f throttledFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f throttledFileSystem) OpenDir(name string) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenDir(name))
}

func (f throttledFileSystem) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &throttledFile{File: file, throttle: f.throttle}, nil
}

func (f throttledFileSystem) Unwrap() vfs.FS { return f.FS }

type throttledFile struct {
	vfs.File
	throttle   *Throttle
	dirtyBytes atomic.Int64
	hasGrown   atomic.Bool
}

func (f *throttledFile) Write(data []byte) (int, error) {
	f.dirtyBytes.Add(int64(len(data)))
	f.hasGrown.Store(true)
	return f.File.Write(data)
}

func (f *throttledFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *throttledFile) SyncTo(length int64) (isFullSync bool, _ error) {
	if byteCount := f.dirtyBytes.Swap(0); byteCount > 0 {
		f.throttle.WaitForTransfer(int(byteCount), 0)
	}
	return f.File.SyncTo(length)
}

func (f *throttledFile) SyncData() error {
	operationCount := FlushOperations
	if f.hasGrown.Swap(false) {
		operationCount = journalOperations
	}
	f.throttle.WaitForTransfer(int(f.dirtyBytes.Swap(0)), operationCount)
	return f.File.SyncData()
}

func (f *throttledFile) Sync() error {
	f.throttle.WaitForTransfer(int(f.dirtyBytes.Swap(0)), journalOperations)
	return f.File.Sync()
}
