package rowstore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

// tableBufferBytes is the amount of a table that shares a system call. Pebble alone makes one for each block.
const tableBufferBytes = 128 << 10

// tableBufferingFileSystem buffers the writes of SSTables, which nothing reads before their sync.
type tableBufferingFileSystem struct{ vfs.FS }

func (f tableBufferingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &bufferedTable{File: file, pending: bufferpool.Allocate(tableBufferBytes)[:0]}, nil
}

func (f tableBufferingFileSystem) Unwrap() vfs.FS { return f.FS }

type bufferedTable struct {
	vfs.File
	pending []byte
	// writeError fails all later calls, because the file lacks bytes that Write has accepted.
	writeError error
}

func (f *bufferedTable) Write(data []byte) (int, error) {
	if len(data) > cap(f.pending)-len(f.pending) && f.writePending() != nil {
		return 0, f.writeError
	}
	f.pending = append(f.pending, data...)
	return len(data), nil
}

func (f *bufferedTable) writePending() error {
	if len(f.pending) > 0 && f.writeError == nil {
		_, f.writeError = f.File.Write(f.pending)
	}
	f.pending = f.pending[:0]
	return f.writeError
}

func (f *bufferedTable) Sync() error { return errors.Join(f.writePending(), f.File.Sync()) }

func (f *bufferedTable) SyncData() error { return errors.Join(f.writePending(), f.File.SyncData()) }

func (f *bufferedTable) Close() error {
	err := f.writePending()
	bufferpool.Release(f.pending)
	f.pending = nil
	return errors.Join(err, f.File.Close())
}
