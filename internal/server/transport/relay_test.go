package transport

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

func (n *testNode) sendBulkFrame(number uint64) {
	n.Send(2, wire.LaneBulk, binary.LittleEndian.AppendUint64(make([]byte, 1<<20), number))
	n.Flush()
}

func TestRelayCarriesBothLanesAndIsReplacedWithoutLoss(t *testing.T) {
	t.Parallel()
	const frameCount = 1000
	cluster := newTestCluster(t, true)
	first, second, relay, replacement := startNode(t, cluster, 1), startNode(t, cluster, 2), startNode(t, cluster, 3), startNode(t, cluster, 3)
	first.setPeerAddress(3, relay.address)
	second.setPeerAddress(3, relay.address)
	exchangeFrames(t, first, second, frameCount)
	require.Equal(t, 1, first.GetStats().RelayedLinks)

	first.setPeerAddress(3, replacement.address)
	second.setPeerAddress(3, replacement.address)
	relay.Close()
	first.sendBulkFrame(frameCount + 1)
	second.waitForEvent(t, frameCount+1)
	require.Equal(t, listNumbersThrough(frameCount+1), second.getEvents())
	require.Positive(t, replacement.GetStats().ForwardedPackets)
}

func TestIdleBulkLinkLearnsOfRestartBeforeItsNextFrame(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, false)
	restarted, second, first := startNode(t, cluster, 2), startNode(t, cluster, 2), startNode(t, cluster, 1)
	first.setPeerAddress(2, second.address)
	first.sendBulkFrame(1)
	waitUntil(t, func() bool { return first.GetStats().QueuedBytes == 0 })
	first.setPeerAddress(2, restarted.address)
	second.Close()
	bulk := first.getLink(2, wire.LaneBulk)
	waitUntil(t, func() bool {
		bulk.mutex.Lock()
		defer bulk.mutex.Unlock()
		return bulk.peerIncarnation == restarted.incarnation
	})
	first.sendBulkFrame(2)
	restarted.waitForEvent(t, 2)
}
