package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNetworkQueueDelayPacesIterationsAndCountsAsQueueDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, step := range []struct {
			queueDelay, expectedInterval time.Duration
		}{
			{time.Millisecond, 0},
			{8 * time.Millisecond, 4 * time.Millisecond},
			{time.Second, 10 * time.Millisecond},
		} {
			group, _, network := newManualGroup(1)
			network.queueDelay.Store(int64(step.queueDelay))
			start := readQueueClock()
			group.Loops[0].runIteration()
			group.Loops[0].paceIteration()
			require.Equal(t, step.expectedInterval, readQueueClock()-start)
			group.Loops[0].runIteration()
			require.Equal(t, step.queueDelay, group.Loops[0].Context.QueueDelay())
		}
	})
}
