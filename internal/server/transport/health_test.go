package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestRedialRateIsBoundedWithManyStalledLinks(t *testing.T) {
	const peerCount = 100
	listener := listenOnLoopback(t)
	var dialCount atomic.Int64
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialCount.Add(1)
			_ = accepted.Close()
		}
	}()
	peers := make([]config.Node, peerCount)
	for index := range peers {
		peers[index] = config.Node{ID: model.NodeID(index + 2), PeerAddress: listener.Addr().String()}
	}
	node := startNode(t, newTestCluster(t, false), 1)
	node.SetPeers(peers)
	start := time.Now()
	for _, peer := range peers {
		node.sendFrame(peer.ID, 1, 0)
	}

	const redialCount = 4 * peerCount
	waitUntil(t, func() bool { return dialCount.Load() >= peerCount+redialCount })
	require.Greater(t, time.Since(start), redialCount/redialsPerTick*tickInterval/2)
}

func TestRedialRateGrowsWithNewConnections(t *testing.T) {
	const linkCount = 1000
	var budget redialBudget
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
