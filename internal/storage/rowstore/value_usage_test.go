package rowstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestValueFilesStayBoundedWithMixedCompressibility(t *testing.T) {
	t.Parallel()
	const rowCount, checkpointCount, maxCompressedBytes = 20, 100, 100
	rows := openLargeRows(t, vfs.NewMem())
	for index := range checkpointCount {
		rows.replica.Write(fmt.Append(nil, "document", index), model.Value{Data: make([]byte, 2*rowCount*largeValueBytes), Exists: true})
		for number := range rowCount {
			rows.writeRow(number)
		}
		rows.commitRows()
	}
	const liveBytes = rowCount*largeValueBytes + checkpointCount*maxCompressedBytes
	require.Less(t, rows.shared.values.sumDiskBytes(), int64(2*maxSpaceRatio*liveBytes))
	t.Run("without the garbage of the last sweeps", func(t *testing.T) {
		knownissue.ExpectFailure(t, "Fast overwrites of large values in a small shard", func(t require.TestingT) {
			require.Less(t, rows.shared.values.sumDiskBytes(), int64(1.25*maxSpaceRatio*liveBytes))
		})
	})
}
