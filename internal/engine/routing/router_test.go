package routing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/backbone"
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

func TestSearchQueriesOnlyReplicasAndNeighbors(t *testing.T) {
	for _, nodeCount := range []int{5, 16, 1000} {
		router := newTestRouter(nodeCount)
		expected := append(backbone.New(router.cluster.Nodes).ListNeighbors(1), router.cluster.GetInitialReplicas(0)...)
		slices.Sort(expected)
		require.Equal(t, slices.Compact(expected), slices.Sorted(maps.Keys(countQueries(router, 2000))))
	}
}

func TestAnnouncementReachesAllNodesThroughNeighborsDespiteAFailedForwarder(t *testing.T) {
	const nodeCount, leader = 940, 500
	cluster := newTestRouter(nodeCount).cluster
	failedNode := backbone.New(cluster.Nodes).ListForwarders(leader, 0)[0]
	routers, receivers := map[model.NodeID]*Router{}, map[model.NodeID]map[model.NodeID]bool{}
	for _, node := range cluster.Nodes {
		if node.ID != failedNode {
			routers[node.ID] = New(&loop.Context{Node: node.ID, LoopCount: 1}, cluster, func(model.ShardID) {})
			receivers[node.ID] = map[model.NodeID]bool{}
		}
	}
	routers[leader].AnnounceLeader(func() wire.LeaderInfo { return wire.LeaderInfo{Epoch: 2, OpenIndex: 20} })
	for range 2 {
		for from, sender := range routers {
			sender.context.DrainFrames(func(to model.NodeID, _ wire.Lane, frame []byte) {
				receivers[from][to] = true
				if to != failedNode {
					deliverLeaderInfos(t, from, routers[to], frame)
				}
			})
		}
		for _, router := range routers {
			router.context.SetTime(router.context.Now()+time.Millisecond, 0)
			router.context.RunTimers()
		}
	}
	for node, router := range routers {
		require.EqualValues(t, leader, router.GetLeader(0), "node %d", node)
		require.LessOrEqual(t, len(receivers[node]), 70)
	}
}

