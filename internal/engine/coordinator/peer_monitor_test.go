package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestIsolationNotifiesOnlyOpenSessions(t *testing.T) {
	c := newTestCoordinator()
	var notifiedSessions []string
	openTxn, orphanedTxn := startTestCommit(c, "{0}a", 1), startTestCommit(c, "{0}b", 1)
	openTxn.client.session.NotifyOnIsolation(func() { notifiedSessions = append(notifiedSessions, "open") })
	orphanedTxn.client.session.NotifyOnIsolation(func() { notifiedSessions = append(notifiedSessions, "closed") })
	orphanedTxn.client.session.Close()

	advanceUntil(c, c.IsIsolated)
	require.False(t, orphanedTxn.lifecycle.hasEnded(), "a commit must outlive its session")
	require.Equal(t, []string{"open"}, notifiedSessions)
}

func TestLargeClusterQueriesTheLastSenderOnlyIfAnotherNodeIsSilent(t *testing.T) {
	const nodeCount, lastSender, checkCount = 100, 50, 20
	for _, isOtherSilent := range []bool{false, true} {
		c, queryCount := newTestCoordinator(), 0
		for id := model.NodeID(len(c.Cluster.Nodes) + 1); id <= nodeCount; id++ {
			c.Cluster.Nodes = append(c.Cluster.Nodes, config.Node{ID: id})
		}
		for range checkCount {
			c.ObserveMessage(lastSender, wire.KindCoordinatorDetection)
			c.peers.checkPeers(c.txns)
			require.False(t, c.IsIsolated())
			c.Context.DrainFrames(func(node model.NodeID, _ wire.Lane, _ []byte) {
				if node == lastSender {
					queryCount++
				}
				if node == lastSender || !isOtherSilent {
					c.ObserveAnswer(node)
				}
			})
		}
		require.Equal(t, isOtherSilent, queryCount > 0)
	}
}
