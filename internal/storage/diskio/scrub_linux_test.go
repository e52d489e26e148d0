package diskio

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// bufferedOnlyFile rejects its first read, and all reads with O_DIRECT.
type bufferedOnlyFile struct {
	*os.File
	readCount int
}

func (f *bufferedOnlyFile) ReadAt(data []byte, offset int64) (int, error) {
	f.readCount++
	if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT != 0 || f.readCount == 1 {
		return 0, unix.EINVAL
	}
	return f.File.ReadAt(data, offset)
}

func TestScrubReadsAFileThatRejectsDirectIO(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("row"), BlockBytes/2)
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	reader := NewScrubber(NewScheduler(Caps{})).NewReader(t.Context(), &bufferedOnlyFile{File: file})
	actual, err := io.ReadAll(io.NewSectionReader(reader, 0, 1<<20))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, file.Close())
}

func TestOnlyErrorsAboutDataCountAsDamage(t *testing.T) {
	for cause, expected := range map[error]bool{
		unix.EIO: true, unix.EUCLEAN: true, unix.EBADMSG: true, unix.ENOENT: true, io.ErrUnexpectedEOF: true,
		unix.EINVAL: false, unix.EMFILE: false, unix.EACCES: false, unix.EAGAIN: false, unix.ETIMEDOUT: false, unix.ESTALE: false,
	} {
		require.Equal(t, expected, IsUnreadable(&fs.PathError{Op: "read", Err: cause}), cause)
	}
	require.False(t, IsUnreadable(nil))
}
