package transport

import (
	"testing"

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
