package balancer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const stepTime = 10 * time.Millisecond

// testCluster has no Raft groups: a handover changes leaders at once. A loop's busy share is the sum of its leaders' costs.
type testCluster struct {
	t          *testing.T
	now        time.Duration
	loops      []*testLoop
	loopCount  int
	replicas   [][]model.NodeID
	leaders    []model.NodeID
	costs      []float64
	extraLoads map[model.NodeID]float64
	// missRates has the misses per second of each shard on a warm leader. moveTimes has the time of its last move.
	missRates   map[model.ShardID]float64
	moveTimes   map[model.ShardID]time.Duration
	isResolving bool
	moveCount   int
}

type testLoop struct {
	*testCluster
	context *loop.Context
	agent   *Agent
	// missTime and peakMissRate are those of the node, which must have one loop.
	missTime     time.Duration
	peakMissRate float64
}

func newTestCluster(t *testing.T, nodeCount, loopCount, shardCount int, shardCost float64) *testCluster {
	c := &testCluster{t: t, loopCount: loopCount, costs: slices.Repeat([]float64{shardCost}, shardCount), extraLoads: map[model.NodeID]float64{}}
	c.moveTimes = map[model.ShardID]time.Duration{}
	cluster := &config.Cluster{InitialNodeCount: nodeCount, ShardCount: shardCount, Nodes: make([]config.Node, nodeCount)}
	for shard := range model.ShardID(shardCount) {
		c.replicas, c.leaders = append(c.replicas, cluster.GetInitialReplicas(shard)), append(c.leaders, cluster.GetInitialReplicas(shard)[0])
	}
	for index := range nodeCount * loopCount {
		l := &testLoop{testCluster: c, context: &loop.Context{
			Node: model.NodeID(1 + index/loopCount), LoopIndex: index % loopCount, LoopCount: loopCount, RoutePeriod: loop.ComputeRoutePeriod(loopCount, nodeCount),
		}}
		l.agent = StartAgent(Options{Context: l.context, Cluster: cluster, Replicas: l, Tables: l, GetMissTime: func() time.Duration { return l.missTime }})
		c.loops = append(c.loops, l)
	}
	return c
}

func (l *testLoop) ListLedShards(yield func(model.ShardID, []model.NodeID) bool) {
	for index, leader := range l.leaders {
		if shard := model.ShardID(index); leader == l.context.Node && l.context.OwnsShard(shard) &&
			!yield(shard, slices.DeleteFunc(slices.Clone(l.replicas[shard]), func(node model.NodeID) bool { return node == leader })) {
			return
		}
	}
}

func (l *testLoop) ListLeaderNodes() (nodes []model.NodeID) {
	for shard, leader := range l.leaders {
		if leader != l.context.Node && l.context.OwnsShard(model.ShardID(shard)) && slices.Contains(l.replicas[shard], l.context.Node) {
			nodes = append(nodes, leader)
		}
	}
	return nodes
}

func (l *testLoop) HandOver(shard model.ShardID, target model.NodeID) bool {
	require.Equal(l.t, l.context.Node, l.leaders[shard])
	l.leaders[shard], l.moveTimes[shard] = target, l.now
	l.moveCount++
	return true
}

func (*testLoop) IsCheapToMove(model.ShardID) bool { return true }
func (l *testLoop) IsResolving(model.ShardID) bool { return l.isResolving }

func (l *testLoop) runStep() {
	const bytesPerCost = 1 << 20
	load := l.extraLoads[l.context.Node]
	for shard := range l.ListLedShards {
		load += l.costs[shard]
		l.agent.traffic[shard].byteCount += int(l.costs[shard] * bytesPerCost)
	}
	l.runDiskStep()
	l.context.BusyTime += time.Duration(load * float64(stepTime))
	l.context.SetTime(l.now, 0)
	l.context.RunTimers()
}

func (l *testLoop) sendFrame(to model.NodeID, _ wire.Lane, frame []byte) {
	_, envelopes, err := wire.ParseFrame(bytes.Clone(frame), nil)
	require.NoError(l.t, err)
	for _, envelope := range envelopes {
		receiver := l.loops[int(to-1)*l.loopCount+l.context.FindLoop(envelope.Route)]
		require.NoError(l.t, receiver.agent.Deliver(l.context.Node, envelope))
	}
}

