package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

func createAllShards(host *Host) {
	for _, shard := range host.ListUncreatedShards() {
		host.CreateShard(shard)
	}
}

func TestStartWithoutDisksCreatesNoShard(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 6} {
		c := newCheckpointedCluster(t, nodeCount, 2)
		c.skipsCreation = true
		var originalDisks []testDisk
		for _, node := range c.nodes {
			node.crash()
			originalDisks, node.disk = append(originalDisks, node.disk), newTestDisk()
		}
		c.runFor(time.Second) // drops the frames in flight
		for _, node := range c.nodes {
			node.start()
		}
		c.runFor(10 * time.Second)
		stats := c.sumStats()
		require.Zero(t, stats.Leaders)
		require.Equal(t, stats.Replicas, stats.UncreatedReplicas)

		for index, node := range c.nodes {
			node.restartWithDisk(originalDisks[index])
		}
		c.requireConvergence()
		require.Zero(t, c.sumStats().UncreatedReplicas)
	}
}

// A voter that crashed before its first sync would look like a lost disk, and one real loss would then stop the shard.
func TestFirstElectionWaitsForTheFirstSyncOfEachVoter(t *testing.T) {
	for stalledID := model.NodeID(1); stalledID <= 3; stalledID++ {
		c := newTestCluster(t, 1, 3, 1)
		stalled := c.getNode(stalledID)
		stalled.disk.log.SetStalled(true)
		c.waitUntil(5*time.Second, func() bool { return stalled.host.findReplica(0).recovery.phase == rejoin.PhaseComplete })
		c.runFor(2 * time.Second)
		require.Zero(t, c.sumStats().ElectionsWon, "node %d is stalled", stalledID)
		stalled.disk.log.SetStalled(false)
		c.requireConvergence()
	}
}
