package rowstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Each run overwrites a tenth of the rows, at the end of the key range, and sweeps about four fifths of them.
func TestValueFilesAreCollectedAcrossFrequentRestarts(t *testing.T) {
	t.Parallel()
	const rowCount, writtenRowCount, restartCount = 500, 50, 30
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(rowCount)
	for range restartCount {
		rows.restartStore()
		rows.shared.minSweptRows = 3 // in proportion to the small shard
		for number := range writtenRowCount {
			rows.writeRow(rowCount - 1 - number)
		}
		rows.commitRows()
	}
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
	require.Less(t, rows.getSpaceRatio(), 1.25*maxSpaceRatio)
}
