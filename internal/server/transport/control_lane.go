package transport

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// The control lane has no routes of its own. Its packets follow the paths of the main lane, but cross each
// hop on a second connection between the same two nodes, so they wait for no other bytes in a socket.
// That connection is dialed only for a hop that needs it, because its receipts are additional packets.

// findControlPath returns the path of a control link that has no working connection of its own.
func (l *link) findControlPath() path {
	main, stalled := l.transport.findConnection(l.peer), l.direct.Load()
	if stalled == nil && main.isWorking() {
		return path{connection: main}
	}
	// An idle main connection has probably failed together with the stalled one, and would take as long again to show it.
	if relayed := l.transport.routes.findPath(l.peer, l.flowLabel, main); relayed.connection != nil {
		return l.transport.selectControlConnection(relayed)
	}
	if main.isWorking() {
		return path{connection: main}
	}
	return path{connection: stalled}
}

// selectControlConnection returns next on the control connection to the same node, if one works. A new one may still be replaced
// by a simultaneous dial, and a relay cannot repeat the packets that would be lost with it.
func (t *Transport) selectControlConnection(next path) path {
	if l := t.linkTable[next.connection.peer][wire.LaneControl].Load(); l != nil {
		if direct := l.direct.Load(); direct.canRelayControl() {
			next.connection = direct
		}
	}
	return next
}

// canRelayControl accepts a nil receiver.
func (c *connection) canRelayControl() bool { return c.isWorking() && c.ageTicks.Load() >= redialTicks }

// countRelayedControlPacket makes a packet of another link count as traffic of the control link of its hop.
func (t *Transport) countRelayedControlPacket(hop *connection, p *packet) {
	if p.lane != wire.LaneControl || len(p.payload) == 0 {
		return
	}
	if self := t.options.Node; min(p.source, p.destination) != min(self, hop.peer) || max(p.source, p.destination) != max(self, hop.peer) {
		t.getLink(hop.peer, wire.LaneControl).packetCount.Add(1)
	}
}

// needsControlConnection reports whether l is a control link whose packets should leave the main connection.
// In a sparse backbone, that is so if they are frequent, or if the main connection has a backlog.
func (l *link) needsControlConnection(isFullMesh bool) bool {
	main := l.transport.findConnection(l.peer)
	if l.lane != wire.LaneControl || !main.isWorking() || l.usage.trafficScore == 0 {
		return false
	}
	return isFullMesh || l.usage.trafficScore >= minShortcutScore || main.socket.getBacklogBytes() > 0
}

// findControlHealth returns that of the peer's control connection, or nil if there is none or l is the control link.
func (l *link) findControlHealth() *connectionHealth {
	if control := l.transport.linkTable[l.peer][wire.LaneControl].Load(); control != nil && control != l {
		if direct := control.direct.Load(); direct != nil {
			return &direct.health
		}
	}
	return nil
}

// updateWithdrawal excludes the main connection to peer from the routes once the control connection shows a cut. Heartbeats follow
// the routes, and the main connection's own timeout, which must tolerate a full link, can exceed the election timeout.
// A sparse backbone has no long detours, and its saturated nodes could not afford the additional advertisements.
func (t *Transport) updateWithdrawal(peer model.NodeID, tick int64) {
	main := t.findConnection(peer)
	if main == nil {
		return
	}
	control := t.getLink(peer, wire.LaneMain).findControlHealth()
	isWithdrawn := t.peers.Load().isFullMesh && control != nil && main.health.sharesStall(tick, control)
	if main.health.isWithdrawn.Swap(isWithdrawn) != isWithdrawn {
		t.routes.requestUpdate()
	}
}
