package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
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

func TestLaggingNodeKeepsItsReplicasForAsLongAsTheyTakeToMove(t *testing.T) {
	for shardBytes, expectedDelay := range map[int64]time.Duration{1: 25 * time.Second, 16 << 20: 100 * time.Second, 25 << 30: 5 * time.Minute} {
		r := rebuilder{env: &environment{cluster: config.NewDefault()}, holds: &holdPlanner{shardBytes: shardBytes}}
		lagging := follower{lagTrend: lagTrend{isStuck: true}, health: health.Avoided, acknowledgedSendTime: 1}
		for tickCount := range r.env.countTicks(expectedDelay) + 1 {
			require.False(t, r.isStuck(&lagging, 100))
			r.env.avoidances.recordFollower(&lagging, tickCount)
		}
		require.True(t, r.isStuck(&lagging, 100))
	}
}

func TestOnlyAFollowerThatStaysFarBehindIsStuck(t *testing.T) {
	// The leader commits 100 entries in each tick.
	for name, test := range map[string]struct {
		initialLag, entriesPerTick uint64
		isStuck                    bool
	}{"late": {200, 100, false}, "slow": {0, 40, true}, "frozen": {0, 0, false}, "catching up": {5000, 200, false}, "level": {5000, 100, true}} {
		lagging := follower{health: health.Avoided, acknowledgedSendTime: 1}
		for tickCount := range uint64(3*lagWindowTicks + 1) {
			lagging.matchIndex = tickCount * test.entriesPerTick
			lagging.lagTrend.runTick(&lagging, test.initialLag+tickCount*100)
		}
		require.Equal(t, test.isStuck, lagging.lagTrend.isStuck, name)
	}
}
