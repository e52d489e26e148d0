package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNetworkQueueDelayPacesIterationsAndThenCountsAsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, step := range []struct {
			queueDelay, expectedInterval time.Duration
			isOverloaded                 bool
		}{
			{time.Millisecond, 0, false},
			{8 * time.Millisecond, 4 * time.Millisecond, false},
			{time.Second, maxPacingInterval, true},
		} {
			group, _, network := newManualGroup(1)
			network.queueDelay.Store(int64(step.queueDelay))
			start := readQueueClock()
			group.Loops[0].lastWakeTime = start
			group.Loops[0].paceIteration()
			require.Equal(t, step.expectedInterval, readQueueClock()-start)
			require.Equal(t, step.isOverloaded, group.IsOverloaded())
		}
	})
}
