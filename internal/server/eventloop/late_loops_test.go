package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type heartbeatMessage struct{ textMessage }

func (*heartbeatMessage) Kind() wire.Kind { return wire.HeartbeatKind }

func TestOnlyTheHeartbeatsOfALateLoopAreRepeated(t *testing.T) {
	const otherNode = peerNode + 1
	group, _, network := newManualGroup(1)
	loop := group.Loops[0]
	loop.heartbeats.repeater = scheduler.NewHeartbeatRepeater(config.Timers{Heartbeat: time.Minute, Election: 5 * time.Minute})
	loop.Context.SendOnLane(peerNode, wire.LaneControl, 1, new(heartbeatMessage))
	loop.Context.SendOnLane(peerNode, wire.LaneControl, 2, new(heartbeatMessage))
	loop.Context.SendOnLane(otherNode, wire.LaneControl, 1, new(textMessage))
	runUntilIdle(loop)
	repeatAfter := func(silence time.Duration) []string {
		network.events = nil
		loop.heartbeats.iterationEnd.Store(int64(readQueueClock() - silence))
		loop.heartbeats.repeatHeartbeats(network)
		return network.events
	}
	require.Empty(t, repeatAfter(-time.Hour))
	require.Empty(t, repeatAfter(time.Hour))
	require.Equal(t, []string{"frame to 2", "flush to 2"}, repeatAfter(2*time.Minute))
}
