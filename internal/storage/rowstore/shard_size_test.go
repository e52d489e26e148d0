package rowstore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestMeasuredSizeCountsTablesAndValueFiles(t *testing.T) {
	t.Parallel()
	const totalBytes = 1 << 20
	for _, valueBytes := range []int{100, 4000} {
		rows, random := openLargeRows(t, vfs.NewMem()), rand.NewChaCha8([32]byte{})
		for index := range totalBytes / valueBytes {
			value := model.Value{Data: make([]byte, valueBytes), Exists: true}
			_, _ = random.Read(value.Data)
			rows.replica.Write(fmt.Append(nil, index), value)
		}
		rows.commitRows()
		require.NoError(t, rows.shared.database.Flush())
		rows.AwaitCallback(func(done func()) {
			rows.replica.MeasureBytes(func(byteCount int64) {
				require.InEpsilon(t, totalBytes, byteCount, 0.3)
				done()
			})
		})
	}
}
