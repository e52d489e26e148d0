package transport

import (
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Timeouts count ticks. A paused process skips ticks, so it does not attribute its own pause to its peers.
const (
	tickInterval = 50 * time.Millisecond
	// A silent edge gets a keep-alive after one tick per neighbor, within these limits.
	minKeepAliveTicks = 4
	maxKeepAliveTicks = 40
	// idleTicks without a frame close a connection that neither end requires. An overlay
	// network may suspend a silent path after 30 s, and then delay its next packet by seconds.
	idleTicks = 400
	// promotionTicks exceeds the time in which keep-alives detect a failure.
	promotionTicks = maxKeepAliveTicks + 2*redialTicks
	// trafficHalfLifeTicks is the half-life of linkUsage.trafficScore.
	trafficHalfLifeTicks = 100
)

// totalQueueFactor times Options.MaxQueueBytes limits the queues of all links together.
const totalQueueFactor = 4

// linkUsage decides whether a link has a direct connection. It belongs to the monitor goroutine.
type linkUsage struct {
	trafficScore int // a decaying count of packets
	unusedTicks  int // of the direct connection
	// unroutedTicks is how long the direct connection has worked while no path of edges led to the peer.
	unroutedTicks int
}

func (t *Transport) monitorLinks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	dials := &dialer{transport: t}
	for tick := int64(1); ; tick++ {
		t.checkLinks(dials, tick)
		select {
		case <-t.lifetime.Done():
			return
		case <-ticker.C:
		}
	}
}

func (t *Transport) checkLinks(dials *dialer, tick int64) {
	links := t.listLinks()
	dials.beginTick(tick)
	var largest *link
	largestBytes, totalBytes := 0, 0
	firstIndex := rand.IntN(len(links) + 1) // shares the dials of a tick between the links
	for offset := range links {
		l := links[(firstIndex+offset)%len(links)]
		l.updateUsage(tick)
		direct := l.direct.Load()
		queuedBytes := l.runTick(direct != nil && l.checkConnection(direct, tick))
		if direct != nil {
			l.sendDuePacket(direct) // after runTick, whose acknowledgment also carries the receipt
			direct.socket.keepAcksDelayed()
		}
		l.checkBlockage()
		dials.considerLink(l, queuedBytes > 0)
		totalBytes += queuedBytes
		if queuedBytes > largestBytes {
			largest, largestBytes = l, queuedBytes
		}
	}
	dials.finishTick()
	t.sendDuePing()
	t.sendDuePadding(links, tick)
	if totalBytes > totalQueueFactor*t.options.MaxQueueBytes {
		largest.mutex.Lock()
		defer largest.mutex.Unlock()
		largest.dropOverflow("send queues of all links are full")
	}
}

func (l *link) updateUsage(tick int64) {
	if tick%trafficHalfLifeTicks == 0 {
		l.usage.trafficScore /= 2
	}
	packetCount := int(l.packetCount.Swap(0))
	l.usage.trafficScore += packetCount
	l.usage.unusedTicks++
	l.usage.unroutedTicks++
	direct := l.direct.Load()
	if packetCount > 0 || direct == nil {
		l.usage.unusedTicks = 0
	}
	if l.lane != wire.LaneMain || !direct.isWorking() || l.transport.routes.distances.isReachable(l.peer) {
		l.usage.unroutedTicks = 0
	}
}

// checkConnection keeps the routes informed of direct, and closes it once it has failed, is idle, or leads to an outdated binary.
func (l *link) checkConnection(direct *connection, tick int64) (isBusy bool) {
	routes, wasWorking := l.transport.routes, direct.isWorking()
	direct.ageTicks.Add(1)
	isBusy = direct.health.advanceTimeouts(tick, l.findControlHealth())
	if direct.isEdge.Load() && direct.isWorking() != wasWorking {
		routes.requestUpdate()
	}
	l.transport.updateWithdrawal(l.peer, tick)
	if l.isBackbone() || l.usage.unroutedTicks >= promotionTicks {
		routes.addEdge(direct)
	}
	if direct.isRequired.Load() || direct.isRequiredByPeer.Load() {
		l.usage.unusedTicks = 0
	}
	if direct.health.stallTicks >= closeTicks || l.usage.unusedTicks >= idleTicks ||
		direct.peerVersion < l.transport.options.Version.GetState().GetRequired() {
		direct.closeSocket()
	}
	return isBusy
}

func (l *link) sendDuePacket(direct *connection) {
	keepAliveTicks := min(max(l.transport.peers.Load().neighborCount, minKeepAliveTicks), maxKeepAliveTicks)
	needsKeepAlive := (direct.isEdge.Load() || l.usage.unroutedTicks > 0) && direct.health.silentTicks >= keepAliveTicks
	if kind, isDue := direct.health.takeDuePacket(needsKeepAlive); isDue {
		direct.writePacket(&packet{kind: kind})
	}
}
