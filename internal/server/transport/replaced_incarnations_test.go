package transport

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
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
