package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/edgechase/edgechase/internal/verify/history"
)

func TestThroughputRecoveryIgnoresIsolatedBurst(t *testing.T) {
	commitCounts := []int{100, 100, 100, 100, 100, 0, 120, 0, 0, 40, 300, 240, 100, 100, 100, 100, 0, 0}
	timeline := commitTimeline{}
	for bucket, commitCount := range commitCounts {
		timeline[int64(bucket)] = commitCount
	}
	faults := []FaultResult{{Fault: history.Fault{StartTime: 1_200_000}}, {Fault: history.Fault{StartTime: 3_900_000}}}
	timeline.measureRecoveries(faults, time.UnixMilli(0), time.UnixMilli(4500))
	assert.Equal(t, Milliseconds(2750-1200), faults[0].ThroughputRecovery)
	assert.Zero(t, faults[1].ThroughputRecovery, "the load ended first")
}
