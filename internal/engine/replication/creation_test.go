package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
