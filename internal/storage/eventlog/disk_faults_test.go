package eventlog

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// failingFileSystem fails the next remainingFailures writes with err.
type failingFileSystem struct {
	vfs.FS
	err               error
	remainingFailures atomic.Int64
}

type failingFile struct {
	vfs.File
	fileSystem *failingFileSystem
}

func (f *failingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return failingFile{file, f}, err
}

func (f failingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fileSystem.remainingFailures.Add(-1) >= 0 {
		count, err := f.File.WriteAt(data[:len(data)/2], offset)
		return count, errors.Join(err, f.fileSystem.err)
	}
	return f.File.WriteAt(data, offset)
}

func TestFullDiskIsRetried(t *testing.T) {
	directory, expected := t.TempDir(), generateRecords(200)
	fileSystem := &failingFileSystem{FS: vfs.Default, err: syscall.ENOSPC}
	fileSystem.remainingFailures.Store(2)
	log := openTestLog(t, directory, 1<<20, fileSystem)
	log.appendAndSync(expected[:100])
	fileSystem.remainingFailures.Store(2)
	log.appendAndSync(expected[100:])
	require.Negative(t, fileSystem.remainingFailures.Load())
	require.False(t, log.IsDiskFull())
	records, _, _ := readLastStream(t, directory)
	require.Equal(t, expected, records)
	require.Empty(t, log.fatalErrors)
}

func TestIOErrorIsFatal(t *testing.T) {
	fileSystem := &failingFileSystem{FS: vfs.Default, err: syscall.EIO}
	fileSystem.remainingFailures.Store(1)
	log := openTestLog(t, t.TempDir(), 1<<20, fileSystem)
	require.ErrorIs(t, <-log.fatalErrors, syscall.EIO)
	require.ErrorIs(t, log.Close(), syscall.EIO)
}

func TestWriteDelayLastsAsLongAsTheWrite(t *testing.T) {
	records := generateRecords(4)
	fileSystem := &failingFileSystem{FS: vfs.NewMem(), err: syscall.ENOSPC}
	log := openTestLog(t, "/events", 1<<20, fileSystem)
	log.appendAndSync(records[:1])
	log.appendAndSync(records[1:2]) // The preallocation that follows the first sync has ended.
	require.Zero(t, log.GetWriteDelay())
	fileSystem.remainingFailures.Store(1 << 40)
	log.appendRecords(records[2:3])
	require.Eventually(t, func() bool { return log.GetWriteDelay() > 100*time.Millisecond }, time.Minute, time.Millisecond)
	fileSystem.remainingFailures.Store(0)
	log.appendAndSync(records[3:])
	require.Zero(t, log.GetWriteDelay())
}

func TestFullDiskCausesBacklog(t *testing.T) {
	fileSystem := &failingFileSystem{FS: vfs.NewMem(), err: syscall.ENOSPC}
	fileSystem.remainingFailures.Store(1 << 40)
	log := openTestLog(t, "/events", 1<<30, fileSystem)
	require.False(t, log.IsBacklogged())
	for range maxBacklogBytes / model.MaxKeyBytes {
		log.appendRecords([]Record{{Type: Grant, Key: string(zeroBytes[:model.MaxKeyBytes])}})
	}
	require.True(t, log.IsBacklogged())
	require.Eventually(t, log.IsDiskFull, time.Minute, time.Millisecond)
	require.ErrorIs(t, log.Close(), syscall.ENOSPC)
}
