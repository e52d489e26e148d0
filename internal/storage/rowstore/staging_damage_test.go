package rowstore

import (
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage"
)

// openRowsWithStagingFaults fails one read of a staged table for each unit of the positive faultCount.
func openRowsWithStagingFaults(t *testing.T) (rows *largeRows, faultCount *atomic.Int64) {
	faultCount = new(atomic.Int64)
	rows = openLargeRows(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/staging/") && faultCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	})))
	rows.loadRows(100)
	return rows, faultCount
}

func TestReadErrorInAStagedCopyLeavesTheNodeRunning(t *testing.T) {
	t.Parallel()
	rows, faultCount := openRowsWithStagingFaults(t)
	export, paths := rows.replica.OpenExport(), rows.listPaths()
	rows.writeRow(100)
	target := rows.replica.OpenImport()
	rows.CopyChunks(export, target)
	faultCount.Store(1)
	rows.AwaitCallback(func(done func()) {
		target.Commit([]byte("imported"), func(err error) {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			done()
		})
	})
	require.Equal(t, paths, rows.listPaths())
	require.Equal(t, storage.DamageNone, rows.replica.GetDamage())
	rows.commitRows()
	rows.restartStore()
	rows.requireRows(rows.replica.OpenRowView(), maps.Clone(rows.expected))
}

func TestReadErrorsInStagedCheckpointsAndRemovalsAreRetried(t *testing.T) {
	t.Parallel()
	rows, faultCount := openRowsWithStagingFaults(t)
	rows.writeRow(100)
	faultCount.Store(3)
	rows.commitRows()
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
	faultCount.Store(2)
	rows.AwaitCallback(rows.replica.Destroy)
	rows.requireRows(rows.replica.OpenRowView(), nil)
}
