package rowstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestDebtFollowsTheCheckpointBacklog(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, makeOptions(t), vfs.NewMem())
	opened, _ := store.OpenReplica(0)
	opened.Write([]byte("row"), model.Value{Data: make([]byte, 1000), Exists: true})
	store.commitVersion(opened, 1)
	require.Zero(t, store.shared.checkpointBacklogBytes.Load())
	require.Zero(t, store.GetDebt())
	store.shared.checkpointBacklogBytes.Store(maxCheckpointBacklogBytes / 4 * 3)
	require.InDelta(t, 0.5, store.GetDebt(), 0)
	store.shared.checkpointBacklogBytes.Store(2 * maxCheckpointBacklogBytes)
	require.InDelta(t, 1, store.GetDebt(), 0)
	require.NoError(t, store.shared.Close())
}
