package rowstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestValueFilesBesideManySmallRowsStayBounded(t *testing.T) {
	t.Parallel()
	const smallRowCount, smallRowBytes, largeRowCount = 100_000, 32, 200
	rows := openLargeRows(t, vfs.NewMem())
	rows.shared.minSweptRows = 512 // in proportion to the small checkpoints
	for number := range smallRowCount {
		key := fmt.Sprintf("small%011d", number)
		rows.expected[key] = []byte(key)
		rows.replica.Write([]byte(key), model.Value{Data: rows.expected[key], Exists: true})
	}
	var peakBytes int64
	for range 60 {
		for number := range largeRowCount {
			rows.writeRow(number)
		}
		rows.commitRows()
		peakBytes = max(peakBytes, sumLengths(rows.shared.values.listAllFiles()))
	}
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
	const limitBytes = 3 * largeRowCount * largeValueBytes
	require.Less(t, peakBytes, int64(limitBytes))
}
