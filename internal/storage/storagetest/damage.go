package storagetest

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// FindMatch returns the last file that matches pattern and contains text, and the offset of text; or "" if there is none.
func FindMatch(test testing.TB, pattern string, text []byte) (path string, offset int64) {
	paths, err := filepath.Glob(pattern)
	require.NoError(test, err)
	for _, path := range slices.Backward(paths) {
		content, _ := os.ReadFile(path) // A running node may have removed the file.
		if index := bytes.Index(content, text); index >= 0 {
			return path, int64(index)
		}
	}
	return "", 0
}

// FlipBitInMatch flips one bit of the text that FindMatch finds, and returns the path of the file.
func FlipBitInMatch(test testing.TB, pattern string, text []byte) string {
	path, offset := FindMatch(test, pattern, text)
	require.NotEmpty(test, path, "no file of %s contains %q", pattern, text)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(test, err)
	_, err = file.WriteAt([]byte{text[0] ^ 1}, offset)
	require.NoError(test, err)
	require.NoError(test, file.Close())
	return path
}
