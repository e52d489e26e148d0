package eventlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/rawcall"
)

// diskFileSystem is vfs.Default, with the syncs of rawcall.
type diskFileSystem struct{ vfs.FS }

type diskFile struct{ vfs.File }

func (s diskFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return diskFile{file}, nil
}

func (f diskFile) SyncData() error { return rawcall.SyncData(f.File) }
