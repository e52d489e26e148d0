package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseBetweenClockReadingsLeavesNeitherBehind(t *testing.T) {
	for name, isBeforeReading := range map[string]bool{"before the monotonic reading": true, "after the monotonic reading": false} {
		t.Run(name, func(t *testing.T) {
			var resumeMonotonic time.Duration
			var resumeWallTime int64
			monotonic, wallTime := readClockPair(func() time.Duration {
				reading := readClock()
				if resumeWallTime != 0 {
					return reading
				}
				time.Sleep(20 * time.Millisecond)
				resumeMonotonic, resumeWallTime = readClock(), time.Now().UnixNano()
				if isBeforeReading {
					return resumeMonotonic
				}
				return reading
			})
			require.GreaterOrEqual(t, monotonic, resumeMonotonic)
			require.GreaterOrEqual(t, wallTime, resumeWallTime)
		})
	}
}
