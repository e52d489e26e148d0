package replication

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/balancer"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

type link struct{ from, to model.NodeID }

// testDisk separates the log, the rows and the retained log, so that each can be rolled back alone.
type testDisk struct {
	log, rows, retained *memstore.Disk
	registry            MemoryRegistry
}

func newTestDisk() testDisk {
	return testDisk{memstore.NewDisk(), memstore.NewDisk(), memstore.NewDisk(), MemoryRegistry{}}
}

func (d testDisk) clone() testDisk {
	return testDisk{d.log.Clone(), d.rows.Clone(), d.retained.Clone(), maps.Clone(d.registry)}
}

// testCluster is a discrete-event simulation of nodes with one Host each.
type testCluster struct {
	t      testing.TB
	config *config.Cluster
	random *rand.Rand
	events timers.Queue
	now    time.Duration
	nodes  []*testNode
	shards []*shardOracle
	// oracles has that of each generation, from a shard's first recovery on.
	oracles           map[oracleKey]*shardOracle
	retiredWatermarks []model.Watermark

	cutLinks        map[link]bool
	networkDelay    time.Duration
	networkJitter   time.Duration // reorders frames
	lossRate        float64
	duplicationRate float64
	isLoadStopped   bool
	skipsCreation   bool                          // otherwise, an operator requests the creation of all shards after each start
	laneDelays      [wire.LaneCount]time.Duration // added to networkDelay
	sentBytes       int
	// creditedEntryBytes, unless it is 0, is the size of the entries that the load adds while it has credit.
	creditedEntryBytes int
	// bulkByteDelay is the transfer time of each byte on wire.LaneBulk, and bulkFrames has the frames there.
	bulkByteDelay time.Duration
	bulkFrames    []bulkFrame
}

type bulkFrame struct {
	byteCount       int
	sendTime, delay time.Duration
}

// testNode has a clock with its own rate and, after each start, its own origin.
type testNode struct {
	cluster   *testCluster
	id        model.NodeID
	disk      testDisk
	diskDelay time.Duration
	// bulkIdleTime is when the node's link has transferred all frames of wire.LaneBulk.
	bulkIdleTime time.Duration
	// mainLaneDelay is added to the delay of the frames that the node receives on wire.LaneMain.
	mainLaneDelay time.Duration
	// ignoresHandovers models lock tables that are too large to move.
	ignoresHandovers bool
	// admittedReplicas has the last incarnation that joined each group, also after a crash.
	admittedReplicas map[model.ShardID]*replica

	host        *Host // nil while the node is down
	links       *credit.Links
	health      *health.Agent
	balancer    *balancer.Agent
	context     *loop.Context
	machines    map[model.ShardID]*testMachine
	clockRate   float64
	clockOrigin time.Duration
	isPaused    bool
	inputs      []func()
	wakeTimer   *timers.Timer
}

// newTestCluster starts initialNodeCount nodes under a steady load.
func newTestCluster(t testing.TB, seed uint64, initialNodeCount, shardCount int) *testCluster {
	c := &testCluster{
		t: t, config: config.NewDefault(), random: rand.New(rand.NewPCG(seed, 0)),
		cutLinks: map[link]bool{}, networkDelay: 250 * time.Microsecond,
	}
	c.config.InitialNodeCount, c.config.ShardCount = initialNodeCount, shardCount
	for range shardCount {
		c.shards = append(c.shards, &shardOracle{digests: map[uint64]uint64{}})
	}
	for range initialNodeCount {
		c.addNode()
	}
	c.generateLoad()
	return c
}

func (c *testCluster) addNode() {
	node := &testNode{cluster: c, id: model.NodeID(len(c.nodes) + 1), disk: newTestDisk(), diskDelay: time.Millisecond}
	node.admittedReplicas = map[model.ShardID]*replica{}
	c.nodes = append(c.nodes, node)
	c.config.Nodes = append(c.config.Nodes, config.Node{ID: node.id})
	node.start()
}

