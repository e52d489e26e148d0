package rowstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestValueFilesStayBoundedWithMixedCompressibility(t *testing.T) {
	t.Parallel()
	const rowCount, checkpointCount, maxCompressedBytes = 20, 100, 100
	rows := openLargeRows(t, vfs.NewMem())
	var peakBytes int64
	for index := range checkpointCount {
		rows.replica.Write(fmt.Append(nil, "document", index), model.Value{Data: make([]byte, 2*rowCount*largeValueBytes), Exists: true})
		for number := range rowCount {
			rows.writeRow(number)
		}
		rows.commitRows()
		peakBytes = max(peakBytes, rows.shared.values.sumDiskBytes())
	}
	const liveBytes = rowCount*largeValueBytes + checkpointCount*maxCompressedBytes
	require.Less(t, peakBytes, int64(1.25*maxSpaceRatio*liveBytes))
}
