// Package eventloop runs a node's state machines on goroutines with real clocks.
// It routes frames to their loops, whose schedulers decide what runs next.
package eventloop

import (
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxFlushInterval is how long loops leave their frames and replies to a loop that is still running, beyond the interval between two ticks.
// Urgent frames do not wait for it. See journal/peak-latency.md.
const maxFlushInterval = time.Millisecond

// StateMachine is what one Loop drives.
type StateMachine interface {
	scheduler.Machine
	HandleLinkReset(peer model.NodeID)
}

// Network sends frames to other nodes. No method blocks.
type Network interface {
	// Send queues a copy of frame until Flush.
	Send(peer model.NodeID, lane wire.Lane, frame []byte)
	Flush()
	// FlushLink is Flush for one peer and lane.
	FlushLink(peer model.NodeID, lane wire.Lane)
	// GetQueueDelay returns how long packets wait outside the process.
	GetQueueDelay() time.Duration
}

// Group is the set of event loops of one node.
type Group struct {
	// Loops is indexed by loop index.
	Loops []*Loop

	node         model.NodeID
	version      *clusterversion.Tracker
	logger       *slog.Logger
	network      Network
	routedFrames sync.Pool
	runningLoops atomic.Int32 // in an iteration
	lastFlush    atomic.Int64 // of network, by readQueueClock
	pacer        busyPacer
	stopping     chan struct{}
	isStopping   atomic.Bool // stopping is closed; cheaper to poll
	goroutines   sync.WaitGroup

	flushMutex sync.Mutex // guards afterFlush
	afterFlush []func()
}

// NewGroup returns loopCount loops, which queue their input until Start.
func NewGroup(node model.NodeID, loopCount int, cluster *config.Cluster, version *clusterversion.Tracker, logger *slog.Logger) *Group {
	g := &Group{node: node, version: version, logger: logger, stopping: make(chan struct{})}
	g.routedFrames.New = func() any { return new(routedFrame) }
	for index := range loopCount {
		g.Loops = append(g.Loops, newLoop(g, index, loopCount, cluster))
	}
	return g
}

// Start runs machines[i] on Loops[i].
func (g *Group) Start(network Network, machines []StateMachine) {
	g.network = network
	for index, loop := range g.Loops {
		loop.setMachine(machines[index])
		g.goroutines.Go(loop.run)
	}
	g.goroutines.Go(g.watchLoops)
}

// Stop ends all loops after their current iteration. Queued and later inputs are discarded.
func (g *Group) Stop() {
	close(g.stopping)
	g.isStopping.Store(true)
	for _, loop := range g.Loops {
		loop.inbox.close()
		loop.inbox.wakeUp.Notify()
	}
	g.goroutines.Wait()
}

// FindLoop returns the index of the loop for route.
func (g *Group) FindLoop(route wire.Route) int { return g.Loops[0].Context.FindLoop(route) }

// HandleFrame queues a peer's frame. It blocks while a destination's inbox is full.
func (g *Group) HandleFrame(peer model.NodeID, frame []byte) { g.routeFrame(peer, frame) }

// HandleReset queues a call of HandleLinkReset on every loop.
func (g *Group) HandleReset(peer model.NodeID) {
	for _, loop := range g.Loops {
		loop.Post(func() { loop.machine.HandleLinkReset(peer) })
	}
}

// finishIteration flushes the network unless another loop is about to, so that
// overlapping iterations share one write per peer and client. A loop that runs alone never waits.
func (g *Group) finishIteration(now time.Duration) {
	if g.runningLoops.Add(-1) == 0 || now-time.Duration(g.lastFlush.Load()) > maxFlushInterval+g.pacer.getInterval() {
		g.lastFlush.Store(int64(now))
		g.network.Flush()
		g.runFlushCallbacks()
	}
}

func (g *Group) runFlushCallbacks() {
	g.flushMutex.Lock()
	callbacks := g.afterFlush
	g.afterFlush = nil
	g.flushMutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// routeFrame copies the envelopes of frame to the inboxes of their loops.
func (g *Group) routeFrame(from model.NodeID, frame []byte) {
	routed, _ := g.routedFrames.Get().(*routedFrame)
	defer g.routedFrames.Put(routed)
	all, err := routed.parseFrame(from, frame, g.Loops[0].Context)
	if err != nil {
		g.logger.Error("discarding malformed frame", "peer", from, "error", err)
	}
	mayBlock := from != g.node // Loops that blocked on each other's inboxes could deadlock.
	for rest := all; rest != 0; rest &= rest - 1 {
		index := bits.TrailingZeros32(uint32(rest))
		g.Loops[index].inbox.pushFrame(routed, index, mayBlock)
	}
}
