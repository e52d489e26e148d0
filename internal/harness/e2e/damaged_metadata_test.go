package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/storage/chunk"
)

// damageMetadata inverts a bit in the block with the first copy of the checkpoint metadata of shard 0, in each table that ends with the second.
func (f *damageFixture) damageMetadata(t *testing.T) {
	metadataKeySuffix := []byte{0, 0, 0, 0, chunk.RecordSpace + 1, 2}
	paths, err := filepath.Glob(filepath.Join(f.GetNodeDirectory(1), tablePattern))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var table objstorage.MemObj
		require.NoError(t, table.Write(bytes.Clone(content)))
		reader, err := sstable.NewReader(t.Context(), &table, sstable.ReaderOptions{})
		require.NoError(t, err)
		layout, err := reader.Layout()
		require.NoError(t, err)
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		require.NoError(t, err)
		if last := iterator.Last(); last != nil && bytes.Equal(last.K.UserKey[1:], metadataKeySuffix) {
			copyOffset := layout.Data[len(layout.Data)-1].Offset
			metadata, _, err := last.Value(nil)
			require.NoError(t, err)
			content[bytes.LastIndex(content[:copyOffset], metadata)] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		require.NoError(t, iterator.Close())
		require.NoError(t, reader.Close())
	}
}

// The commit's record is in a later, intact table. Its scan also reads the damaged block, whose key range includes every later record.
func TestLookupFindsACommitAfterDamageToTheMetadataOfASoleCopy(t *testing.T) {
	t.Parallel()
	const key = "{0}later"
	f := startDamageFixture(t, 1, 2)
	require.NoError(t, f.StopNodes(1))
	f.damageMetadata(t)
	require.NoError(t, f.StartNodes(1))
	f.waitForStatus(t, 1, func(status *admin.NodeStatus) bool {
		return status.Replication.DamagedReplicas == 1 && len(status.ServingShards) == f.Config.ShardCount
	})
	options := f.loadOptions(t)
	options.OutcomeTimeout = 2 * time.Second
	f.store = connectClient(t, options)
	txn := beginWriter(t, f.store, "later", key)
	require.NoError(t, txn.Commit(t.Context()))
	placement, err := f.admin.GetPlacement(t.Context(), 1)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		f.putRows(t, makeFiller, "{1}filler") // A full log makes all shards checkpoint.
		current, err := f.admin.GetPlacement(t.Context(), 1)
		return err == nil && current.Replicas[0].CheckpointIndex >= placement.Replicas[0].CommitIndex
	}, testTimeout, pollInterval)

	isCommitted, err := f.store.LookUpOutcome(t.Context(), txn.ID(), key)
	require.True(t, isCommitted || err != nil, "the lookup denies the commit")
	knownissue.ExpectFailure(t, "A damaged block of metadata in a sole copy", func(t require.TestingT) { require.NoError(t, err) })
}
