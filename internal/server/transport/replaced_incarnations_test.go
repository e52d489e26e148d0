package transport

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestReplacedIncarnationIsRefusedOnEveryLane(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, false)
	peer, replaced, replacement := startNode(t, cluster, 1), startNode(t, cluster, 2), startNode(t, cluster, 2)
	peer.setPeerAddress(2, replaced.address)
	replaced.sendFrame(1, 1, 0)
	peer.waitForEvent(t, 1)
	peer.setPeerAddress(2, replacement.address)
	peer.findConnection(2).closeSocket()
	peer.waitForEvent(t, resetEvent)

	replaced.setPeerAddress(1, peer.address)
	replaced.Send(1, wire.LaneBulk, binary.LittleEndian.AppendUint64(nil, 2))
	replaced.sendFrame(1, 3, 0)
	waitUntil(t, func() bool { return replaced.failure.Load() != nil })
	require.ErrorIs(t, *replaced.failure.Load(), ErrReplaced)
	replaced.Close()

	replacement.sendFrame(1, 4, 0)
	peer.waitForEvent(t, 4)
	require.Equal(t, []uint64{1, resetEvent, 4}, slices.Compact(slices.Clone(peer.getEvents())))
	require.Nil(t, replacement.failure.Load())
}

// restartNode returns the next run of node, with its record of incarnations.
func restartNode(t *testing.T, node *testNode) *testNode {
	node.Close()
	return startNode(t, node.options.Cluster, node.options.Node, func(options *Options) { options.StoredIncarnations = node.ListIncarnations() })
}

// isAcceptedBy sends frames with number until peer has received one, or has refused n. A link may drop frames after a restart.
func (n *testNode) isAcceptedBy(t *testing.T, peer *testNode, number uint64) bool {
	n.setPeerAddress(peer.options.Node, peer.address)
	waitUntil(t, func() bool {
		n.sendFrame(peer.options.Node, number, 0)
		return slices.Contains(peer.getEvents(), number) || n.failure.Load() != nil
	})
	return slices.Contains(peer.getEvents(), number)
}

// disconnectFrom keeps n running, as on a machine that is cut off.
func (n *testNode) disconnectFrom(t *testing.T, peer *testNode) {
	n.SetPeers(0, nil)
	waitUntil(t, func() bool {
		connection := peer.findConnection(n.options.Node)
		if connection != nil {
			connection.closeSocket()
		}
		return connection == nil
	})
}

func TestReplacedIncarnationIsRefusedAfterARestartOfItsPeer(t *testing.T) {
	t.Parallel()
	for name, restartsBeforeReplacement := range map[string]bool{"one run has met both": false, "no run has met both": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, false)
			peer, replaced, replacement := startNode(t, cluster, 1), startNode(t, cluster, 2), startNode(t, cluster, 2)
			require.True(t, replaced.isAcceptedBy(t, peer, 1))
			replaced.disconnectFrom(t, peer)
			if restartsBeforeReplacement {
				peer = restartNode(t, peer)
			}
			require.True(t, replacement.isAcceptedBy(t, peer, 2))
			replacement.SetPeers(0, nil)
			peer = restartNode(t, restartNode(t, peer))

			require.False(t, replaced.isAcceptedBy(t, peer, 3))
			require.ErrorIs(t, *replaced.failure.Load(), ErrReplaced)
			replaced.Close()
			require.True(t, replacement.isAcceptedBy(t, peer, 4))
		})
	}
}

func TestStoredIncarnationsRefuseNoCurrentProcess(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, false)
	peer, node := startNode(t, cluster, 1), startNode(t, cluster, 2)
	require.True(t, node.isAcceptedBy(t, peer, 1))
	oldRecord := peer.ListIncarnations()
	oldRecord[model.MaxNodeID+1] = PeerIncarnations{Accepted: []uint64{1}}
	peer = restartNode(t, peer)
	require.True(t, node.isAcceptedBy(t, peer, 2), "the same process")
	node.Close()
	node, peer = startNode(t, cluster, 2), restartNode(t, peer)
	require.True(t, node.isAcceptedBy(t, peer, 3), "a process with an empty directory")
	peer.Close()
	peer = startNode(t, cluster, 1, func(options *Options) { options.StoredIncarnations = oldRecord })
	require.True(t, node.isAcceptedBy(t, peer, 4), "a peer with an old copy of its directory")
	require.Nil(t, peer.failure.Load())
}

func TestReplacedIncarnationIsRefusedByAPeerWithAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, false)
	peer, replaced, replacement := startNode(t, cluster, 1), startNode(t, cluster, 2), startNode(t, cluster, 2)
	require.True(t, replaced.isAcceptedBy(t, peer, 1))
	replaced.SetPeers(0, nil)
	peer.Close()
	peer = startNode(t, cluster, 1)
	require.True(t, replacement.isAcceptedBy(t, peer, 2))
	replacement.disconnectFrom(t, peer)
	require.False(t, replaced.isAcceptedBy(t, peer, 3))
	require.ErrorIs(t, *replaced.failure.Load(), ErrReplaced)
	replaced.Close()
	require.True(t, replacement.isAcceptedBy(t, peer, 4))
}

// Both ends see the same packets as without a replacement.
func TestReplacedIncarnationIsRefusedByAPeerThatHasNotMetItsSuccessor(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, false)
	peer, replaced, replacement := startNode(t, cluster, 1), startNode(t, cluster, 2), startNode(t, cluster, 2)
	require.True(t, replaced.isAcceptedBy(t, peer, 1))
	replaced.disconnectFrom(t, peer)
	require.True(t, replacement.isAcceptedBy(t, peer, 2))
	replacement.SetPeers(0, nil)
	peer.Close()
	isAccepted := replaced.isAcceptedBy(t, startNode(t, cluster, 1), 3)
	knownissue.ExpectFailure(t, "a replaced process meets a peer that has no record of it", func(t require.TestingT) {
		require.False(t, isAccepted)
	})
}
