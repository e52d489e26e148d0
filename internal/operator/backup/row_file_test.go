package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func TestRowFileHasNoDiscardedRow(t *testing.T) {
	directory := t.TempDir()
	writer, err := createRowFile(directory, 0)
	require.NoError(t, err)
	defer writer.file.Close()
	for index := range 1000 {
		require.NoError(t, writer.writeRow(fmt.Append(nil, "discarded", index), storagetest.MakeIncompressible(fmt.Sprint(index), 1000)))
	}
	require.NoError(t, writer.discardRows())
	require.NoError(t, writer.writeRow([]byte("kept"), []byte("value")))
	require.NoError(t, writer.finish())

	var keys []string
	files := rowFiles{directory: directory, expected: []Totals{writer.Totals}, progress: new(Progress)}
	require.NoError(t, files.readFile(t.Context(), 0, func(key, _ []byte) error {
		keys = append(keys, string(key))
		return nil
	}))
	require.Equal(t, []string{"kept"}, keys)
}
