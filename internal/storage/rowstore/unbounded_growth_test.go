package rowstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestTablesOfStrictlyAscendingKeysAreMerged(t *testing.T) {
	t.Parallel()
	const checkpointCount = 200
	rows := openLargeRows(t, vfs.NewMem())
	for number := range checkpointCount {
		rows.writeRow(number)
		rows.commitRows()
	}
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
	levels, err := rows.shared.database.SSTables()
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "A shard whose only writes are inserts of strictly ascending keys", func(t require.TestingT) {
		require.Less(t, len(levels[len(levels)-1]), checkpointCount/2)
	})
}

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
	knownissue.ExpectFailure(t, "A node always restarts before it has examined all rows of a shard", func(t require.TestingT) {
		require.Less(t, rows.getSpaceRatio(), 1.25*maxSpaceRatio)
	})
}
