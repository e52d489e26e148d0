package rowstore

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// createBufferedTable passes each write of the file to onWrite, whose error fails it.
func createBufferedTable(t *testing.T, memory vfs.FS, onWrite func() error) vfs.File {
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return onWrite()
		}
		return nil
	})
	file, err := tableBufferingFileSystem{errorfs.Wrap(memory, injector)}.Create("1.sst", checkpointCategory)
	require.NoError(t, err)
	return file
}

func TestBlocksOfATableShareWritesAndAreCompleteAtItsSync(t *testing.T) {
	memory, writeCount := vfs.NewMem(), 0
	file := createBufferedTable(t, memory, func() error { writeCount++; return nil })
	expected := storagetest.MakeIncompressible("table", 3*tableBufferBytes-tableBlockBytes/2)
	_, err := io.CopyBuffer(struct{ io.Writer }{file}, struct{ io.Reader }{bytes.NewReader(expected)}, make([]byte, tableBlockBytes))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.Equal(t, 3, writeCount)
	stored, err := memory.Open("1.sst")
	require.NoError(t, err)
	actual, err := io.ReadAll(stored)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, file.Close())
}

func TestFailedWriteOfATableFailsEveryLaterSync(t *testing.T) {
	var writeError error = errorfs.ErrInjected
	file := createBufferedTable(t, vfs.NewMem(), func() error { return writeError })
	_, err := file.Write([]byte("block"))
	require.NoError(t, err)
	require.ErrorIs(t, file.SyncData(), errorfs.ErrInjected)
	writeError = nil
	require.ErrorIs(t, file.Sync(), errorfs.ErrInjected)
	require.ErrorIs(t, file.Close(), errorfs.ErrInjected)
}
