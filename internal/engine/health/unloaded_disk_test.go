package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// runLongSyncs makes each sync of the Raft log of n take two ticks.
func (c *testCluster) runLongSyncs(n *testNode, duration time.Duration) {
	for range duration / (2 * tickInterval) {
		n.raftLogSyncs.RecordStart(c.now)
		c.runFor(2 * tickInterval)
		n.raftLogSyncs.RecordCompletion(c.now)
	}
}

func TestSaturatedDiskIsSlowOnlyIfItIsSlowWithoutLoad(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster, *testNode){
		"long latency":      func(_ *testCluster, n *testNode) { n.diskLatency = 50 * time.Millisecond },
		"frozen":            func(_ *testCluster, n *testNode) { n.diskLatency = time.Hour },
		"stalled event log": func(c *testCluster, n *testNode) { n.eventLogSyncs.RecordStart(c.now) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			saturated := c.getNode(1)
			saturated.diskLatency = 4 * time.Millisecond
			c.runLongSyncs(saturated, 10*time.Second)
			require.Len(t, c.listNodes(Healthy), 3)
			require.LessOrEqual(t, saturated.probeCount, 25, "two a second of the latency, and one in two seconds of the bandwidth")
			require.Zero(t, c.getNode(2).probeCount)

			injectFault(c, saturated)
			c.runLongSyncs(saturated, 2*time.Second)
			require.Equal(t, []model.NodeID{1}, c.listNodes(Avoided))
			require.Equal(t, SyncLatency, saturated.GetStatus().Reason)
		})
	}
}
