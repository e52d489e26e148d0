package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestActiveLoopsFollowTheirWork(t *testing.T) {
	selector := newLoopSelector(make([]*eventLoop, 8))
	var elapsed, busyTime time.Duration
	runIntervals := func(count int, demand float64) int {
		for range count {
			elapsed += utilizationInterval
			busyTime += time.Duration(min(demand, float64(selector.activeCount)) * float64(utilizationInterval))
			selector.addSample(elapsed, busyTime)
		}
		return selector.activeCount
	}
	require.Equal(t, 7, runIntervals(1, 0.1))
	require.Equal(t, 1, runIntervals(10, 0.1))
	require.Equal(t, 5, runIntervals(3, 2.9))
	require.Equal(t, 8, runIntervals(1, 100))
}
