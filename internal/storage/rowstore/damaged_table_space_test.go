package rowstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage"
)

func TestValueFilesFromBeforeADamagedTableAreCollected(t *testing.T) {
	t.Parallel()
	const rowCount = 1000
	rows := openLargeRows(t, vfs.Default)
	for number := range rowCount {
		rows.writeRow(number)
	}
	rows.commitRows()
	earlierPaths := rows.listPaths()
	require.NotEmpty(t, earlierPaths)
	require.NoError(t, rows.shared.Close())
	tables, err := filepath.Glob(filepath.Join(rows.options.Directory, "*.sst"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(tables[0], 0))
	rows.openStore(vfs.Default)

	rows.loadRows(rowCount) // No value in earlierPaths is live afterwards.
	rows.overwriteRows(rowCount, 100)
	require.Equal(t, storage.DamagePartial, rows.replica.GetDamage())
	paths := rows.listPaths()
	for _, path := range earlierPaths {
		require.NotContains(t, paths, path)
	}
}
