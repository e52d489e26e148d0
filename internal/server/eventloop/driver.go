package eventloop

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// driver is the scheduler.Driver of a Loop.
type driver struct{ *Loop }

func (driver) ReadClock() time.Duration { return readQueueClock() }

func (d driver) UpdateTime() {
	d.Context.SetTime(readClockPair(readClock))
	d.Context.ClusterVersion = d.group.version.GetState().GetActive()
}

func (d driver) CollectInput(isUrgentOnly bool) {
	if !isUrgentOnly || d.inbox.hasUrgentInput.Load() {
		d.inbox.moveInputTo(d.scheduler)
	}
}

func (d driver) SendFrame(node model.NodeID, lane wire.Lane, frame []byte, isUrgent bool) {
	if node == d.group.node {
		d.group.routeFrame(node, frame)
		return
	}
	if lane == wire.LaneControl {
		d.heartbeats.recordFrame(node, frame)
	}
	d.group.network.Send(node, lane, frame)
	if isUrgent {
		d.group.network.FlushLink(node, lane)
	}
}

func (d driver) GetNetworkDelay() time.Duration { return d.group.network.GetQueueDelay() }
