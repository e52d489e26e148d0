package transport

import (
	"sync"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// link is the end-to-end state of one peer and lane. It outlives connections and paths.
type link struct {
	transport *Transport
	peer      model.NodeID
	lane      wire.Lane
	direct    atomic.Pointer[connection] // nil while there is none
	// packetCount is the number of packets with frames, in both directions, since the last tick.
	packetCount atomic.Int32
	usage       linkUsage
	dial        dialState

	// deliveryMutex serializes Handler calls across connections. It is locked before mutex.
	deliveryMutex sync.Mutex

	mutex sync.Mutex
	// peerIncarnation is 0 before the first contact. No frame is sent until then,
	// because a retransmission could deliver it to two incarnations.
	peerIncarnation  uint64
	receivedSequence uint64 // highest received from peerIncarnation
	// acceptedIncarnation is the last peerIncarnation that was passed to Transport.recordAcceptance.
	acceptedIncarnation uint64
	// firstAcceptedIncarnation is the first acceptedIncarnation. Any later one has started during this run.
	firstAcceptedIncarnation uint64
	// acknowledgmentTarget is the connection of the last received frame, or nil if that has been acknowledged.
	acknowledgmentTarget *connection
	// acknowledgmentDelayTicks remain until that acknowledgment needs a packet of its own.
	acknowledgmentDelayTicks int
	queue                    sendQueue
	isWriting                bool // a goroutine is in flushQueue
	isResetPending           bool // frames were dropped, and the Handler has not been told
	// path has carried all frames in flight. The peer discards a frame that overtakes another, so a new path repeats them.
	path      path
	flowLabel uint32
	// isPathUnconfirmed limits the frames in flight to about one batch until the next
	// acknowledgment, so that a search for a path does not repeat a long queue.
	isPathUnconfirmed bool
	timeouts          linkTimeouts
	blockage          blockage
}

// isBackbone reports whether the link keeps a direct connection even without traffic.
func (l *link) isBackbone() bool {
	return l.lane == wire.LaneMain && l.transport.peers.Load().isNeighbor(l.peer)
}

// isLazy reports whether the link sends kindLazyFrames. A node has hundreds of such links, with few frames on each.
func (l *link) isLazy() bool {
	peers := l.transport.peers.Load()
	return l.lane != wire.LaneBulk && !peers.isFullMesh && !peers.isNeighbor(l.peer)
}

// enqueueFrame reports whether the caller must schedule flushQueue.
func (l *link) enqueueFrame(frame []byte) (needsFlush bool) {
	if l.isControlSuppressed() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.getSize()+len(frame) > l.transport.options.MaxQueueBytes {
		l.dropOverflow("send queue is full")
		return false
	}
	needsFlush = !l.queue.hasUnwritten()
	l.queue.pushFrame(frame)
	return needsFlush
}

// flushQueue writes the unwritten frames, unless another goroutine is about to.
func (l *link) flushQueue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isWriting || l.queue.getSize() == 0 {
		return
	}
	if best := l.findPath(); best != l.path {
		l.restartTransmission(best)
	}
	for l.canWrite() {
		current, outgoing := l.path, l.makePacket(kindFrames)
		if l.isPathUnconfirmed {
			outgoing.kind = kindPoll
		} else if l.isLazy() {
			outgoing.kind = kindLazyFrames
		}
		outgoing.sequence, outgoing.payload = l.queue.takeBatch()
		l.acknowledgmentTarget, l.isWriting = nil, true
		l.mutex.Unlock()
		l.packetCount.Add(1)
		l.transport.countRelayedControlPacket(current.connection, &outgoing)
		current.sendPacket(&outgoing)
		l.mutex.Lock()
		l.isWriting = false
		l.queue.compactBuffer()
	}
}

// resumeOn moves the link to its new direct connection.
func (l *link) resumeOn(installed *connection) {
	l.mutex.Lock()
	if l.peerIncarnation != 0 {
		sendReply(installed, l.makePacket(kindAcknowledgment))
	}
	l.mutex.Unlock()
	l.flushQueue()
}

// sendPacket allows one hop more than expected, with which a relay avoids a connection that has just failed.
func (p path) sendPacket(outgoing *packet) {
	outgoing.hopLimit = p.remainingHops + 1
	p.connection.writePacket(outgoing)
}

// The remaining methods require that the caller holds mutex.

func (l *link) canWrite() bool {
	isWindowFull := l.isPathUnconfirmed && l.queue.getInFlightBytes() >= maxBatchBytes/2
	return l.queue.hasUnwritten() && l.path.connection != nil && l.peerIncarnation != 0 && !isWindowFull
}

func (l *link) findPath() path {
	direct := l.direct.Load()
	if l.lane == wire.LaneControl && !direct.isWorking() {
		return l.findControlPath()
	}
	if l.blockage.remainingDetourTicks > 0 {
		if detour := l.transport.routes.findPath(l.peer, l.flowLabel, direct); detour.remainingHops == 1 {
			return detour
		}
	}
	// Bulk frames delay others on a shared connection, so they wait for their own if the peer can be dialed.
	hasBulkFrames := l.lane == wire.LaneBulk && l.queue.getSize() > frameLengthBytes
	if direct.isWorking() || hasBulkFrames && l.transport.findConnection(l.peer).isWorking() {
		return path{connection: direct}
	}
	if relayed := l.transport.routes.findPath(l.peer, l.flowLabel, nil); relayed.connection != nil {
		return relayed
	}
	return path{connection: direct} // which may be merely slow
}

// restartTransmission schedules all queued frames for next.
func (l *link) restartTransmission(next path) {
	if l.queue.getInFlightBytes() > 0 {
		l.transport.counters.retransmissions.Add(1)
	}
	l.queue.markUnwritten()
	l.path, l.timeouts.transmissionTicks = next, 0
	l.isPathUnconfirmed = true
	if next.connection != nil && !l.canWrite() {
		next.sendPacket(new(l.makePacket(kindPoll))) // asks for the peer's incarnation
	}
}

func (l *link) makePacket(kind packetKind) packet {
	return packet{
		kind: kind, lane: l.lane, source: l.transport.options.Node, destination: l.peer,
		sourceIncarnation: l.transport.incarnation, destinationIncarnation: l.peerIncarnation, acknowledged: l.receivedSequence,
		version: l.transport.options.Version.GetState().Prepared,
	}
}

// dropQueue replaces all queued frames by a loss notice.
func (l *link) dropQueue(reason string) {
	if !l.isResetPending {
		l.transport.options.Logger.Warn("resetting peer link", "peer", l.peer, "lane", l.lane, "reason", reason)
	}
	l.queue.removeAll()
	l.queue.pushFrame(nil)
	l.isResetPending = true
	l.timeouts.retentionTicks = 0
}

// dropOverflow is dropQueue that also frees the copies of the frames in the direct connection's backlog.
func (l *link) dropOverflow(reason string) {
	l.dropQueue(reason)
	if direct := l.direct.Load(); direct != nil {
		direct.closeSocket()
	}
}
