package failover

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeLocations returns two candidates for each node, as a client has for two event loops. The nodes alternate between zones.
func makeLocations(nodeCount int, zones ...string) (locations []Location) {
	for index := range nodeCount {
		location := Location{Position: ComputeNodePosition(fmt.Sprintf("node%d:7401", index)), Zone: zones[index%len(zones)]}
		locations = append(locations, location, location)
	}
	return locations
}

// collectTargets returns the targets that clients with different orders of candidates choose for the transactions of origin.
func collectTargets(candidates []Location, origin Location, isUsable func(Location) bool) map[Location]bool {
	random, targets := rand.New(rand.NewPCG(1, 2)), map[Location]bool{}
	for range 500 {
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		targets[ChooseTarget(candidates, origin, random.IntN, func(l Location) (Location, bool) { return l, l != origin && isUsable(l) })] = true
	}
	return targets
}

func acceptLocation(Location) bool { return true }

func TestTransactionsOfOneNodeMoveToABoundedNumberOfNodes(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{7: 6, 17: MaxTargetNodes, 400: MaxTargetNodes} {
		candidates := makeLocations(nodeCount, "")
		require.Len(t, collectTargets(candidates, candidates[0], acceptLocation), expectedCount)
	}
}

func TestUnusableTargetsAreReplaced(t *testing.T) {
	candidates := makeLocations(100, "")
	origin := candidates[0]
	failed := collectTargets(candidates, origin, acceptLocation)
	replacements := collectTargets(candidates, origin, func(l Location) bool { return !failed[l] })
	require.Len(t, replacements, MaxTargetNodes)
	for location := range replacements {
		require.NotContains(t, failed, location)
	}
	require.Equal(t, map[Location]bool{{}: true}, collectTargets(candidates, origin, func(Location) bool { return false }))
}

func TestZoneOfTheOriginIsTheLastResort(t *testing.T) {
	candidates := makeLocations(100, "east", "west")
	origin := candidates[0]
	for expectedZone, isUsable := range map[string]func(Location) bool{"west": acceptLocation, "east": func(l Location) bool { return l.Zone == "east" }} {
		targets := collectTargets(candidates, origin, isUsable)
		require.Len(t, targets, MaxTargetNodes)
		for location := range targets {
			require.Equal(t, expectedZone, location.Zone)
		}
	}
}
