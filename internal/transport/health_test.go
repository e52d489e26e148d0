package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/config"
	"github.com/edgechase/edgechase/internal/model"
)

// startFailingPeers returns peerCount peers that close every connection, and their total number of connections.
func startFailingPeers(t *testing.T, firstID model.NodeID, peerCount int) ([]config.Node, *atomic.Int64) {
	listener, dialCount := listenOnLoopback(t), new(atomic.Int64)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialCount.Add(1)
			_ = accepted.Close()
		}
	}()
	peers := make([]config.Node, peerCount)
	for index := range peers {
		peers[index] = config.Node{ID: firstID + model.NodeID(index), PeerAddress: listener.Addr().String()}
	}
	return peers, dialCount
}

// startNodeWithLinks returns a node that has sent one frame to each of peers.
func startNodeWithLinks(t *testing.T, peers []config.Node) *testNode {
	node := startNode(t, newTestCluster(t, false), 1)
	node.SetPeers(peers)
	for _, peer := range peers {
		node.sendFrame(peer.ID, 1, 0)
	}
	return node
}

func TestRedialRateIsBoundedWithManyStalledLinks(t *testing.T) {
	const peerCount = 100
	peers, dialCount := startFailingPeers(t, 2, peerCount)
	start := time.Now()
	startNodeWithLinks(t, peers)

	const redialCount = 4 * peerCount
	waitUntil(t, func() bool { return dialCount.Load() >= peerCount+redialCount })
	require.Greater(t, time.Since(start), redialCount/redialsPerTick*tickInterval/2)
}

func TestIdleLinksDoNotDelayTheRedialsOfAnActiveLink(t *testing.T) {
	t.Parallel()
	const idleLinkCount, redialCount = 200, 4
	activePeers, activeDials := startFailingPeers(t, 2, 1)
	idlePeers, idleDials := startFailingPeers(t, 3, idleLinkCount)
	node := startNodeWithLinks(t, append(activePeers, idlePeers...))
	time.Sleep(idleTicks * tickInterval)

	activeDials.Store(0)
	idleDials.Store(0)
	waitUntil(t, func() bool {
		node.sendFrame(2, 1, 0)
		return activeDials.Load() >= redialCount
	})
	require.Positive(t, idleDials.Load())
	// One round-robin order would dial every idle link between two dials of the active one.
	require.Less(t, idleDials.Load(), int64((redialCount-1)*idleLinkCount))
}

func TestRedialRateGrowsWithNewConnections(t *testing.T) {
	const linkCount = 1000
	budget := redialBudget{dialsPerTick: redialsPerTick}
	tickCount := 0
	for connectionCount := 0; connectionCount < linkCount; tickCount++ {
		budget.refillForTick(linkCount, uint64(connectionCount))
		connectionCount += budget.remaining
	}
	require.LessOrEqual(t, tickCount, 5)
}

func TestRedialsDoNotStarveASlowPath(t *testing.T) {
	t.Parallel()
	network := &testNetwork{delay: 2 * redialTicks * tickInterval}
	first, second := network.startNodePair(t, false)
	expected := listNumbersThrough(3)
	for _, number := range expected {
		first.sendFrame(2, number, 0)
		second.sendFrame(1, number, 0)
		first.waitForEvent(t, number)
		second.waitForEvent(t, number)
	}
	require.Equal(t, expected, first.getEvents())
	require.Equal(t, expected, second.getEvents())
}
