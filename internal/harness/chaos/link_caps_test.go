package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsOfCappedNodeShareOneQueueEachWay(t *testing.T) {
	links, now := cappedLinks{LinkCaps: LinkCaps{MbitPerSecond: 8, Nodes: []uint{1}}}, time.Now()
	sendPacket := func(traffic direction) time.Duration { return links.enqueuePacket(now, traffic, 1000).Sub(now) }
	require.Equal(t, time.Millisecond, sendPacket(direction{1, 2}))
	require.Equal(t, 2*time.Millisecond, sendPacket(direction{1, clientID}))
	require.Equal(t, time.Millisecond, sendPacket(direction{3, 1}))
	require.Zero(t, sendPacket(direction{2, 3}))
	now = now.Add(time.Second)
	require.Equal(t, time.Millisecond, sendPacket(direction{1, 2}))
}
