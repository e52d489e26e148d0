package interruptible_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/interruptible"
)

func TestReaderReturnsItsInput(t *testing.T) {
	content := strings.Repeat("row", 100)
	require.NoError(t, iotest.TestReader(interruptible.NewReader(t.Context(), strings.NewReader(content)), []byte(content)))
}

func TestBlockedReadEndsWithItsContext(t *testing.T) {
	input, output := io.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	buffer := []byte("unchanged")
	_, err := interruptible.NewReader(ctx, input).Read(buffer)
	require.ErrorIs(t, err, context.Canceled)
	_, err = output.Write([]byte("late"))
	require.NoError(t, err)
	require.Equal(t, "unchanged", string(buffer), "the abandoned read wrote to the caller's buffer")
}

func TestOverwrittenFileBecomesPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, os.WriteFile(path, []byte("previous"), 0o600))
	require.NoError(t, os.Chmod(path, 0o666))
	file, err := interruptible.CreatePrivate(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	require.Zero(t, info.Size())
}
