package diskio

import (
	"bytes"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

func createCompactionFile(t *testing.T, scheduler *Scheduler, canceled <-chan struct{}) (vfs.File, vfs.FS) {
	fileSystem := scheduler.WrapFileSystem(vfs.NewMem(), map[vfs.DiskWriteCategory]diskshare.Class{"compaction": diskshare.Compaction}, canceled)
	file, err := fileSystem.Create("file", "compaction")
	require.NoError(t, err)
	return file, fileSystem
}

func TestLogSyncWaitsForOnePieceOfALargeWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, content := NewScheduler(Caps{MiBPerSecond: 16}), bytes.Repeat([]byte("0123456"), 1<<20)
		scheduler.SetLag(diskshare.Compaction, 1)
		file, fileSystem := createCompactionFile(t, scheduler, nil)
		var longestSync time.Duration
		go func() {
			for range 30 {
				time.Sleep(10 * time.Millisecond)
				start := time.Now()
				_ = scheduler.RunLogSync(BlockBytes, func() error { return nil })
				longestSync = max(longestSync, time.Since(start))
			}
		}()
		_, err := file.Write(bytes.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		synctest.Wait()
		require.Positive(t, longestSync)
		require.Less(t, longestSync, 4*time.Millisecond)
		require.EqualValues(t, len(content)+30*BlockBytes, scheduler.GetStats().GetTotalBytes())

		file, err = fileSystem.Open("file")
		require.NoError(t, err)
		stored, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, content, stored)
	})
}

func TestCancellationEndsPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		canceled, start := make(chan struct{}), time.Now()
		time.AfterFunc(time.Second, func() { close(canceled) })
		file, _ := createCompactionFile(t, NewScheduler(Caps{}), canceled)
		_, err := file.Write(make([]byte, 8<<20))
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(start))
	})
}

// pipeFile has a descriptor on which a write-back fails.
type pipeFile struct {
	vfs.File
	pipe *os.File
}

func (f pipeFile) Fd() uintptr { return f.pipe.Fd() }

func (f pipeFile) SyncData() error { return os.ErrInvalid }

func TestWriteBackErrorFailsTheNextSync(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	stored, err := vfs.NewMem().Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	file := &scheduledFile{File: pipeFile{stored, writer}, scheduler: NewScheduler(Caps{})}
	_, err = file.Write(make([]byte, diskshare.MinPieceBytes))
	require.NoError(t, err)
	require.Error(t, file.Sync())
	require.NoError(t, file.Sync())
}
