package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestLongBackpressureSuppressesNoControlFrame(t *testing.T) {
	t.Parallel()
	var controlCount, mainCount atomic.Int32
	cluster := newTestCluster(t, false)
	sender := startNode(t, cluster, 1)
	receiver := startNode(t, cluster, 2, func(options *Options) {
		options.Handler = frameHandler(func(frame []byte) {
			if wire.Lane(frame[0]) == wire.LaneControl {
				controlCount.Add(1)
			} else {
				mainCount.Add(1)
				<-t.Context().Done()
			}
		})
	})
	sender.setPeerAddress(2, receiver.address)
	sentCount := int32(0)
	sendFrame := func(lane wire.Lane) {
		sender.Send(2, lane, []byte{byte(lane)})
		sender.Flush()
	}
	waitUntil(t, func() bool {
		sendFrame(wire.LaneControl)
		sentCount++
		return sender.getLink(2, wire.LaneControl).direct.Load().canRelayControl()
	})
	sendFrame(wire.LaneMain)
	waitUntil(t, func() bool { return mainCount.Load() == 1 })
	sendFrame(wire.LaneMain)
	for range 3 * blockTicks {
		time.Sleep(tickInterval)
		sendFrame(wire.LaneControl)
		sentCount++
		require.Empty(t, sender.GetStats().BlockedNodes)
	}
	waitUntil(t, func() bool { return controlCount.Load() == sentCount })
}
