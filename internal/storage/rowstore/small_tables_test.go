package rowstore

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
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

// blockingFileSystem calls waitForRelease before it creates the output of a compaction.
type blockingFileSystem struct {
	vfs.FS
	waitForRelease func()
}

func (f blockingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		f.waitForRelease()
	}
	return f.FS.Create(name, category)
}

func TestMergeThatOutlastsItsTimeoutAddsNoTables(t *testing.T) {
	t.Parallel()
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	rows := openLargeRows(t, blockingFileSystem{FS: vfs.NewMem(), waitForRelease: func() { <-released }})
	rows.shared.chainCompactionTimeout = time.Millisecond
	for index := range 2*mergedTableCount + 2 {
		rows.writeRow(index)
		rows.commitRows()
	}
	countDeletionTables := func() (tableCount int) {
		for _, table := range rows.shared.listTables() {
			if len(table.Smallest.UserKey) > model.MaxKeyBytes {
				tableCount++
			}
		}
		return tableCount
	}
	require.Eventually(t, func() bool { return countDeletionTables() > 0 }, time.Minute, time.Millisecond)
	time.Sleep(3 * metricsInterval)
	require.Equal(t, 1, countDeletionTables())

	release()
	require.Eventually(t, func() bool { return len(rows.shared.listTables()) < mergedTableCount }, time.Minute, 50*time.Millisecond)
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
}
