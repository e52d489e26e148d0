package diskio

import (
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// WrapFileSystem makes created files leave the page cache in pieces, so that their sync transfers little. A file whose
// category is in classes is background work. Others wait for no turn. Closing canceled ends the pauses between pieces.
func (s *Scheduler) WrapFileSystem(fileSystem vfs.FS, classes map[vfs.DiskWriteCategory]diskshare.Class, canceled <-chan struct{}) vfs.FS {
	return &scheduledFileSystem{FS: fileSystem, scheduler: s, classes: classes, canceled: canceled}
}

type scheduledFileSystem struct {
	vfs.FS
	scheduler *Scheduler
	classes   map[vfs.DiskWriteCategory]diskshare.Class
	canceled  <-chan struct{}
	readAhead readAheadCache
}

func (f *scheduledFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	created := &scheduledFile{File: file, scheduler: f.scheduler, canceled: f.canceled}
	created.class, created.isBackground = f.classes[category]
	return created, nil
}

func (f *scheduledFileSystem) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &scheduledFile{File: file, scheduler: f.scheduler}, nil
}

func (f *scheduledFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	opened := &readOnlyFile{File: file, fileSystem: f}
	for _, option := range options {
		if mode, isMode := option.(ReadMode); isMode {
			opened.mode = mode
		}
	}
	return opened, nil
}

func (f *scheduledFileSystem) Unwrap() vfs.FS { return f.FS }

type scheduledFile struct {
	vfs.File
	scheduler    *Scheduler
	canceled     <-chan struct{}
	class        diskshare.Class
	isBackground bool

	mutex sync.Mutex // Several goroutines sync one directory.
	// dirtyBytes are written back when they reach pieceBytes.
	dirtyBytes, pieceBytes int
	hasGrown               bool
	// writeBackError is kept for the next sync. The kernel reports it only once, and
	// a caller that repeated only the current write would lose the earlier ones.
	writeBackError error
}

func (f *scheduledFile) Write(data []byte) (int, error) {
	f.hasGrown = true
	return f.writePieces(data, func(piece []byte, _ int) (int, error) { return f.File.Write(piece) })
}

func (f *scheduledFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writePieces(data, func(piece []byte, start int) (int, error) { return f.File.WriteAt(piece, offset+int64(start)) })
}

func (f *scheduledFile) writePieces(data []byte, write func(piece []byte, start int) (int, error)) (writtenBytes int, _ error) {
	for writtenBytes < len(data) {
		if f.dirtyBytes == 0 {
			f.pieceBytes = f.scheduler.GetPieceBytes(f.class)
		}
		count, err := write(data[writtenBytes:min(len(data), writtenBytes+f.pieceBytes-f.dirtyBytes)], writtenBytes)
		writtenBytes, f.dirtyBytes = writtenBytes+count, f.dirtyBytes+count
		if f.dirtyBytes == f.pieceBytes {
			f.writeBackPiece()
		}
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func (f *scheduledFile) writeBackPiece() {
	var err error
	if f.isBackground {
		if f.class == diskshare.Copy {
			f.scheduler.waitForCopyTurn(f.canceled, f.dirtyBytes)
		}
		err = f.scheduler.runInSharedPiece(f.canceled, f.class, f.dirtyBytes, func() error { return writeBackFile(f.File) })
	} else {
		f.scheduler.chargeOther(f.dirtyBytes, 0)
		err = writeBackFile(f.File)
	}
	f.dirtyBytes, f.writeBackError = 0, cmp.Or(f.writeBackError, err)
}

// SyncTo does nothing, because at most one piece is dirty.
func (f *scheduledFile) SyncTo(int64) (isFullSync bool, _ error) { return false, nil }

func (f *scheduledFile) SyncData() error {
	if f.hasGrown {
		return f.runSync(f.File.SyncData, journalOperations)
	}
	return f.runSync(f.File.SyncData, flushOperations)
}

func (f *scheduledFile) Sync() error { return f.runSync(f.File.Sync, journalOperations) }

// runSync takes no turn for the sync itself, so that the syncs of several files can share a journal commit.
func (f *scheduledFile) runSync(syncFile func() error, operationCount int) error {
	f.mutex.Lock()
	if f.isBackground && f.dirtyBytes > 0 {
		f.writeBackPiece()
	}
	byteCount, err := f.dirtyBytes, f.writeBackError
	f.dirtyBytes, f.hasGrown, f.writeBackError = 0, false, nil
	f.mutex.Unlock()
	f.scheduler.chargeOther(byteCount, operationCount)
	return errors.Join(err, syncFile())
}
