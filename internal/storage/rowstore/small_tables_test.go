package rowstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTablesOfStrictlyOrderedKeysAreMerged(t *testing.T) {
	t.Parallel()
	const checkpointCount = 200
	for name, getRowNumber := range map[string]func(index int) int{
		"ascending":  func(index int) int { return index },
		"descending": func(index int) int { return checkpointCount - index },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fileSystem := vfs.NewMem()
			rows := openLargeRows(t, fileSystem)
			for index := range checkpointCount {
				rows.writeRow(getRowNumber(index))
				rows.commitRows()
			}
			// Level 0 also has the tables of the latest records.
			require.Eventually(t, func() bool { return len(rows.shared.listTables()) < mergedTableCount+maxChainTables }, time.Minute, 50*time.Millisecond)
			rows.requireRows(rows.replica.OpenRowView(), rows.expected)
			require.NoError(t, rows.shared.Close())
			rows.openStore(fileSystem)
			rows.requireRows(rows.replica.OpenRowView(), rows.expected)
		})
	}
}
