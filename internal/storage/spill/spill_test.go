package spill

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// smallDisk has 3 MiB free.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 3 << 20}, nil
}

func writeFile(store *Store, data []byte) (*File, error) {
	errs := make(chan error, 1)
	file := store.Write(data, func(callback func()) { callback() }, func(err error) { errs <- err })
	return file, <-errs
}

func readFile(file *File) (content []byte, _ error) {
	errs := make(chan error, 1)
	file.Read(func(data []byte, err error) {
		content = data
		errs <- err
	})
	err := <-errs
	return content, err
}

func TestReadReturnsTheWrittenDataOrAnError(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	file, err := writeFile(store, []byte("value"))
	require.NoError(t, err)
	data, err := readFile(file)
	require.NoError(t, err)
	require.Equal(t, "value", string(data))
	require.NoError(t, os.WriteFile(file.path, []byte("other"), 0o600))
	_, err = readFile(file)
	require.ErrorContains(t, err, "checksum mismatch")

	_, err = Open(vfs.Default, store.directory)
	require.NoError(t, err)
	require.NoFileExists(t, file.path)
}

func TestFilesUseAtMostHalfOfTheFreeSpace(t *testing.T) {
	store, err := Open(smallDisk{vfs.Default}, t.TempDir())
	require.NoError(t, err)
	first, err := writeFile(store, make([]byte, 1<<20))
	require.NoError(t, err)
	second, err := writeFile(store, make([]byte, 1<<20))
	require.ErrorContains(t, err, "remain free")
	first.Delete()
	second.Delete()
	require.Eventually(t, func() bool { return store.usedBytes.Load() == 0 }, time.Minute, time.Millisecond)
	require.NoFileExists(t, first.path)
}
