package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxRelayBacklogBytes is the backlog of a socket above which the packets of other nodes are discarded.
const maxRelayBacklogBytes = 16 << 20

// connection is a socket after its handshake. The guarantees of links do not depend on it: it may lose any packet.
type connection struct {
	socket          *socket
	stream          net.Conn // socket, or TLS over it
	counters        *counters
	peer            model.NodeID
	lane            wire.Lane
	generation      uint64
	peerIncarnation uint64
	peerVersion     clusterversion.Version // the highest that its binary supports
	isClosed        atomic.Bool
	ageTicks        atomic.Int64
	health          connectionHealth

	writeMutex sync.Mutex

	// The remaining fields belong to routeTable.
	isEdge atomic.Bool
	// isRequired and isRequiredByPeer keep an idle edge open. They differ while the two node lists do.
	isRequired, isRequiredByPeer atomic.Bool
	distances                    sharedVector // the peer's
	advertised                   advertisement
}

// isWorking accepts a nil receiver.
func (c *connection) isWorking() bool {
	return c != nil && !c.health.isStalled.Load() && !c.isClosed.Load()
}

// canRelay reports whether routes and the packets of other links may use c. It accepts a nil receiver.
func (c *connection) canRelay() bool { return c.isWorking() && !c.health.isWithdrawn.Load() }

// writePacket never blocks. A failure closes the connection.
func (c *connection) writePacket(outgoing *packet) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	outgoing.receiptCount = c.health.recordWrite(outgoing.kind)
	encoded := append(appendHeader(bufferpool.Allocate(packetHeaderBytes + len(outgoing.payload))[:0], outgoing), outgoing.payload...)
	defer bufferpool.Release(encoded)
	c.counters.writes.Add(1)
	c.counters.sentBytes.Add(uint64(len(encoded)))
	if c.writeBytes(encoded) != nil {
		c.closeSocket()
	}
}

func (c *connection) writeBytes(data []byte) error {
	const maxRecordBytes = 16 << 10
	write := func() error {
		_, err := c.stream.Write(data)
		return err
	}
	if _, usesTLS := c.stream.(*tls.Conn); usesTLS && len(data) > maxRecordBytes {
		return c.socket.joinWrites(len(data), write)
	}
	return write()
}

func (c *connection) closeSocket() {
	if !c.isClosed.Swap(true) {
		// Close waits for the socket's reader to be scheduled, and the caller may be an event loop.
		go func() { _ = c.socket.Close() }()
	}
}

// installConnection makes candidate the direct connection, unless that is a newer one.
// Both ends compare the same generations, so they keep the same one of two simultaneous connections.
func (l *link) installConnection(candidate *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current := l.direct.Load(); current != nil {
		if current.peerIncarnation == candidate.peerIncarnation && current.generation >= candidate.generation {
			return false
		}
		current.closeSocket()
	}
	l.direct.Store(candidate)
	return true
}

// serveConnection installs candidate and receives from it until it fails or is replaced.
func (t *Transport) serveConnection(candidate *connection) {
	_ = candidate.socket.SetDeadline(time.Time{})
	candidate.counters = &t.counters
	l := t.getLink(candidate.peer, candidate.lane)
	if !l.installConnection(candidate) {
		return
	}
	t.counters.connections.Add(1)
	if secured, usesTLS := candidate.stream.(*tls.Conn); usesTLS {
		// The link continues without loss on a new connection, if the peer has renewed its certificate.
		defer pki.AfterRefusal(t.options.TLS, secured.ConnectionState(), func(error) { candidate.closeSocket() })()
	}
	if l.isBackbone() {
		t.routes.addEdge(candidate)
	}
	l.resumeOn(candidate)
	err := t.receivePackets(candidate)
	candidate.isClosed.Store(true)
	l.direct.CompareAndSwap(candidate, nil)
	t.routes.removeEdge(candidate)
	t.options.Logger.Debug("peer connection ended", "peer", l.peer, "lane", l.lane, "error", err)
}

func (t *Transport) receivePackets(source *connection) error {
	readBytes := &t.getLink(source.peer, source.lane).blockage.readBytes
	source.socket.onRead = func(byteCount int) {
		source.health.hasPartialPacket.Store(true)
		readBytes.Add(uint64(byteCount))
	}
	reader := packetReader{source: source.stream}
	for {
		received, err := reader.readPacket()
		if err != nil {
			return err
		}
		source.health.recordRead(&received)
		source.socket.ticksSinceRead.Store(0)
		t.countRelayedControlPacket(source, &received)
		switch {
		case received.kind == kindDistances:
			t.routes.handleAdvertisement(source, &received)
		case received.kind == kindPing:
			source.writePacket(&packet{kind: kindPong, sequence: received.sequence})
		case received.kind == kindPong:
			t.congestion.recordRoundTrip(source, time.Since(t.startTime)-time.Duration(received.sequence))
		case !received.kind.isEndToEnd() || received.source == t.options.Node:
		case received.destination == t.options.Node && received.kind.isAboutProgress():
			t.getLink(received.source, wire.LaneMain).receiveProgressPacket(source, &received)
		case received.destination == t.options.Node:
			source.health.isDelivering.Store(true)
			t.getLink(received.source, received.lane).receivePacket(source, &received)
			source.health.isDelivering.Store(false)
		default:
			t.forwardPacket(source, &received)
		}
	}
}

// forwardPacket passes on the packet of another node, or discards it, in which case that node retransmits it.
func (t *Transport) forwardPacket(source *connection, received *packet) {
	next := path{connection: t.findConnection(received.destination)}
	if !next.connection.canRelay() {
		next = t.routes.findPath(received.destination, uint32(received.source), t.findConnection(source.peer))
	}
	if next.connection != nil && received.lane == wire.LaneControl {
		next = t.selectControlConnection(next)
	}
	if next.connection == nil || next.remainingHops >= received.hopLimit || next.connection.socket.getBacklogBytes() > maxRelayBacklogBytes {
		return
	}
	received.hopLimit--
	t.counters.forwardedPackets.Add(1)
	t.countRelayedControlPacket(next.connection, received)
	next.connection.writePacket(received)
}

// findConnection returns the direct connection of the main lane to peer, or nil.
func (t *Transport) findConnection(peer model.NodeID) *connection {
	if l := t.linkTable[peer][wire.LaneMain].Load(); l != nil {
		return l.direct.Load()
	}
	return nil
}
