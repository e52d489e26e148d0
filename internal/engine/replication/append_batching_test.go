package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/backbone"
)

// commitEntries proposes one entry after the other for duration, and returns their number and the longest commit latency.
func commitEntries(c *testCluster, leader *testMachine, duration time.Duration) (entryCount int, maxLatency time.Duration) {
	log := &leader.node.host.findReplica(0).log
	for endTime := c.now + duration; c.now < endTime; entryCount++ {
		startTime := c.now
		leader.node.runInput(func() { leader.proposePaddedEntry(100) })
		for lastIndex := log.memory.getLastIndex(); log.getCommitIndex() < lastIndex && c.now < startTime+time.Second; {
			c.runFor(100 * time.Microsecond)
		}
		maxLatency = max(maxLatency, c.now-startTime)
	}
	return entryCount, maxLatency
}

func TestSpareFollowerGetsBatchesAndReplacesAFailedOne(t *testing.T) {
	for followerIndex := range 2 {
		c := newSettledCluster(t, 1, backbone.MaxFullMeshNodes+1, 1)
		c.isLoadStopped = true
		c.runFor(time.Second)
		leader := c.findServingMachine(0)
		host := leader.node.host

		sentCount := host.GetStats().MessagesSent
		entryCount, normalLatency := commitEntries(c, leader, time.Second)
		require.Less(t, int(host.GetStats().MessagesSent-sentCount), entryCount*3/2)

		c.getNode(removeNode(host.findReplica(0).log.membership.Voters, leader.node.id)[followerIndex]).crash()
		laterCount, maxLatency := commitEntries(c, leader, time.Second)
		require.Less(t, maxLatency, 2*normalLatency+host.env.cluster.Timers.Heartbeat/batchesPerHeartbeat)
		require.Greater(t, laterCount, entryCount*3/4)
	}
}
