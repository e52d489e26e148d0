package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func planRounds(seed uint64, nodeCount int) (rounds [][]plannedFault) {
	var nodes []model.NodeID
	for index := range nodeCount {
		nodes = append(nodes, model.NodeID(index+1))
	}
	options := Options{Seed: seed, Kinds: AllKinds, Overlap: true, FaultInterval: time.Second, MaxFaultDuration: time.Second}
	planner := newPlanner(&options, nodes)
	for range 500 {
		rounds = append(rounds, planner.planRound())
	}
	return rounds
}

func TestPlanDependsOnlyOnSeed(t *testing.T) {
	assert.Equal(t, planRounds(1, 5), planRounds(1, 5))
	assert.NotEqual(t, planRounds(1, 5), planRounds(2, 5))
}

func TestPlanUsesEveryKindBeforeRepeating(t *testing.T) {
	var kinds []Kind
	for _, round := range planRounds(1, 5)[:len(AllKinds)] {
		kinds = append(kinds, round[0].kind)
	}
	assert.ElementsMatch(t, AllKinds, kinds)
}

func TestRoundDamagesAtMostOneDiskAndUsesEachNodeOnce(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 200} {
		for _, round := range planRounds(3, nodeCount) {
			diskCount, isUsed := 0, map[model.NodeID]bool{}
			for _, fault := range round {
				for _, id := range fault.nodes {
					require.False(t, isUsed[id])
					isUsed[id] = true
					require.False(t, fault.kind.isNetworkFault() && id > maxProxiedNodeID)
					if fault.kind.isDiskFault() {
						diskCount++
					}
				}
			}
			require.LessOrEqual(t, diskCount, 1)
		}
	}
}
