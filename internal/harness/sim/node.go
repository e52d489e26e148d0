package sim

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

// node is one machine. Its disk and its conditions outlive its processes.
type node struct {
	*world
	id       model.NodeID
	position failover.Position
	clock    clock
	disk     *memstore.Disk
	backup   *memstore.Disk
	registry replication.MemoryRegistry
	history  replication.NodeHistory // replaced at each start
	settings processSettings         // of the running process
	loops    []*eventLoop            // nil while no process runs
	// recoveredTimestamp is that of the last event record that has survived a crash.
	recoveredTimestamp model.Timestamp

	resources *nodeResources // nil unless the world has limits

	isPaused, isDiskStalled bool
	// isSuspected is set during the part of a stall in which clients take the node for failed.
	isSuspected bool
	// extraCPUPercent models a slower processor, and competitorCount other programs that take equal shares of it.
	extraCPUPercent, competitorCount int
	// stolenPercent of the processor's time is taken by a hypervisor.
	stolenPercent int
	// otherThreadLoad is the load of the threads that are not simulated, such as those of sockets. It delays nothing.
	otherThreadLoad                                         float64
	queueDelay                                              time.Duration
	extraDiskLatency, extraSendLatency, extraReceiveLatency time.Duration
}

func newNode(w *world, id model.NodeID) *node {
	n := &node{world: w, id: id, clock: clock{rate: clockRateScale}, disk: memstore.NewDisk(), backup: memstore.NewDisk()}
	n.registry, n.position = replication.MemoryRegistry{}, failover.ComputeNodePosition(fmt.Sprintf("node%d", id))
	if w.plan.hasClockDrift {
		const maxDeviation = clockRateScale*config.MaxClockDrift/2 - 1
		n.clock.rate += time.Duration(w.random.drawInt(-1, 1) * maxDeviation)
	}
	return n
}

func (n *node) isRunning() bool { return n.loops != nil }

func (n *node) startProcess() {
	if n.isRunning() {
		return
	}
	n.tracef("node %d starts", n.id)
	n.history, n.settings = new(nodehistory.State), n.drawSettings()
	n.resetClock()
	n.disk.SetStalled(n.isDiskStalled)
	loopCount := n.random.drawInt(1, n.plan.maxLoopCount)
	if n.limits != nil {
		loopCount = n.plan.maxLoopCount
	}
	for index := range loopCount {
		n.loops = append(n.loops, startEventLoop(n, index, loopCount))
	}
	for _, peer := range n.nodes {
		if n.network.hasLink(n, peer) {
			n.network.reportReset(n, peer)
		}
	}
}

func (n *node) resetClock() {
	const maxWallError = 10 * time.Millisecond
	n.clock.monotonicOffset, n.clock.resetTime = n.random.drawDuration(time.Hour), n.now
	n.clock.wallOffset = startWallTime + int64(n.now+n.random.drawDuration(maxWallError)-n.clock.readMonotonic(n.now))
	if !n.plan.keepsClockSteps {
		n.clock.wallStep = 0
	}
}

// crashProcess is a power loss: a random suffix of the unsynced writes and of the frames in flight is lost.
func (n *node) crashProcess() {
	if !n.isRunning() {
		return
	}
	n.tracef("node %d crashes", n.id)
	for _, l := range n.loops {
		l.crash()
	}
	n.loops, n.isPaused = nil, false
	n.disk.Crash(n.random.Rand)
	n.network.dropFramesOf(n)
	n.disconnectClients()
	if n.plan.refusesDials {
		n.refuseDials()
	}
}

// refuseDials makes a crash that of the process only. For an election timeout, the peers' dials then show that it has ended.
func (n *node) refuseDials() {
	const redialInterval = 100 * time.Millisecond
	for delay := n.random.drawDuration(redialInterval); delay < n.cluster.Timers.Election; delay += redialInterval {
		n.schedule(delay, func() {
			if !n.isRunning() {
				n.reportRefusal()
			}
		})
	}
}

func (n *node) reportRefusal() {
	for l := range n.listLoops {
		l.post(func() { l.engine.Replication().HandlePeerExit(n.id) })
	}
}

func (n *node) disconnectClients() {
	for _, a := range n.openAttempts.listAttempts() {
		if a.connection != nil && a.connection.loop.node == n {
			a.disconnect()
		}
	}
}

func (n *node) setPaused(isPaused bool) {
	n.isPaused = isPaused
	for _, l := range n.loops {
		// After a pause, overdue timers may run before or after the input that has arrived.
		l.skipsNextInput = n.random.drawBool(50)
		l.wakeUp()
	}
}

func (n *node) setDiskStalled(isStalled bool) {
	n.isDiskStalled = isStalled
	n.disk.SetStalled(isStalled)
	for _, l := range n.loops {
		l.sink.startSync()
	}
}

func (n *node) setDraining(isDraining bool) {
	for _, l := range n.loops {
		l.post(func() { l.engine.SetDraining(isDraining) })
	}
}

func (n *node) drawDiskLatency() time.Duration {
	latency := n.random.drawLatency(n.plan.diskLatency) + n.extraDiskLatency
	if n.extraDiskLatency > 0 {
		n.costs.slowDiskEndTime = max(n.costs.slowDiskEndTime, n.now+latency)
	}
	return latency
}
