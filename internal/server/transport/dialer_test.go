package transport

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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

// The receipts for the receiver's own frames wait behind the long frame, which a new connection would start again.
func TestLongFrameOnASlowLinkCausesNoRedial(t *testing.T) {
	t.Parallel()
	const proxyBufferBytes, proxyDelay = 16 << 10, 5 * time.Millisecond
	const frameBytes = int(5*redialTicks*tickInterval/proxyDelay) * proxyBufferBytes
	first, second := (&testNetwork{delay: proxyDelay}).startNodePair(t, false)
	for number, nodes := range map[uint64][2]*testNode{1: {first, second}, 3: {second, first}} {
		sender, receiver := nodes[0], nodes[1]
		sender.sendFrame(receiver.options.Node, number, 0)
		receiver.waitForEvent(t, number)
		sender.sendFrame(receiver.options.Node, number+1, frameBytes)
		waitUntil(t, func() bool {
			receiver.sendFrame(sender.options.Node, math.MaxUint64, 0)
			return slices.Contains(receiver.getEvents(), number+1)
		})
		require.NotContains(t, receiver.getEvents(), uint64(resetEvent))
	}
}
