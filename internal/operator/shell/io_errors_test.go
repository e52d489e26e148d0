package shell

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestUnterminatedLineRunsOnlyAtTheEndOfInput(t *testing.T) {
	var output strings.Builder
	input := io.MultiReader(strings.NewReader("help"), iotest.ErrReader(io.ErrClosedPipe))
	require.ErrorIs(t, New(nil, &output).RunScript(t.Context(), input), io.ErrClosedPipe)
	require.Empty(t, output.String())

	require.NoError(t, New(nil, &output).RunScript(t.Context(), strings.NewReader("help")))
	require.NotEmpty(t, output.String())
}

func TestScriptStopsAtAFailedWrite(t *testing.T) {
	reader, output := io.Pipe()
	require.NoError(t, reader.Close())
	err := New(nil, output).RunScript(t.Context(), strings.NewReader("help\nhelp\n"))
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.ErrorContains(t, err, "line 1")
}

func TestQuotedWordThatIsNotUTF8IsRefused(t *testing.T) {
	_, err := splitWords("get \"M\xfcller\"")
	require.ErrorIs(t, err, ErrInvalidCommand)

	words, err := splitWords(`get "M\xfcller"`)
	require.NoError(t, err)
	require.Equal(t, []string{"get", "M\xfcller"}, words)
}
