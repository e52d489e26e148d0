package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScaleCaseKeepsAllPromises(t *testing.T) {
	t.Parallel()
	scale := NewScaleCase()
	scale.NodeCount, scale.ShardCount, scale.Rate, scale.FaultyNodeCount = 20, 8, 120, 1
	result := RunScale(scale, Options{}, nil)
	require.NoError(t, result.Err())
	require.Equal(t, 3, result.Report.ScheduledFaults)
	require.Positive(t, result.Report.DeadlockAborts)
	require.Positive(t, result.Report.KeysReadBack)
	require.Len(t, result.Phases, 2+2*len(scaleFaults))
}

// All replicas need the cluster's history ID from those of shard 0, which could not answer each of them on every tick.
func TestLargeClusterStartsOnSlowMachines(t *testing.T) {
	t.Parallel()
	scale := NewScaleCase()
	scale.NodeCount, scale.ShardCount, scale.PacketMicroseconds = 300, 100, 1000
	w := scale.newWorld(Options{})
	w.startCluster()
	require.Empty(t, w.violations)
}

// The leaders are about 70% busy, so the backlog saturates them, while their followers stay almost idle.
func TestBacklogAfterAHealMakesNoLeaderSlow(t *testing.T) {
	t.Parallel()
	scale := NewScaleCase()
	scale.NodeCount, scale.ShardCount, scale.Rate, scale.PacketMicroseconds, scale.Faults = 30, 12, 900, 400, "partition"
	result := RunScale(scale, Options{}, nil)
	require.NoError(t, result.Err())
	recovery := result.Phases[len(result.Phases)-1]
	require.Greater(t, recovery.CommitRate, float64(scale.Rate))
	require.Less(t, recovery.Cycles.Max, time.Second)
	require.Zero(t, recovery.AvoidedCount)
}
