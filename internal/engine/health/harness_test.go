package health

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// stepTime is the resolution of a testCluster's clock, and the latency of its network.
const stepTime = 2 * time.Millisecond

// testCluster runs one Agent per node, without any other part of the engine.
type testCluster struct {
	t      *testing.T
	config *config.Cluster
	nodes  []*testNode
	now    time.Duration
	events timers.Queue
	// linkDelays is indexed by sender and receiver.
	linkDelays map[[2]model.NodeID]time.Duration
}

type testNode struct {
	*Agent
	context                        loop.Context
	isCutOff                       bool
	sendDelay, writeTimePerMiB     time.Duration
	sentMessageCount, writtenBytes int
	raftLogSyncs, eventLogSyncs    SyncTimer
	// diskLatency is the result of a probe, of which probeCount have started.
	diskLatency time.Duration
	probeCount  int
	// roundTrip is the last argument of Options.OnRoundTrip.
	roundTrip time.Duration
	// Until resumeTime, the node runs no timer, and its input waits in pendingInput.
	resumeTime   time.Duration
	pendingInput []func()
}

func newTestCluster(t *testing.T, nodeCount, shardCount int, zones ...string) *testCluster {
	c := &testCluster{t: t, config: config.NewDefault(), linkDelays: map[[2]model.NodeID]time.Duration{}}
	c.config.InitialNodeCount, c.config.ShardCount = nodeCount, shardCount
	for index := range nodeCount {
		listed := config.Node{ID: model.NodeID(index + 1)}
		if len(zones) > 0 {
			listed.Zone = zones[index%len(zones)]
			c.config.InitialZones = append(c.config.InitialZones, listed.Zone)
		}
		c.config.Nodes = append(c.config.Nodes, listed)
	}
	raftPeers := map[model.NodeID][]model.NodeID{}
	for shard := range model.ShardID(shardCount) {
		replicas := c.config.GetInitialReplicas(shard)
		for index, node := range replicas {
			raftPeers[node] = append(append(raftPeers[node], replicas[:index]...), replicas[index+1:]...)
		}
	}
	for _, listed := range c.config.Nodes {
		c.startNode(listed.ID, raftPeers[listed.ID])
	}
	c.runFor(2 * time.Second)
	return c
}

func (c *testCluster) startNode(id model.NodeID, raftPeers []model.NodeID) {
	n := &testNode{context: loop.Context{Node: id, LoopCount: 1}}
	n.Agent = StartAgent(Options{
		Context: &n.context, Cluster: c.config, RaftLogSyncs: &n.raftLogSyncs, EventLogSyncs: &n.eventLogSyncs,
		GetLag:          func() time.Duration { return 0 },
		ListRaftPeers:   func() []model.NodeID { return raftPeers },
		GetLogBytes:     func() int64 { return 0 },
		GetRunQueueWait: func() RunQueueWait { return RunQueueWait{} },
		OnChange:        func(Status) {},
		OnRoundTrip:     func(roundTrip time.Duration) { n.roundTrip = roundTrip },
		WriteScratchFile: func(byteCount int, done func()) {
			n.writtenBytes += byteCount
			n.context.Schedule(1+n.writeTimePerMiB*time.Duration(byteCount)>>20, done)
		},
		ProbeDisk: func(byteCount int, done func(time.Duration, error)) {
			n.probeCount++
			result := n.diskLatency + n.writeTimePerMiB*time.Duration(byteCount)>>20
			n.context.Schedule(1+3*result, func() { done(result, nil) })
		},
	})
	c.nodes = append(c.nodes, n)
}

func (c *testCluster) getNode(id model.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / stepTime {
		c.now += stepTime
		for _, n := range c.nodes {
			if c.now < n.resumeTime {
				continue
			}
			n.context.SetTime(c.now, 0)
			for _, deliver := range n.pendingInput {
				deliver()
			}
			n.pendingInput = nil
			n.context.RunTimers()
		}
		c.events.Run(c.now)
		for _, n := range c.nodes {
			n.context.DrainFrames(func(to model.NodeID, _ wire.Lane, frame []byte) { c.sendFrame(n, c.getNode(to), frame) })
		}
	}
}

func (c *testCluster) sendFrame(from, to *testNode, frame []byte) {
	_, envelopes, err := wire.ParseFrame(bytes.Clone(frame), nil)
	require.NoError(c.t, err)
	from.sentMessageCount += len(envelopes)
	if from.isCutOff || to.isCutOff {
		return
	}
	deliver := func() {
		for _, envelope := range envelopes {
			require.NoError(c.t, to.Deliver(from.context.Node, envelope))
		}
	}
	c.events.Schedule(c.now+stepTime+from.sendDelay+c.linkDelays[[2]model.NodeID{from.context.Node, to.context.Node}], func() {
		if c.now < to.resumeTime {
			to.pendingInput = append(to.pendingInput, deliver)
		} else {
			deliver()
		}
	})
}

// waitForLevel returns the time until node has level.
func (c *testCluster) waitForLevel(id model.NodeID, level Level, timeout time.Duration) time.Duration {
	c.t.Helper()
	startTime := c.now
	for c.getNode(id).GetStatus().Level != level {
		require.Less(c.t, c.now-startTime, timeout, "node %d has status %+v; expected level %d", id, c.getNode(id).GetStatus(), level)
		c.runFor(tickInterval)
	}
	return c.now - startTime
}

func (c *testCluster) listNodes(level Level) (ids []model.NodeID) {
	for _, n := range c.nodes {
		if n.GetStatus().Level == level {
			ids = append(ids, n.context.Node)
		}
	}
	return ids
}

func (c *testCluster) setSendDelay(delay time.Duration, ids ...model.NodeID) {
	for _, id := range ids {
		c.getNode(id).sendDelay = delay
	}
}
