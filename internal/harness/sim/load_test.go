package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadBelowCapacityPassesAndIsDeterministic(t *testing.T) {
	t.Parallel()
	load := NewLoadCase()
	load.LoadPercent, load.Seconds, load.TargetRate = 50, 2, 500
	result := RunLoad(load, Options{}, nil)
	require.NoError(t, result.Err())
	require.InEpsilon(t, load.TargetRate, result.Capacity, 0.3)
	require.NotZero(t, result.Cycles.Count)
	require.Equal(t, result, RunLoad(load, Options{}, nil))
}
