package interruptible_test

import (
	"context"
	"io"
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
