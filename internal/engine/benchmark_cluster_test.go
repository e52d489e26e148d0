package engine

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

const (
	stepDuration  = 200 * time.Microsecond
	startWallTime = int64(1_700_000_000 * time.Second)
)

// benchmarkCluster runs the engines of several nodes on one goroutine, without sockets, files or an oracle.
type benchmarkCluster struct {
	loops     []*benchmarkLoop // by node, then by loop index
	loopCount int
	now       time.Duration
	envelopes []wire.Envelope
	// messageCounts has the messages that were sent, by kind.
	messageCounts [wire.KindCount]int
	recordCount   int
}

// benchmarkLoop is the scheduler.Driver and the eventlog.Sink of one engine.
type benchmarkLoop struct {
	*benchmarkCluster
	context   *loop.Context
	engine    *Engine
	scheduler *scheduler.Scheduler
	inbox     *scheduler.Inbox
}

func startBenchmarkCluster(tb testing.TB, nodeCount, loopCount, shardCount int, value []byte) *benchmarkCluster {
	c, cluster := &benchmarkCluster{loopCount: loopCount, now: time.Second}, config.NewDefault()
	cluster.ShardCount, cluster.InitialNodeCount = shardCount, nodeCount
	for index := range nodeCount {
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: model.NodeID(index + 1)})
	}
	for _, node := range cluster.Nodes {
		disk, registry, history := memstore.NewDisk(), replication.MemoryRegistry{}, new(nodehistory.State)
		for index := range loopCount {
			l := c.addLoop(node.ID, index, nodeCount)
			handle := disk.NewHandle(memstore.Options{Schedule: l.postCompletion, MaxLogEntries: 256})
			var err error
			l.engine, err = New(Options{
				Context: l.context, Cluster: cluster, Log: handle, Store: constantStore{handle, value}, RetainedLogs: handle,
				Registry: registry, History: history, Events: l, GetRunQueueWait: func() (wait health.RunQueueWait) { return wait },
				WriteScratchFile: func(_ int, done func()) { l.postCompletion(done) },
				ProbeDisk:        func(_ int, done func(time.Duration, error)) { l.postCompletion(func() { done(stepDuration, nil) }) },
			})
			require.NoError(tb, err)
			for _, shard := range l.engine.Replication().ListUncreatedShards() {
				l.engine.Replication().CreateShard(shard)
			}
			l.scheduler = scheduler.New(l.context, l.engine, l)
		}
	}
	for c.now < 3*time.Second {
		c.runStep()
	}
	return c
}

func (c *benchmarkCluster) addLoop(node model.NodeID, index, nodeCount int) *benchmarkLoop {
	l := &benchmarkLoop{benchmarkCluster: c, inbox: scheduler.NewInbox(node, index), context: &loop.Context{
		Node: node, LoopIndex: index, LoopCount: c.loopCount, RoutePeriod: loop.ComputeRoutePeriod(c.loopCount, nodeCount),
		Random: rand.New(rand.NewPCG(uint64(node), uint64(index))), Logger: slog.New(slog.DiscardHandler),
	}}
	l.context.RunInBackground = func(work, done func()) {
		work()
		l.postCompletion(done)
	}
	l.UpdateTime()
	c.loops = append(c.loops, l)
	return l
}

// runStep runs one iteration of each loop.
func (c *benchmarkCluster) runStep() {
	c.now += stepDuration
	for _, l := range c.loops {
		l.scheduler.RunIteration()
	}
}

func (l *benchmarkLoop) postCompletion(callback func()) {
	l.inbox.AddCallback(scheduler.ClassControl, callback, l.now)
}

func (l *benchmarkLoop) ReadClock() time.Duration { return l.now }

func (l *benchmarkLoop) UpdateTime() { l.context.SetTime(l.now, startWallTime+int64(l.now)) }

func (l *benchmarkLoop) CollectInput(isUrgentOnly bool) {
	if !isUrgentOnly || l.inbox.HasUrgentInput() {
		l.scheduler.TakeInput(l.inbox)
	}
}

func (l *benchmarkLoop) SendFrame(node model.NodeID, _ wire.Lane, frame []byte, _ bool) {
	var timestamp model.Timestamp
	timestamp, l.envelopes, _ = wire.ParseFrame(frame, l.envelopes[:0])
	targets := l.loops[(int(node)-1)*l.loopCount:][:l.loopCount]
	for _, envelope := range l.envelopes {
		l.messageCounts[envelope.Kind]++
		for index, target := range targets {
			if envelope.Route == wire.RouteAllLoops || l.context.FindLoop(envelope.Route) == index {
				target.inbox.AddMessage(l.context.Node, timestamp, envelope, l.now)
			}
		}
	}
}

func (*benchmarkLoop) GetNetworkDelay() time.Duration { return 0 }

func (l *benchmarkLoop) Append(*eventlog.Record) { l.recordCount++ }

func (*benchmarkLoop) Sync(_ model.Timestamp, done func()) { done() }

func (*benchmarkLoop) Flush() (rotated bool) { return false }

func (*benchmarkLoop) IsBacklogged() bool { return false }

func (*benchmarkLoop) GetWriteDelay() time.Duration { return 0 }

func (*benchmarkLoop) GetRecoveredTimestamp() model.Timestamp { return 0 }

// constantStore has replicas in which every row has value.
type constantStore struct {
	storage.Store
	value []byte
}

func (s constantStore) OpenReplica(shard model.ShardID) (storage.Replica, []byte) {
	replica, metadata := s.Store.OpenReplica(shard)
	return &constantReplica{replica, s.value}, metadata
}

type constantReplica struct {
	storage.Replica
	value []byte
}

func (r *constantReplica) ReadCached(string) (model.Value, bool) {
	return model.Value{Data: r.value, Exists: true}, true
}

func (*constantReplica) Write([]byte, model.Value) {}

func (*constantReplica) PutRecord(_, _ []byte) {}
