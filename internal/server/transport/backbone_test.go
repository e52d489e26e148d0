//go:build !race

// The race detector aborts with an internal assertion on the concurrent timers of a synctest bubble.

package transport

import (
	"flag"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

var largeNodeCount = flag.Int("nodes", 60, "size of the large simulated cluster")

// assertLosslessDelivery checks all frames since the last summary.
func (c *simulatedCluster) assertLosslessDelivery(maxDelay time.Duration) {
	c.test.Helper()
	time.Sleep(maxDelay)
	summary := c.takeSummary()
	assert.Equal(c.test, summary.sentCount, summary.deliveredCount)
	assert.Zero(c.test, summary.resetCount)
	assert.LessOrEqual(c.test, summary.maxDelay, maxDelay)
}

func TestLargeClusterStartsColdAndHealsPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaderCount := *largeNodeCount / 5 * 2
		cluster := startSimulatedCluster(t, *largeNodeCount, leaderCount, 3*time.Second)
		leaders := cluster.nodes[:leaderCount]
		sendFrames(leaders, time.Second, 4*time.Second)
		cluster.assertLosslessDelivery(time.Second)
		time.Sleep(10 * time.Second)

		cluster.setCut(func(from, to int) bool { return from%2 != to%2 })
		sendFrames(leaders, time.Second, 2*time.Second)
		time.Sleep(6 * time.Second)
		summary := cluster.takeSummary()
		assert.Equal(t, 2*leaderCount*(leaderCount/2-1), summary.deliveredCount, "frames within each side")
		assert.LessOrEqual(t, summary.maxDelay, time.Second)

		cluster.healAll()
		time.Sleep(time.Second)
		assert.GreaterOrEqual(t, cluster.takeSummary().resetCount, leaderCount*leaderCount/2)
		sendFrames(leaders, time.Second, time.Second)
		cluster.assertLosslessDelivery(500 * time.Millisecond)
		t.Logf("node 1: %+v", leaders[0].GetStats())
	})
}

func TestLargeClusterAvoidsSlowRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount, sendDelay = 10, 150 * time.Millisecond
		leaderCount := *largeNodeCount / 5 * 2
		cluster := startSimulatedCluster(t, *largeNodeCount, leaderCount, 15*time.Second)
		leaders, slowNodes, delays := cluster.nodes[:leaderCount], cluster.nodes[leaderCount:][:slowCount], map[int]time.Duration{}
		sendFrames(leaders, time.Second, time.Second)
		for _, node := range slowNodes {
			delays[int(node.id)] = sendDelay
		}
		cluster.setSendDelays(delays)
		sendFrames(leaders, time.Second, 2*time.Second)
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, cluster.takeSummary().maxDelay, sendDelay)

		for _, node := range slowNodes {
			node.SetSlow(true)
		}
		time.Sleep(time.Second)
		sendFrames(leaders, time.Second, 2*time.Second)
		cluster.assertLosslessDelivery(tickInterval)
	})
}

func TestSlowNodeRelaysWithoutAnotherPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 3, 1, time.Second)
		cluster.nodes[2].SetSlow(true)
		cluster.setCut(func(from, to int) bool { return from+to == 3 })
		sendFrames(cluster.nodes, 100*time.Millisecond, 3*time.Second)
		cluster.assertLosslessDelivery(300 * time.Millisecond)
	})
}

func TestCutThatLeavesNodesConnectedLosesNothing(t *testing.T) {
	for name, isCut := range map[string]func(from, to int) bool{
		"one direction": func(from, to int) bool { return from == 1 && to == 2 },
		"one link":      func(from, to int) bool { return from+to == 3 },
		"star":          func(from, to int) bool { return from != 4 && to != 4 },
		"line":          func(from, to int) bool { return from != to+1 && to != from+1 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startSimulatedCluster(t, 7, 7, 3*time.Second)
				sendFrames(cluster.nodes, 100*time.Millisecond, time.Second)
				cluster.setCut(isCut)
				sendFrames(cluster.nodes, 100*time.Millisecond, 10*time.Second)
				stats := cluster.nodes[0].GetStats()
				assert.Empty(t, stats.UnreachableNodes)
				assert.Positive(t, stats.RelayedLinks)
				cluster.healAll()
				sendFrames(cluster.nodes, 100*time.Millisecond, time.Second)
				cluster.assertLosslessDelivery(300 * time.Millisecond)
				assert.Zero(t, cluster.nodes[0].GetStats().RelayedLinks)
			})
		})
	}
}

func (c *simulatedCluster) selectLane(lane wire.Lane) {
	for _, node := range c.nodes {
		node.lane = lane
	}
}

func TestLargeClusterRelaysTheControlLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaderCount := *largeNodeCount / 5 * 2
		cluster := startSimulatedCluster(t, *largeNodeCount, leaderCount, 15*time.Second)
		cluster.selectLane(wire.LaneControl)
		leaders := cluster.nodes[:leaderCount]
		sendFrames(leaders, 2*time.Second, 6*time.Second)
		cluster.assertLosslessDelivery(200 * time.Millisecond)
		stats := leaders[0].GetStats()
		assert.LessOrEqual(t, stats.OpenConnections, 2*leaders[0].peers.Load().neighborCount)
		t.Logf("node 1: %+v", stats)
	})
}

