package deadlock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDetectorsShareTheBatchesOfOneTurn(t *testing.T) {
	host := new(scriptedHost)
	options := Options{Scheduler: NewScheduler(host.Schedule)}
	runCount := 0
	for range 2 * maxBatchesPerTurn {
		d := &environment{options: options}
		d.queueJob(1, func() {
			runCount++
			d.queueJob(1, func() { runCount++ })
		})
	}
	closed := &environment{options: options, isClosed: true}
	closed.queueJob(1, func() { t.Error("the job of a closed Detector has run") })
	for turn := 1; turn <= 4; turn++ {
		host.runFor(yieldDelay)
		require.Equal(t, turn*maxBatchesPerTurn, runCount)
	}
	host.runFor(yieldDelay)
	require.Empty(t, options.Scheduler.jobs)
}
