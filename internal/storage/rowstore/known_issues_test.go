package rowstore

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
	knownissue.ExpectFailure(t, "Value files exceed their bound with mixed compressibility", func(t require.TestingT) {
		const liveBytes = rowCount*largeValueBytes + checkpointCount*maxCompressedBytes
		require.Less(t, rows.shared.values.sumDiskBytes(), int64(2*maxSpaceRatio*liveBytes))
	})
}

func TestReadErrorInAStagedCopyLeavesTheNodeRunning(t *testing.T) {
	t.Parallel()
	var store testStore
	var fatalError error
	var hasFailed atomic.Bool
	options := makeOptions(t)
	options.Fatal = func(err error) { store.Post(func() { fatalError = err }) }
	store = openTestStore(t, options, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/staging/") && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})))
	opened, _ := store.OpenReplica(0)
	isDone := false
	opened.OpenImport().Commit([]byte("imported"), func() { isDone = true })
	store.RunUntil(func() bool { return isDone || fatalError != nil })
	require.NoError(t, store.shared.Close())
	knownissue.ExpectFailure(t, "A read error in a staged replica copy ends the node", func(t require.TestingT) {
		require.NoError(t, fatalError)
	})
}
