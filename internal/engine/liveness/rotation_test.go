package liveness

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationIsBoundedAndReachesEveryCoordinator(t *testing.T) {
	const coordinatorCount, maxCount, holder, undecided, expired = 1000, 100, 500, 7, 8
	var coordinators []uint32
	for coordinator := range uint32(coordinatorCount) {
		coordinators = append(coordinators, coordinator)
	}
	var turns rotation
	pingCounts := map[uint32]int{}
	silentSweeps := map[uint32]int{undecided: 1, expired: SweepsPerTimeout}
	const sweepCount = 2 * coordinatorCount / maxCount
	for range sweepCount {
		selected := turns.selectCoordinators(slices.Clone(coordinators), silentSweeps, map[uint32]bool{holder: true}, maxCount)
		require.Len(t, selected, maxCount+1)
		for _, coordinator := range selected {
			pingCounts[coordinator]++
		}
	}
	require.Len(t, pingCounts, coordinatorCount)
	require.Equal(t, []int{sweepCount, sweepCount}, []int{pingCounts[undecided], pingCounts[expired]})
	require.Greater(t, pingCounts[holder], sweepCount/3)
}