// runFor lets all nodes decide in the same step, each without knowing of the others.
func (c *testCluster) runFor(duration time.Duration) {
	for range duration / stepTime {
		c.now += stepTime
		for _, l := range c.loops {
			l.runStep()
		}
		for _, l := range c.loops {
			l.context.DrainFrames(l.sendFrame)
		}
	}
}

func (c *testCluster) countLeaders(node model.NodeID) int {
	return len(slices.DeleteFunc(slices.Clone(c.leaders), func(leader model.NodeID) bool { return leader != node }))
}

func TestManyLeadersDoNotOverloadOneTarget(t *testing.T) {
	const nodeCount, idleNode = 21, model.NodeID(21)
	c := newTestCluster(t, nodeCount, 1, 3*(nodeCount-1), 0.3)
	for shard := range c.leaders {
		c.leaders[shard] = model.NodeID(1 + shard/3)
		c.replicas[shard] = []model.NodeID{c.leaders[shard], idleNode}
	}
	c.runFor(20 * time.Second)
	require.Equal(t, 2, c.countLeaders(idleNode))
	require.Equal(t, 2, c.moveCount)
}

func TestNoiseMovesNoLeader(t *testing.T) {
	c, random := newTestCluster(t, 5, 2, 100, 0.05), rand.New(rand.NewPCG(1, 0))
	for range 600 {
		for node := range model.NodeID(5) {
			c.extraLoads[node+1] = 0.4 * random.Float64()
		}
		c.runFor(roundInterval)
	}
	require.Zero(t, c.moveCount)
}

func TestOnlyShardOfALoopStaysIfItIsHot(t *testing.T) {
	c := newTestCluster(t, 9, 1, 3, 0.1)
	c.costs[0] = 0.95
	c.runFor(20 * time.Second)
	require.Zero(t, c.moveCount)
}

func TestHotShardDisplacesOnlyTheShardsOfItsLoop(t *testing.T) {
	c := newTestCluster(t, 5, 2, 100, 0.01)
	c.costs[0] = 0.7
	c.runFor(10 * time.Second)
	var status Status
	c.loops[0].agent.AddStatus(&status)
	require.Len(t, status.Shards, 1)
	require.Zero(t, status.Shards[0].Shard)
	require.InDelta(t, 0.7, status.Shards[0].Load, 0.01)
	c.loops[1].agent.AddStatus(&status)
	require.Greater(t, len(status.Shards), 10)

	moveCount := c.moveCount
	c.runFor(20 * time.Second)
	require.Equal(t, moveCount, c.moveCount)
}

// Small batches make the other loops nearly as busy.
func TestHotShardDisplacesItsNeighborsAtEqualLoads(t *testing.T) {
	c := newTestCluster(t, 3, 1, 60, 0.002)
	c.costs[0], c.extraLoads = 0.12, map[model.NodeID]float64{1: 0.5, 2: 0.55, 3: 0.55}
	c.runFor(10 * time.Second)
	require.Equal(t, []int{1, 19}, []int{c.countLeaders(1), c.moveCount})
}

func TestLoadOfOtherProgramsMovesNoIdleLeader(t *testing.T) {
	c := newTestCluster(t, 3, 1, 12, 0.0005)
	c.extraLoads[1] = 1
	c.runFor(10 * time.Second)
	require.Zero(t, c.moveCount)
	c.leaders[0] = 2
	c.runFor(5 * time.Second)
	require.Equal(t, 4, c.countLeaders(1))
}

func TestIdleLeadersSpreadUnlessAResolutionRuns(t *testing.T) {
	c := newTestCluster(t, 3, 4, 9, 0)
	for shard := range c.leaders {
		c.leaders[shard] = 1
	}
	c.isResolving = true
	c.runFor(5 * time.Second)
	require.Zero(t, c.moveCount)
	c.isResolving = false
	c.runFor(10 * time.Second)
	require.Equal(t, []model.NodeID{1, 2, 3, 1, 2, 3, 1, 2, 3}, c.leaders)
	require.Equal(t, 6, c.moveCount)
}

func TestReportWithoutLoopsOrCoresIsMalformed(t *testing.T) {
	agent, one := newTestCluster(t, 3, 1, 3, 0).loops[0].agent, []float64{0}
	for _, load := range []NodeLoad{
		{coreCount: 1}, {Loops: one, coreCount: 1}, {Loops: one, ledWorks: one}, {Loops: one, ledWorks: one, coreCount: 1, stolenShare: 1},
	} {
		require.Error(t, agent.Deliver(2, wire.Envelope{Kind: kindReport, Payload: codec.Marshal(&report{load})}))
	}
}