// deliverLeaderInfos passes the messages of frame to receiver after one millisecond.
func deliverLeaderInfos(t *testing.T, from model.NodeID, receiver *Router, frame []byte) {
	_, envelopes, err := wire.ParseFrame(frame, nil)
	require.NoError(t, err)
	for _, envelope := range envelopes {
		info := new(wire.LeaderInfo)
		require.NoError(t, codec.Unmarshal(envelope.Payload, info))
		receiver.context.Schedule(time.Millisecond, func() { receiver.HandleLeaderInfo(from, info) })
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

func TestOnlyRepeatedDecisionAcksCauseAQuery(t *testing.T) {
	router := newTestRouter(3)
	router.onReady = func(model.ShardID) {}
	router.HandleLeaderInfo(2, &wire.LeaderInfo{Epoch: 1})
	for range maxUnwatchedAcks {
		router.Send(0, new(wire.DecisionAck))
	}
	require.Empty(t, router.watched)
	router.Send(0, new(wire.DecisionAck))
	require.Len(t, router.watched, 1)
}

func TestLargeClusterDoesNotPollAReplicaThatHoldsItsQuery(t *testing.T) {
	router := newTestRouter(1000)
	replicas := router.cluster.GetInitialReplicas(0)
	follower := replicas[1]
	require.Equal(t, 1, countQueries(router, ticksBeforeQuery)[follower])
	router.HandleLeaderInfo(follower, &wire.LeaderInfo{Replicas: replicas})
	require.Zero(t, countQueries(router, 2*ticksBeforeRepeat)[follower])

	router.HandleLinkReset(follower)
	require.Equal(t, 1, countQueries(router, router.getResetNoticeTicks())[follower])
	require.Equal(t, 1, countQueries(router, router.getRepeatTicks())[follower])
}

func TestHeldQueryIsAnsweredOnceWhenTheReplicaServes(t *testing.T) {
	const asker = 7
	router := newTestRouter(1000)
	info := wire.LeaderInfo{Replicas: router.cluster.GetInitialReplicas(0)}
	for range 2 {
		router.AnswerQuery(asker, wire.Envelope{}, func(model.ShardID) wire.LeaderInfo { return info })
	}
	countAnswers := func() (answerCount int) {
		router.context.SetTime(router.context.Now()+tickInterval, 0)
		router.context.RunTimers()
		router.context.DrainFrames(func(node model.NodeID, _ wire.Lane, frame []byte) {
			_, envelopes, err := wire.ParseFrame(frame, nil)
			require.NoError(t, err)
			require.EqualValues(t, asker, node)
			answerCount += len(envelopes)
		})
		return answerCount
	}
	require.Equal(t, []int{2, 0}, []int{countAnswers(), countAnswers()})
	info.Epoch = 2
	require.Equal(t, []int{1, 0}, []int{countAnswers(), countAnswers()})
}

func TestOnlyNetworkDelayPostponesTheEndOfASilentRoute(t *testing.T) {
	for networkDelay, expectedEpoch := range map[time.Duration]uint64{0: 0, 4 * tickInterval: 1} {
		router := newTestRouter(3)
		router.onReady, router.context.NetworkDelay, router.context.InputDelay = func(model.ShardID) {}, networkDelay, time.Second
		router.HandleLeaderInfo(2, &wire.LeaderInfo{Epoch: 1})
		countQueries(router, 2*ticksBeforeSearch)
		require.Equal(t, expectedEpoch, router.GetEpoch(0))
	}
}

func TestOnlyALargeClusterReliesOnAnEarlierAnswer(t *testing.T) {
	for nodeCount, expected := range map[int][]bool{16: {false, false}, 1000: {true, false}} {
		router := newTestRouter(nodeCount)
		router.onReady = func(model.ShardID) {}
		require.False(t, router.IsRecentlyConfirmed(0))
		router.HandleLeaderInfo(2, &wire.LeaderInfo{Epoch: 1})
		isConfirmedAtOnce := router.IsRecentlyConfirmed(0)
		router.context.SetTime(router.context.Now()+2*time.Second, 0)
		require.Equal(t, expected, []bool{isConfirmedAtOnce, router.IsRecentlyConfirmed(0)})
	}
}

func TestResetNoticesOfAHealArePaced(t *testing.T) {
	const resetCount = 500
	router, sentCount := newTestRouter(1000), 0
	for range resetCount {
		router.ScheduleResetNotice(func() { sentCount++ })
	}
	require.Equal(t, backbone.MaxFullMeshNodes, sentCount)
	router.context.SetTime(router.context.Now()+resetCount*resetNoticeInterval, 0)
	router.context.RunTimers()
	require.Equal(t, resetCount, sentCount)
}

func TestOnlyALargeClusterAwaitsTheAnnouncementAfterARedirect(t *testing.T) {
	for nodeCount, expectsQueries := range map[int]bool{16: true, 1000: false} {
		router := newTestRouter(nodeCount)
		router.onReady = func(model.ShardID) {}
		replicas := router.cluster.GetInitialReplicas(0)
		router.HandleLeaderInfo(replicas[1], &wire.LeaderInfo{Epoch: 1, Replicas: replicas})
		router.HandleLeaderInfo(replicas[1], &wire.LeaderInfo{Leader: replicas[2], Replicas: replicas})
		require.Zero(t, router.GetEpoch(0))
		require.Equal(t, expectsQueries, len(countQueries(router, ticksBeforeSearch-1)) > 0)
		require.Equal(t, 1, countQueries(router, ticksBeforeRepeat)[replicas[2]], "a lost announcement must not end the search")
	}
}

func TestSuccessorLearnsOfMessagesThatItsPredecessorMayHaveLost(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		router := newTestRouter(3)
		router.onReady = func(model.ShardID) {}
		router.HandleLeaderInfo(2, &wire.LeaderInfo{Epoch: 1, OpenIndex: 1})
		router.Send(0, new(wire.DecisionAck))
		if isAnswered {
			router.MarkAlive(0)
		}
		router.HandleLeaderInfo(3, &wire.LeaderInfo{Epoch: 1, OpenIndex: 2})
		hasNotice := false
		router.context.DrainFrames(func(node model.NodeID, _ wire.Lane, frame []byte) {
			_, envelopes, err := wire.ParseFrame(frame, nil)
			require.NoError(t, err)
			hasNotice = hasNotice || node == 3 && envelopes[0].Kind == wire.KindLossNotice
		})
		require.Equal(t, !isAnswered, hasNotice)
	}
}
