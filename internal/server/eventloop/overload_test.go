package eventloop

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// recordDelays returns whether the load is at least excessive after each iteration. They end interval apart.
func recordDelays(detector *overloadDetector, interval time.Duration, delays ...time.Duration) (results []bool) {
	for _, delay := range delays {
		results = append(results, detector.recordIteration(detector.lastIteration+interval, delay) >= loop.LoadExcessive)
	}
	return results
}

func TestStallAndItsBacklogAreNotOverload(t *testing.T) {
	const stall = 2 * time.Second
	var detector overloadDetector
	for range 20 {
		require.Equal(t, []bool{false}, recordDelays(&detector, stall, stall))
		for delay := stall; delay > 0; { // the backlog drains at 80% utilization
			delay -= maxInputTime / 4
			require.Equal(t, []bool{false}, recordDelays(&detector, maxInputTime, delay))
		}
		recordDelays(&detector, onsetDuration, 0)
	}
}

func TestBurstIsNotOverload(t *testing.T) {
	var detector overloadDetector
	for delay := time.Duration(0); delay < onsetDuration; delay += maxInputTime {
		require.Equal(t, []bool{false}, recordDelays(&detector, maxInputTime, delay))
	}
}

func TestStandingQueueIsOverloadUntilItDrains(t *testing.T) {
	var detector overloadDetector
	// On a saturated machine the inbox is intermittently empty, because its producers wait for a core.
	mostlyHigh := []time.Duration{2 * onsetDelay, 2 * onsetDelay, 2 * onsetDelay, 0}
	require.Contains(t, recordDelays(&detector, maxInputTime, slices.Repeat(mostlyHigh, 100)...), true)
	require.Equal(t, []bool{true, false}, recordDelays(&detector, maxInputTime, onsetDelay, queuedDelay))
	require.Equal(t, []bool{false, false}, recordDelays(&detector, episodeDuration, 0, 2*onsetDelay), "the episode has ended")
}

func TestLoadRisesByLevelsAndSaturationEndsFirst(t *testing.T) {
	var detector overloadDetector
	for _, step := range []struct {
		delay, duration time.Duration
		expected        loop.Load
	}{
		{2 * onsetDelay, onsetDuration / 2, loop.LoadQueued},
		{2 * onsetDelay, time.Second, loop.LoadExcessive},
		{2 * onsetDelay, time.Second, loop.LoadSaturated},
		{onsetDelay, 2 * time.Second, loop.LoadExcessive},
		{2 * onsetDelay, time.Second, loop.LoadExcessive},
		{queuedDelay, 0, loop.LoadNormal},
	} {
		recordDelays(&detector, maxInputTime, slices.Repeat([]time.Duration{step.delay}, int(step.duration/maxInputTime))...)
		require.Equal(t, step.expected, detector.recordIteration(detector.lastIteration, step.delay), "%+v", step)
	}
}

func TestOldBacklogGetsLongerIterations(t *testing.T) {
	for age, expectedTime := range map[time.Duration]time.Duration{0: maxInputTime, 2 * catchUpDelay: maxCatchUpTime} {
		synctest.Test(t, func(t *testing.T) {
			group, _, _ := newManualGroup(1)
			for range 100 {
				group.Loops[0].Post(func() { time.Sleep(time.Millisecond) })
			}
			time.Sleep(age)
			start := time.Now()
			group.Loops[0].runIteration()
			require.Equal(t, expectedTime, time.Since(start))
		})
	}
}
