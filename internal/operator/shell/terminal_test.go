package shell

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestTerminalRunsOnlyLinesThatEndWithEnter(t *testing.T) {
	for name, test := range map[string]struct {
		input          io.Reader
		expectedOutput string
	}{
		"end of input": {strings.NewReader("timeout 1s\rtimeout 2s"), "OK\n"},
		"read error":   {io.MultiReader(strings.NewReader("timeout 1s"), iotest.ErrReader(io.ErrClosedPipe)), ""},
		"NUL":          {iotest.OneByteReader(strings.NewReader("timeout 1s\x00invalid\rtimeout\x00 1s\rtimeout 1s\x00")), "OK\n"},
	} {
		var output strings.Builder
		require.NoError(t, New(nil, &output).RunTerminal(t.Context(), test.input, io.Discard), name)
		require.Equal(t, test.expectedOutput, output.String(), name)
	}
}

func TestTerminalRefusesALineThatIsNotUTF8(t *testing.T) {
	var output strings.Builder
	interpreter := New(nil, &output)
	interpreter.isPipelining = true
	input := strings.NewReader("get M\xfcller\r" + `get "M\xfcller"` + "\r")
	require.NoError(t, interpreter.RunTerminal(t.Context(), input, io.Discard))
	require.Len(t, interpreter.steps, 1)
	require.Equal(t, "M\xfcller", interpreter.steps[0].Key)
}