// The main connections are idle, so they show the cut later than the control connection does.
func TestControlLaneAvoidsACutLinkWithinTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 7, 7, 3*time.Second)
		cluster.selectLane(wire.LaneControl)
		sendFrames(cluster.nodes, 100*time.Millisecond, 2*time.Second)
		assert.True(t, cluster.nodes[0].getLink(2, wire.LaneControl).direct.Load().isWorking())
		cluster.setCut(func(from, to int) bool { return from+to == 3 })
		sendFrames(cluster.nodes, 100*time.Millisecond, 10*time.Second)
		cluster.healAll()
		sendFrames(cluster.nodes, 100*time.Millisecond, time.Second)
		cluster.assertLosslessDelivery(300 * time.Millisecond)
		assert.True(t, cluster.nodes[0].getLink(2, wire.LaneControl).direct.Load().isWorking())
	})
}

// startDistantPair returns nodes 1 and 3 of a cluster in which they are not neighbors.
func startDistantPair(t *testing.T) (*simulatedCluster, []*simulatedNode) {
	cluster := startSimulatedCluster(t, 30, 1, 10*time.Second)
	require.Nil(t, cluster.nodes[0].findConnection(3))
	return cluster, []*simulatedNode{cluster.nodes[0], cluster.nodes[2]}
}

func TestShortcutOpensForSustainedTrafficAndClosesWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, pair := startDistantPair(t)
		sendFrames(pair, 2*time.Second, 10*time.Second)
		assert.Nil(t, pair[0].findConnection(3))
		sendFrames(pair, 100*time.Millisecond, 5*time.Second)
		assert.NotNil(t, pair[0].findConnection(3))
		time.Sleep(idleTicks*tickInterval + time.Second)
		assert.Nil(t, pair[0].findConnection(3))
		sendFrames(pair, time.Second, time.Second)
		cluster.assertLosslessDelivery(20 * simulatedLatency)
	})
}

func TestShortcutReplacesAllLostNeighbors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, pair := startDistantPair(t)
		cluster.setCut(func(from, to int) bool { return min(from, to) == 1 && from+to != 4 })
		sendFrames(pair, time.Second, 10*time.Second)
		time.Sleep(2 * idleTicks * tickInterval)
		cluster.takeSummary()
		sendFrames(cluster.nodes, time.Second, time.Second)
		cluster.assertLosslessDelivery(tickInterval)
	})
}

func TestStoppedNodeIsUnreachableAndItsRestartResetsIdleLink(t *testing.T) {
	for _, downtime := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint(downtime), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, pair := startDistantPair(t)
				sendFrames(pair, time.Second, time.Second)
				cluster.assertLosslessDelivery(2 * tickInterval)
				pair[1].Close()
				for range downtime / time.Second {
					time.Sleep(time.Second)
					assert.False(t, pair[0].routes.distances.isReachable(3))
				}
				assert.True(t, pair[0].routes.distances.isReachable(4))
				for cluster.startNode(3); makeEntry(pair[1].incarnation).matchesIncarnation(cluster.nodes[2].incarnation); cluster.startNode(3) {
					cluster.nodes[2].Close() // only a frame would reveal this restart
				}
				time.Sleep(time.Second)
				assert.True(t, pair[0].routes.distances.isReachable(3))
				assert.Equal(t, 2, cluster.takeSummary().resetCount)
			})
		})
	}
}

func TestNodeListChangesLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oldCount = 30 // one more node changes all groups
		cluster := newSimulatedCluster(t, oldCount+1, 1)
		allNodes := cluster.config.Nodes
		cluster.startNode(oldCount + 1)
		cluster.config = new(*cluster.config)
		cluster.config.Nodes = allNodes[:oldCount]
		for index := range oldCount {
			cluster.startNode(index + 1)
		}
		time.Sleep(5 * time.Second)
		for _, nodeCount := range []int{oldCount + 1, oldCount} {
			for _, node := range cluster.nodes[:oldCount] {
				node.SetPeers(0, allNodes[:nodeCount])
			}
			sendFrames(cluster.nodes, 5*time.Second, 25*time.Second)
			cluster.assertLosslessDelivery(500 * time.Millisecond)
		}
		cluster.nodes[oldCount].Close()
		cluster.nodes[oldCount-1].Close()
		time.Sleep(idleTicks*tickInterval + time.Second)
		stats := cluster.nodes[0].GetStats()
		assert.Equal(t, []model.NodeID{oldCount}, stats.UnreachableNodes)
		assert.Equal(t, cluster.nodes[0].peers.Load().neighborCount, stats.OpenConnections)
	})
}

func TestLatePacketOfPreviousIncarnationIsDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 2, 1, time.Second)
		sendFrames(cluster.nodes, time.Second, time.Second)
		receiver, previousIncarnation := cluster.nodes[0], cluster.nodes[1].incarnation+1
		for _, kind := range []packetKind{kindIncarnation, kindFrames} {
			cluster.nodes[1].findConnection(1).writePacket(&packet{
				kind: kind, source: 2, destination: 1, sourceIncarnation: previousIncarnation, destinationIncarnation: receiver.incarnation,
				sequence: 2, payload: appendFrame(nil, make([]byte, 16)),
			})
		}
		sendFrames(cluster.nodes, time.Second, time.Second)
		cluster.assertLosslessDelivery(tickInterval)
	})
}
