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
	const rowCount, checkpointCount = 20, 100
	rows, document := openLargeRows(t, vfs.NewMem()), make([]byte, 2*rowCount*largeValueBytes)
	compressedBytes := len(rows.shared.options.Scheduler.AppendFrame(nil, document))
	for index := range checkpointCount {
		rows.replica.Write(fmt.Append(nil, "document", index), model.Value{Data: document, Exists: true})
		for number := range rowCount {
			rows.writeRow(number)
		}
		rows.commitRows()
		liveBytes := rowCount*largeValueBytes + (index+1)*compressedBytes
		require.Less(t, float64(rows.shared.values.sumDiskBytes())/float64(liveBytes), 1.25*maxSpaceRatio, "checkpoint %d", index)
	}
}
