package storagetest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DropCachedPages removes the clean pages of a file from the kernel's page cache.
func DropCachedPages(test testing.TB, path string) {
	file, err := os.Open(path)
	require.NoError(test, err)
	defer file.Close()
	require.NoError(test, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
