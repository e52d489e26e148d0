package rowstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func TestDelayedCompactionRaisesRateAndBlocksNothing(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, makeOptions(t), vfs.NewMem())
	// A debt that takes days to repay delays every compaction.
	const debtBytes = 1 << 40
	limiter := store.shared.compactionLimiter
	limiter.SetBurst(debtBytes)
	limiter.ReserveN(time.Now(), debtBytes)
	opened, _ := store.OpenReplica(0)
	for version := range compactionDepth + 2*depthPerRateDoubling {
		opened.Write(fmt.Append(nil, version), model.Value{Data: make([]byte, 1000), Exists: true})
		store.commitVersion(opened, version)
	}
	require.Eventually(t, func() bool {
		return store.shared.database.Metrics().Compact.NumInProgress > 0
	}, storagetest.Timeout, time.Millisecond)
	require.Greater(t, float64(limiter.Limit()), float64(minCompactionRate))
	require.True(t, store.ReadRow(opened, "0").Exists)
	store.AwaitCallback(opened.Destroy)
	require.Zero(t, store.shared.GetStats().CompactedBytes)
	require.NoError(t, store.shared.Close())
}
