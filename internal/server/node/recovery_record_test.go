package node_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/server/node"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func TestLongRecoveryIsRecordedWithItsEnd(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startCluster(t)
	waitForDurations := func(matches func(time.Duration) bool) {
		require.Eventually(t, func() bool {
			var recoveries []eventlog.Recovery
			content, _ := os.ReadFile(filepath.Join(cluster.GetNodeDirectory(3), node.EventsDirectoryName, eventlog.RecoveriesFileName))
			if json.Unmarshal(content, &recoveries) != nil {
				return false
			}
			durations := recoveries[len(recoveries)-1].Durations
			return len(durations) == shardCount && matches(durations[0])
		}, testTimeout, 20*time.Millisecond)
	}
	require.NoError(t, cluster.KillNodes(1, 2, 3))
	require.NoError(t, cluster.StartNodes(3)) // It cannot recover without the others.
	waitForDurations(func(duration time.Duration) bool { return duration == 0 })
	require.NoError(t, cluster.StartNodes(1, 2))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	waitForDurations(func(duration time.Duration) bool { return duration >= time.Second })
}
