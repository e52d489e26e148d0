package rowstore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestExportEstimateCountsSharedKeyPrefixes(t *testing.T) {
	t.Parallel()
	const rowCount, prefixBytes = 2000, 400
	rows := openLargeRows(t, vfs.NewMem())
	for index := range rowCount {
		rows.replica.Write(fmt.Append(nil, strings.Repeat("k", prefixBytes), index), model.Value{Data: []byte("v"), Exists: true})
	}
	rows.commitRows()
	require.NoError(t, rows.shared.database.Flush())
	export := rows.replica.OpenExport()
	defer export.Close()
	rows.AwaitCallback(func(done func()) { export.ReadChunk(func([]byte, bool, error) { done() }) })
	require.InEpsilon(t, rowCount*prefixBytes, export.EstimateBytes(), 0.1)
}
