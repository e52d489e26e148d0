package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestSubstituteLeaderIsANodeThatLeadsNoOtherShard(t *testing.T) {
	const nodeCount, shardCount = 18, 8
	const occupiedFollower, freeFollower = model.NodeID(7), model.NodeID(13)
	for name, removeLeader := range map[string]func(*testNode){
		"crash": (*testNode).crash,
		"drain": func(n *testNode) { n.host.SetDraining(true) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				c := newSettledCluster(t, seed, nodeCount, shardCount)
				require.Equal(t, []model.NodeID{1, occupiedFollower, freeFollower}, c.config.GetInitialReplicas(0))
				c.runFor(time.Second)
				removeLeader(c.getNode(1))
				c.runFor(2 * minHealthyTicks * c.config.Timers.Heartbeat)
				require.Equal(t, freeFollower, c.findServingMachine(0).node.id)
				require.Equal(t, uint64(1), c.getNode(occupiedFollower).host.GetStats().ElectionsWon)
			}
		})
	}
}