func (c *testCluster) getNode(id model.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

func (c *testCluster) runFor(duration time.Duration) {
	end := c.now + duration
	for c.events.GetNextDeadline() <= end {
		c.now = c.events.GetNextDeadline()
		c.events.Run(c.now)
	}
	c.now = end
}

// generateLoad proposes on every leader about 25 times a second.
func (c *testCluster) generateLoad() {
	c.events.Schedule(c.now+1+c.drawDuration(80*time.Millisecond), c.generateLoad)
	for _, node := range c.nodes {
		if node.host != nil && !node.isPaused && !c.isLoadStopped {
			node.runInput(node.proposeOnLeaders)
		}
	}
}

func (c *testCluster) isolateNode(id model.NodeID) {
	for _, other := range c.nodes {
		c.cutLinks[link{id, other.id}], c.cutLinks[link{other.id, id}] = true, true
	}
}

func (c *testCluster) resetLink(local, remote *testNode) {
	if local.host != nil {
		local.runInput(func() { local.host.HandleLinkReset(remote.id) })
	}
}

func (c *testCluster) transmitFrame(route link, lane wire.Lane, frame []byte) {
	c.sentBytes += len(frame)
	if c.cutLinks[route] || c.random.Float64() < c.lossRate || int(route.to) > len(c.nodes) {
		return
	}
	if c.random.Float64() < c.duplicationRate { // late enough to outlive a restart of either end
		c.events.Schedule(c.now+c.drawDuration(2*time.Second), func() { c.transmitFrame(route, lane, frame) })
	}
	receiver, delay := c.getNode(route.to), c.networkDelay+c.laneDelays[lane]
	if lane == wire.LaneMain {
		delay += receiver.mainLaneDelay
	}
	if lane == wire.LaneBulk {
		sender := c.getNode(route.from)
		if c.bulkByteDelay > 0 {
			sender.bulkIdleTime = max(sender.bulkIdleTime, c.now) + time.Duration(len(frame))*c.bulkByteDelay
			delay += sender.bulkIdleTime - c.now
		}
		c.bulkFrames = append(c.bulkFrames, bulkFrame{byteCount: len(frame), sendTime: c.now, delay: delay})
	}
	c.events.Schedule(c.now+delay+c.drawDuration(c.networkJitter), func() {
		if receiver.host != nil {
			receiver.runInput(func() {
				buffer := bytes.Clone(frame)
				deliverFrame(c.t, receiver.deliverMessage, route.from, buffer, nil)
				clear(buffer) // exposes a Host that retains a payload
			})
		}
	})
}

func (n *testNode) deliverMessage(from model.NodeID, envelope wire.Envelope) error {
	if envelope.Kind.IsBalancer() {
		return n.balancer.Deliver(from, envelope)
	}
	if envelope.Kind.IsHealth() {
		return n.health.Deliver(from, envelope)
	}
	if envelope.Kind == wire.KindCreditMarker || envelope.Kind == wire.KindFragment {
		return n.links.Deliver(from, envelope, n.host.Deliver)
	}
	return n.host.Deliver(from, envelope)
}

func deliverFrame(t testing.TB, deliver func(model.NodeID, wire.Envelope) error, from model.NodeID, frame []byte, buffer []wire.Envelope) {
	_, envelopes, err := wire.ParseFrame(frame, buffer)
	for index := 0; err == nil && index < len(envelopes); index++ {
		err = deliver(from, envelopes[index])
	}
	if err != nil {
		t.Fatalf("deliver frame from node %d: %v", from, err)
	}
}

func (n *testNode) start() {
	c := n.cluster
	n.clockRate = 1 + config.MaxClockDrift*(c.random.Float64()-0.5)
	n.clockOrigin = 1 + c.drawDuration(time.Hour)
	n.context = &loop.Context{
		Node: n.id, LoopCount: 1, Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
	}
	n.context.SetTime(n.readClock(), 0)
	n.machines = map[model.ShardID]*testMachine{}
	diskOptions := memstore.Options{Schedule: n.scheduleDiskCallback, MaxLogEntries: 60, ChunkBytes: 64}
	n.links = credit.NewLinks(n.context, c.config.Timers.Coordinator)
	host, err := NewHost(Options{
		Context: n.context, Cluster: c.config, Log: n.disk.log.NewHandle(diskOptions), Store: n.disk.rows.NewHandle(diskOptions),
		RetainedLogs: n.disk.retained.NewHandle(diskOptions),
		Registry:     n.disk.registry, History: new(nodehistory.State), NewStateMachine: n.newMachine, Links: n.links,
	})
	require.NoError(c.t, err)
	n.host = host
	if !c.skipsCreation {
		createAllShards(host)
	}
	n.health = health.StartAgent(health.Options{
		Context: n.context, Cluster: c.config, RaftLogSyncs: host.GetSyncTimer(), EventLogSyncs: new(health.SyncTimer), ListRaftPeers: host.ListPeers,
		GetLag: host.GetAttributedLag, GetLogBytes: host.options.Log.GetSyncedBytes, WriteScratchFile: func(_ int, done func()) { n.scheduleDiskCallback(done) },
		ProbeDisk: func(_ int, done func(time.Duration, error)) {
			startTime := n.context.Now()
			host.options.Log.Sync(func() { done(n.context.Now()-startTime, nil) })
		},
		GetRunQueueWait: func() health.RunQueueWait { return health.RunQueueWait{} },
		OnChange:        func(status health.Status) { host.SetHealth(status) },
	})
	n.balancer = balancer.StartAgent(balancer.Options{Context: n.context, Cluster: c.config, Replicas: host, Tables: emptyTables{}})
	n.runIteration()
}

type emptyTables struct{}

func (emptyTables) IsCheapToMove(model.ShardID) bool { return true }
func (emptyTables) TakeMissCount(model.ShardID) int  { return 0 }
func (emptyTables) IsResolving(model.ShardID) bool   { return false }

func (n *testNode) scheduleDiskCallback(callback func()) {
	context := n.context
	n.cluster.events.Schedule(n.cluster.now+n.diskDelay, func() {
		if n.context == context {
			n.runInput(callback)
		}
	})
}

// crash simulates a power loss.
func (n *testNode) crash() {
	n.disk.log.Crash(n.cluster.random)
	n.disk.rows.Crash(n.cluster.random)
	n.disk.retained.Crash(n.cluster.random)
	n.wakeTimer.Stop()
	n.host, n.context, n.machines, n.inputs, n.isPaused = nil, nil, nil, nil, false
}

func (n *testNode) restartWithDisk(disk testDisk) {
	n.crash()
	n.disk = disk
	n.start()
}

func (n *testNode) resume() {
	n.isPaused = false
	n.runIteration()
}

func (n *testNode) readClock() time.Duration {
	return n.clockOrigin + time.Duration(float64(n.cluster.now)*n.clockRate)
}

func (n *testNode) convertToClusterTime(reading time.Duration) time.Duration {
	return time.Duration(float64(reading-n.clockOrigin) / n.clockRate)
}

func (n *testNode) runInput(input func()) {
	n.inputs = append(n.inputs, input)
	n.runIteration()
}

func (n *testNode) runIteration() {
	if n.isPaused || n.host == nil {
		return
	}
	c := n.cluster
	n.context.SetTime(n.readClock(), 0)
	for _, input := range n.inputs {
		input()
		n.checkLeases()
		n.checkAdmissions()
	}
	n.inputs = n.inputs[:0]
	n.context.RunTimers()
	n.checkAdmissions()
	n.host.Flush()
	n.links.Flush()
	n.context.DrainFrames(func(to model.NodeID, lane wire.Lane, frame []byte) {
		c.transmitFrame(link{n.id, to}, lane, bytes.Clone(frame))
	})
	n.wakeTimer.Stop()
	n.wakeTimer = c.events.Schedule(max(c.now, n.convertToClusterTime(n.context.GetNextDeadline()))+2, n.runIteration)
}
