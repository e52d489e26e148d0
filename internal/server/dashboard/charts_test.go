package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestWaitersHaveAGapWhereAShardIsOmittedOrCountedTwice(t *testing.T) {
	const shardCount = 6
	makeSample := func(waiterCount, countedShards uint64) admin.ActivitySample {
		return admin.ActivitySample{admin.ActivityWaiters: waiterCount, admin.ActivityShards: countedShards}
	}
	samples := []admin.ActivitySample{makeSample(100, 6), makeSample(100, 6), makeSample(200, 8), makeSample(100, 6), makeSample(0, 4)}
	require.Equal(t, chart{Title: "Waiting transactions", Latest: "100", Maximum: "100", Path: "M120,0.0 h-1 L119,0.0 h-1 M117,0.0 h-1 "},
		makeCharts(samples, len(samples)-1, shardCount)[admin.ActivityWaiters])
	require.Equal(t, "unknown", makeCharts(samples[4:], 1, shardCount)[admin.ActivityWaiters].Latest)
}
