package transport

import (
	"sync/atomic"
	"testing"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestBlockedMainLaneDoesNotDelayControlLane(t *testing.T) {
	t.Parallel()
	for name, isRelayed := range map[string]bool{"direct": false, "relayed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var controlCount, mainCount atomic.Int32
			cluster := newTestCluster(t, false)
			first, relay := startNode(t, cluster, 1), startNode(t, cluster, 3)
			second := startNode(t, cluster, 2, func(options *Options) {
				options.Handler = frameHandler(func(frame []byte) {
					if wire.Lane(frame[0]) == wire.LaneControl {
						controlCount.Add(1)
					} else {
						mainCount.Add(1)
						<-t.Context().Done()
					}
				})
			})
			hops := map[*testNode]model.NodeID{first: 2}
			if isRelayed {
				hops = map[*testNode]model.NodeID{first: 3, second: 3}
				first.setPeerAddress(3, relay.address)
				second.setPeerAddress(3, relay.address)
			} else {
				first.setPeerAddress(2, second.address)
			}
			sendFrame := func(lane wire.Lane) {
				first.Send(2, lane, []byte{byte(lane)})
				first.Flush()
			}
			sentCount := int32(0)
			waitUntil(t, func() bool {
				sendFrame(wire.LaneControl)
				sentCount++
				for node, peer := range hops {
					if !node.getLink(peer, wire.LaneControl).direct.Load().canRelayControl() {
						return false
					}
				}
				return true
			})
			waitUntil(t, func() bool { return controlCount.Load() == sentCount })
			sendFrame(wire.LaneMain)
			waitUntil(t, func() bool { return mainCount.Load() == 1 })
			sendFrame(wire.LaneControl)
			waitUntil(t, func() bool { return controlCount.Load() == sentCount+1 })
		})
	}
}
