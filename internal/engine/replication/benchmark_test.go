package replication

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

// discardingLog keeps the cost of a log out of the benchmarks.
type discardingLog struct{ *memstore.Handle }

func (discardingLog) Append(model.ShardID, []byte, []raftpb.Entry) {}

type discardingMachine struct{ StateMachine }

func (discardingMachine) Apply(uint64, []byte) {}
func (discardingMachine) SaveState() []byte    { return nil }
func (discardingMachine) StartLeading(uint64)  {}

// lockstepCluster runs 400 shards on 5 Hosts in rounds, without delays.
type lockstepCluster struct {
	b             *testing.B
	now           time.Duration
	hosts         []*Host
	leaders       []Group
	diskCallbacks []func()
	envelopes     []wire.Envelope
}

func newLockstepCluster(b *testing.B) *lockstepCluster {
	b.Helper()
	cluster := config.NewDefault()
	cluster.InitialNodeCount, cluster.ShardCount = 5, 400
	cluster.Nodes = []config.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	c := &lockstepCluster{b: b, envelopes: make([]wire.Envelope, 0, 4096)}
	for node := model.NodeID(1); int(node) <= cluster.InitialNodeCount; node++ {
		disk := memstore.NewDisk().NewHandle(memstore.Options{Schedule: func(callback func()) { c.diskCallbacks = append(c.diskCallbacks, callback) }})
		context := &loop.Context{Node: node, LoopCount: 1, Random: rand.New(rand.NewPCG(uint64(node), 0)), Logger: slog.Default()}
		host, err := NewHost(Options{
			Context: context, Links: credit.NewLinks(context, cluster.Timers.Coordinator),
			Cluster: cluster, Log: discardingLog{disk}, Store: disk, RetainedLogs: disk, Registry: MemoryRegistry{}, History: new(nodehistory.State),
			NewStateMachine: func(shard model.ShardID, group Group, _ storage.Rows) StateMachine {
				if cluster.GetInitialReplicas(shard)[0] == node {
					c.leaders = append(c.leaders, group)
				}
				return discardingMachine{}
			},
		})
		require.NoError(b, err)
		createAllShards(host)
		c.hosts = append(c.hosts, host)
	}
	for range 1000 {
		c.runRound(time.Millisecond)
	}
	return c
}

func (c *lockstepCluster) runRound(duration time.Duration) {
	c.now += duration
	for index := 0; index < len(c.diskCallbacks); index++ {
		c.diskCallbacks[index]()
	}
	c.diskCallbacks = c.diskCallbacks[:0]
	for _, host := range c.hosts {
		host.env.context.SetTime(c.now, 0)
		host.env.context.RunTimers()
		host.Flush()
		host.env.context.DrainFrames(func(to model.NodeID, _ wire.Lane, frame []byte) {
			deliverFrame(c.b, c.hosts[to-1].Deliver, host.env.context.Node, frame, c.envelopes)
		})
	}
}

// measureOperation reports the messages and applied entries per call of operation.
func (c *lockstepCluster) measureOperation(operation func()) {
	for _, host := range c.hosts {
		host.env.stats = Stats{}
	}
	c.b.ReportAllocs()
	for c.b.Loop() {
		operation()
	}
	var sum Stats
	for _, host := range c.hosts {
		sum.Add(&host.env.stats)
	}
	c.b.ReportMetric(float64(sum.MessagesSent)/float64(c.b.N), "messages/op")
	c.b.ReportMetric(float64(sum.EntriesApplied)/float64(c.b.N), "applies/op")
}

// BenchmarkEntry measures one 100-byte entry on all three replicas, at 600 entries/s per shard.
func BenchmarkEntry(b *testing.B) {
	const entriesPerRound, roundDuration = 48, 200 * time.Microsecond
	c, random, data := newLockstepCluster(b), rand.New(rand.NewPCG(1, 1)), make([]byte, 100)
	entryCount := 0
	c.measureOperation(func() {
		c.leaders[random.IntN(len(c.leaders))].Propose(data)
		if entryCount++; entryCount%entriesPerRound == 0 {
			c.runRound(roundDuration)
		}
	})
}

// BenchmarkIdleSecond measures one second of an idle cluster.
func BenchmarkIdleSecond(b *testing.B) {
	c := newLockstepCluster(b)
	c.measureOperation(func() {
		for range 40 {
			c.runRound(25 * time.Millisecond)
		}
	})
}
