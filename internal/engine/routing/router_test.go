package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// newTestRouter returns the Router of a cluster with one shard, whose preferred leader is node 1.
func newTestRouter(nodeCount int) *Router {
	nodes := make([]config.Node, nodeCount)
	for index := range nodes {
		nodes[index].ID = model.NodeID(index + 1)
	}
	context := &loop.Context{Node: 1, LoopCount: 1}
	context.SetTime(time.Second, 0)
	return New(context, config.New(nodes, 1), nil)
}

// countQueries searches for the shard for tickCount ticks, and returns the number of ticks in which each node was queried.
func countQueries(router *Router, tickCount int) map[model.NodeID]int {
	context, queryCounts := router.context, map[model.NodeID]int{}
	for range tickCount {
		router.Watch(0)
		context.SetTime(context.Now()+tickInterval, 0)
		context.RunTimers()
		context.DrainFrames(func(node model.NodeID, _ wire.Lane, _ []byte) { queryCounts[node]++ })
	}
	return queryCounts
}

func TestFirstLookupQueriesOnlyThePreferredLeader(t *testing.T) {
	require.Equal(t, map[model.NodeID]int{1: 1}, countQueries(newTestRouter(1000), ticksBeforeQuery-1))
}

func TestShortSearchQueriesFewNodes(t *testing.T) {
	require.LessOrEqual(t, len(countQueries(newTestRouter(1000), ticksPerSearchWindow-1)), config.ReplicationFactor+searchWindowNodes)
}

func TestLongSearchQueriesEveryNode(t *testing.T) {
	for _, nodeCount := range []int{5, 11, 17, 64, 1000} {
		require.Len(t, countQueries(newTestRouter(nodeCount), (nodeCount/searchWindowNodes+1)*ticksPerSearchWindow), nodeCount)
	}
}

func TestQueryIsRepeatedAfterAnswerResetOrTimeout(t *testing.T) {
	router, allNodes := newTestRouter(3), map[model.NodeID]int{1: 1, 2: 1, 3: 1}
	require.Equal(t, allNodes, countQueries(router, ticksBeforeRepeat-2))

	router.HandleLeaderInfo(2, &wire.LeaderInfo{})
	router.HandleLinkReset(3)
	require.Equal(t, map[model.NodeID]int{2: 1, 3: 1}, countQueries(router, 1))

	require.Equal(t, allNodes, countQueries(router, 1))
}
