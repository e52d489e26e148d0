package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueryRotationIsBoundedAndReachesEveryCoordinator(t *testing.T) {
	const coordinatorCount, maxCount, holder, undecided, expired = 1000, 100, 500, 7, 8
	var coordinators []uint32
	for coordinator := range uint32(coordinatorCount) {
		coordinators = append(coordinators, coordinator)
	}
	var rotation queryRotation
	queryCounts := map[uint32]int{}
	silentSweeps := map[uint32]int{undecided: 1, expired: sweepsPerTimeout}
	const sweepCount = 2 * coordinatorCount / maxCount
	for range sweepCount {
		selected := rotation.selectCoordinators(slices.Clone(coordinators), silentSweeps, map[uint32]bool{holder: true}, maxCount)
		require.Len(t, selected, maxCount+1)
		for _, coordinator := range selected {
			queryCounts[coordinator]++
		}
	}
	require.Len(t, queryCounts, coordinatorCount)
	require.Equal(t, []int{sweepCount, sweepCount}, []int{queryCounts[undecided], queryCounts[expired]})
	require.Greater(t, queryCounts[holder], sweepCount/3)
}
