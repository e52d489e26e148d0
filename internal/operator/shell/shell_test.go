package shell

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitWords(t *testing.T) {
	for line, expected := range map[string][]string{
		"":                      nil,
		`  # "comment`:          nil,
		"\tput  {17}a#1 é\r":    {"put", "{17}a#1", "é"},
		`put "a b" "\x00\n" ""`: {"put", "a b", "\x00\n", ""},
		`put key {"weight":1}`:  {"put", "key", `{"weight":1}`},
	} {
		words, err := splitWords(line)
		require.NoError(t, err, line)
		require.Equal(t, expected, words, line)
	}
}

func TestRunLineRejectsInvalidCommands(t *testing.T) {
	for line, expected := range map[string]string{
		"select\x1b":  `"select\x1b" is unknown`,
		"put key":     `expected "put KEY VALUE"`,
		`get "key`:    "word 2 has no closing quote",
		"begin a 256": `PRIORITY is "256"`,
		"timeout -1s": `timeout is "-1s"`,
		"COMMIT":      "no transaction is open",
	} {
		err := New(nil, io.Discard).runLine(t.Context(), line)
		require.ErrorIs(t, err, ErrInvalidCommand)
		require.ErrorContains(t, err, expected)
	}
}
