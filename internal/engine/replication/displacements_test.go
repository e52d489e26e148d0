package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestDisplacementFollowsItsSubstituteAndDoublesAfterARelapse(t *testing.T) {
	const delayTicks = 10
	var list displacementList
	countTicksUntilDue := func(desired ...model.NodeID) (tickCount int) {
		for ; list.findDue() == nil && len(list) > 0; tickCount++ {
			list.runTick(desired)
		}
		return tickCount
	}
	list.recordMove(3, 4, reasonSilent, delayTicks)
	require.Empty(t, list)
	list.recordMove(3, 4, reasonLagging, delayTicks)
	list.recordMove(4, 5, reasonLagging, delayTicks)
	require.Equal(t, delayTicks, countTicksUntilDue(1, 2, 5))
	require.Equal(t, &displacement{Node: 3, Substitute: 5}, list.findDue())

	list.recordMove(5, 3, reasonReturn, delayTicks)
	list.recordMove(3, 4, reasonLagging, delayTicks)
	require.Equal(t, 2*delayTicks, countTicksUntilDue(1, 2, 4))
	list.runTick([]model.NodeID{1, 2, 6}) // an operator has moved the shard
	require.Empty(t, list)
}
