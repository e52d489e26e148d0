package transport

import "github.com/edgechase/edgechase/internal/engine/wire"

const (
	// retransmissionTicks without an acknowledgment repeat the frames of a relayed link, on another path if there is one.
	retransmissionTicks = 4
	// pathSearchTicks replaces that for control frames on a new relayed path of a full mesh. Relays lose them until the routes
	// have converged, and the receiver then discards all later heartbeats.
	pathSearchTicks = 1
	// directRetransmissionTicks is longer, because TCP loses nothing, and the connection detects its own failure.
	directRetransmissionTicks = 20
	// Each bytesPerExtraTick of the oldest frame add one tick, because a relay forwards only whole packets.
	bytesPerExtraTick = 256 << 10

	// dropTicks plus dropRoundTrips without an acknowledgment drop the queue for an unreachable peer.
	dropTicks      = 20
	dropRoundTrips = 4
	// slowPeerDropTicks replaces dropTicks while a path exists, or the peer's kernel accepts connections and its process is silent.
	slowPeerDropTicks = 100
)

// linkTimeouts counts the ticks for which a link has waited for an acknowledgment.
type linkTimeouts struct {
	stallTicks        int
	transmissionTicks int // restarts with each retransmission
	retentionTicks    int // restarts when the queue is dropped
}

// runTick sends what is due. isDirectBusy is the result of connectionHealth.advanceTimeouts.
func (l *link) runTick(isDirectBusy bool) (queuedBytes int) {
	l.mutex.Lock()
	if l.acknowledgmentDelayTicks > 0 {
		l.acknowledgmentDelayTicks--
	} else {
		l.sendDueAcknowledgment()
	}
	if isDirectBusy || l.queue.getSize() == 0 && !l.hasPeerRestarted() {
		l.timeouts = linkTimeouts{}
	} else {
		l.advanceTimeouts()
	}
	if l.usage.unusedTicks > 0 {
		l.queue.releaseBuffer()
	}
	queuedBytes = l.queue.getSize()
	l.mutex.Unlock()
	if queuedBytes > 0 {
		l.flushQueue() // follows a change of the path
	}
	return queuedBytes
}

// hasPeerRestarted reports whether a connection or a route shows another incarnation. The caller holds mutex.
func (l *link) hasPeerRestarted() bool {
	if l.peerIncarnation == 0 {
		return false
	}
	if direct := l.transport.findConnection(l.peer); direct.isWorking() && direct.peerIncarnation != l.peerIncarnation {
		return true
	}
	entry := l.transport.routes.distances.loadVector().getEntry(l.peer)
	return entry != unreachableEntry && !entry.matchesIncarnation(l.peerIncarnation)
}

// advanceTimeouts requires that the caller holds mutex.
func (l *link) advanceTimeouts() {
	l.timeouts.stallTicks++
	l.timeouts.transmissionTicks++
	l.timeouts.retentionTicks++
	retransmissionLimit, dropLimit := retransmissionTicks, dropTicks
	if l.transport.routes.distances.isReachable(l.peer) || l.dial.pendingHandshakes.Load() > 0 {
		dropLimit = slowPeerDropTicks
	}
	if direct := l.direct.Load(); direct != nil && direct == l.path.connection {
		retransmissionLimit = directRetransmissionTicks + direct.health.roundTripTicks
		dropLimit += dropRoundTrips * direct.health.roundTripTicks
	}
	if l.lane == wire.LaneControl && l.isPathUnconfirmed && l.path.remainingHops > 0 && l.transport.peers.Load().isFullMesh {
		retransmissionLimit = pathSearchTicks
	}
	if l.isLazy() && !l.isPathUnconfirmed && l.queue.getSize() > 0 {
		retransmissionLimit += lazyTicks
	}
	extraTicks := l.queue.getOldestFrameBytes() / bytesPerExtraTick
	if l.timeouts.retentionTicks >= dropLimit+extraTicks && l.queue.getSize() > 0 && !l.blockage.isBlocked.Load() {
		l.dropQueue("peer is unreachable")
	}
	if l.timeouts.transmissionTicks >= retransmissionLimit+extraTicks {
		l.flowLabel++
		l.restartTransmission(l.findPath())
	}
}
