package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A cold dial is the first to its peer for some time. An overlay network may need seconds for it, and more the more
// run at once, so their concurrency is limited. A warm dial is cheap, so only the rate of those is. See journal/backbone.md.
const (
	coldDialTimeout      = 8 * time.Second
	maxColdBackboneDials = 4
	maxShortcutDials     = 2

	warmDialTimeout  = time.Second
	warmDialsPerTick = 3
	// minRedialTicks separates warm dials, which overlap because SYNs are retransmitted only after 1 s.
	minRedialTicks = 2
	// slowPeerRedialTicks applies while the peer's kernel accepts connections and its process is silent.
	slowPeerRedialTicks = 5
	// The backoff of warm dials ends at one tick per nodesPerRedialTick nodes. A partition of a larger cluster
	// cuts more edges, and the first that works again makes the peers reachable, which ends all backoffs.
	nodesPerRedialTick = 16

	// minShortcutScore is the linkUsage.trafficScore of about three packets per second.
	minShortcutScore = 24
	// A shortcut's dial has a random delay of up to this many ticks per node in the cluster, which limits the dials that all
	// nodes together send to one. The delay for an unreachable peer is longer, because its neighbors are already dialing it.
	shortcutDelayTicksPerNode    = 0.25
	unreachableDelayTicksPerNode = 2
	maxShortcutBackoffTicks      = 1200
)

// dialState is the dialer's state of one link. Its plain fields belong to the monitor goroutine.
type dialState struct {
	nextTick     int64 // the earliest for the next dial; 0 if none is scheduled
	backoffTicks int
	isWarm       bool // the link has had a dial or a connection
	wasReachable bool

	pendingHandshakes atomic.Int32 // dials that have a TCP connection
	isColdDialPending atomic.Bool
}

// dialer opens the connections of the backbone, and shortcuts: direct connections for other links with sustained traffic.
type dialer struct {
	transport                    *Transport
	coldBackboneDials, shortcuts atomic.Int32 // in progress

	tick               int64
	peers              *peerList
	remainingWarmDials int
	bestShortcut       *link
}

func (d *dialer) beginTick(tick int64) {
	d.tick, d.peers = tick, d.transport.peers.Load()
	d.remainingWarmDials, d.bestShortcut = warmDialsPerTick, nil
}

func (d *dialer) considerLink(l *link, hasQueuedFrames bool) {
	state, isReachable := &l.dial, d.transport.routes.distances.isReachable(l.peer)
	if isReachable != state.wasReachable {
		state.nextTick, state.backoffTicks, state.wasReachable = 0, 0, isReachable
	}
	switch direct := l.direct.Load(); {
	case direct != nil && direct.health.stallTicks < redialTicks:
		state.nextTick, state.backoffTicks, state.isWarm = 0, 0, true
	case d.peers.getAddress(l.peer) == "" || state.isColdDialPending.Load():
	case l.isBackbone() && !state.isWarm && !d.peers.isFullMesh:
		if d.coldBackboneDials.Load() < maxColdBackboneDials {
			d.startColdDial(l, &d.coldBackboneDials)
		}
	case l.isBackbone(), l.needsControlConnection(d.peers.isFullMesh),
		l.lane == wire.LaneBulk && hasQueuedFrames && d.transport.findConnection(l.peer).isWorking():
		d.considerWarmDial(l)
	case l.lane == wire.LaneControl && d.peers.isNeighbor(l.peer): // The main lane finds out when a dial works again.
	case direct == nil && isReachable && l.usage.trafficScore >= minShortcutScore:
		d.considerShortcut(l, shortcutDelayTicksPerNode)
	case direct == nil && !isReachable && hasQueuedFrames && l.lane == wire.LaneMain:
		d.considerShortcut(l, unreachableDelayTicksPerNode)
	case l.usage.trafficScore == 0:
		state.nextTick = 0
	}
}

func (d *dialer) considerWarmDial(l *link) {
	state := &l.dial
	if d.tick < state.nextTick || d.remainingWarmDials == 0 {
		return
	}
	d.remainingWarmDials--
	state.backoffTicks = min(2*state.backoffTicks+1, d.peers.nodeCount/nodesPerRedialTick)
	delayTicks := minRedialTicks
	if state.pendingHandshakes.Load() > 0 {
		delayTicks = slowPeerRedialTicks
	}
	state.nextTick = d.tick + int64(delayTicks+state.backoffTicks/2+rand.IntN(state.backoffTicks+1))
	d.startDial(l, warmDialTimeout, func() {})
}

func (d *dialer) considerShortcut(l *link, delayTicksPerNode float64) {
	if l.dial.nextTick == 0 {
		l.dial.nextTick = d.tick + int64(l.dial.backoffTicks) + int64(rand.Float64()*delayTicksPerNode*float64(d.peers.nodeCount))
	}
	if d.tick >= l.dial.nextTick && (d.bestShortcut == nil || l.usage.trafficScore > d.bestShortcut.usage.trafficScore) {
		d.bestShortcut = l
	}
}

func (d *dialer) finishTick() {
	if l := d.bestShortcut; l != nil && d.shortcuts.Load() < maxShortcutDials {
		l.dial.nextTick, l.dial.backoffTicks = 0, min(2*l.dial.backoffTicks+dropTicks, maxShortcutBackoffTicks)
		d.startColdDial(l, &d.shortcuts)
	}
}

func (d *dialer) startColdDial(l *link, activeCount *atomic.Int32) {
	activeCount.Add(1)
	l.dial.isWarm = true
	l.dial.isColdDialPending.Store(true)
	d.startDial(l, coldDialTimeout, func() {
		activeCount.Add(-1)
		l.dial.isColdDialPending.Store(false)
	})
}

// startDial calls onFinished when the dial has failed or its handshake has ended.
func (d *dialer) startDial(l *link, timeout time.Duration, onFinished func()) {
	t, address, isNeeded := d.transport, d.peers.getAddress(l.peer), l.makeDialCondition()
	t.counters.dials.Add(1)
	onFinished = sync.OnceFunc(onFinished)
	t.goroutines.Go(func() {
		defer onFinished()
		ctx, cancel := context.WithTimeout(t.lifetime, timeout)
		dialed, err := t.options.Dial(ctx, "tcp", address)
		cancel()
		if err != nil {
			t.options.Logger.Debug("cannot dial peer", "peer", l.peer, "error", err)
			if errors.Is(err, syscall.ECONNREFUSED) && t.options.ReportRefusal != nil {
				t.options.ReportRefusal(l.peer)
			}
			return
		}
		t.runSocket(dialed, func(opened *socket) error {
			candidate := &connection{socket: opened, stream: opened}
			l.dial.pendingHandshakes.Add(1)
			err := t.runDialerHandshake(l, candidate, isNeeded)
			l.dial.pendingHandshakes.Add(-1)
			onFinished()
			if err == nil {
				t.serveConnection(candidate)
			}
			return err
		})
	})
}

// makeDialCondition returns a function that reports whether a dial that begins now is still useful. Testing only for a
// current stall would let overlapping dials on a slow path replace each other before any data arrives.
func (l *link) makeDialCondition() func() bool {
	stalled, confirmedCount := l.direct.Load(), uint32(0)
	if stalled != nil {
		confirmedCount = stalled.health.confirmedCount.Load()
	}
	return func() bool {
		current := l.direct.Load()
		return current == nil || current == stalled && !current.isWorking() && current.health.confirmedCount.Load() == confirmedCount
	}
}
