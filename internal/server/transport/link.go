package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// link is the state of one peer and lane. It outlives connections.
type link struct {
	transport *Transport
	peer      model.NodeID
	lane      wire.Lane

	// deliveryMutex serializes Handler calls across connections. It is locked before mutex.
	deliveryMutex sync.Mutex
	// isDelivering and hasPartialRecord show that input arrives although no new record can be acknowledged.
	isDelivering, hasPartialRecord atomic.Bool

	mutex            sync.Mutex
	connection       *connection // nil while disconnected
	generation       uint64      // of the last installed connection
	peerIncarnation  uint64      // 0 before the first connection
	queue            sendQueue
	isWriting        bool   // a goroutine is in flushQueue
	isResetPending   bool   // frames were dropped, and the Handler has not been told
	receivedSequence uint64 // highest received from peerIncarnation
	health           linkHealth
}

// connection is a socket after its handshake.
type connection struct {
	socket          *socket
	stream          net.Conn // socket, or TLS over it
	generation      uint64
	peerIncarnation uint64
}

func newLink(transport *Transport, peer model.NodeID, lane wire.Lane) *link {
	return &link{transport: transport, peer: peer, lane: lane}
}

// getAddress returns the peer's address, or "" if it is not in the configuration.
func (l *link) getAddress() string { return (*l.transport.addresses.Load())[l.peer] }

// enqueueFrame reports whether the caller must schedule flushQueue.
func (l *link) enqueueFrame(frame []byte) (needsFlush bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.getSize()+len(frame) > l.transport.options.MaxQueueBytes {
		l.dropQueue("send queue is full")
		return false
	}
	needsFlush = !l.queue.hasUnwritten()
	l.queue.pushFrame(frame, l.receivedSequence)
	l.health.acknowledgmentTicks = 0
	if l.connection == nil && !l.health.hasDialed {
		l.startDial()
	}
	return needsFlush
}

// flushQueue writes the unwritten records, unless another goroutine is about to.
func (l *link) flushQueue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isWriting && l.connection != nil && l.queue.hasUnwritten() {
		current, records := l.connection, l.queue.takeUnwritten()
		l.isWriting = true
		l.mutex.Unlock()
		l.writeRecords(current, records)
		l.mutex.Lock()
		l.isWriting = false
		l.queue.compactBuffer()
	}
}

// writeRecords writes records atomically. A failure ends the connection's receiveRecords.
func (l *link) writeRecords(target *connection, records []byte) {
	l.transport.counters.writes.Add(1)
	l.transport.counters.sentBytes.Add(uint64(len(records)))
	if _, err := target.stream.Write(records); err != nil {
		_ = target.socket.Close()
	}
}

// dropQueue replaces all queued frames by a loss notice. The caller holds mutex.
func (l *link) dropQueue(reason string) {
	if !l.isResetPending {
		l.transport.options.Logger.Warn("resetting peer link", "peer", l.peer, "lane", l.lane, "reason", reason)
	}
	l.closeConnection()
	l.queue.removeAll()
	l.queue.pushFrame(nil, l.receivedSequence)
	l.isResetPending = true
	l.health.stallTicks = 0
}

// closeConnection requires that the caller holds mutex.
func (l *link) closeConnection() {
	if l.connection != nil {
		// Close waits for the socket's reader to be scheduled, and the caller may be an event loop.
		go func(closed *socket) { _ = closed.Close() }(l.connection.socket)
		l.connection = nil
	}
}

func (l *link) getPeerIncarnation() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.peerIncarnation
}

// installConnection makes candidate current, unless a newer connection was installed.
// earlierIncarnation is getPeerIncarnation from before the peer's last handshake
// message was requested: any incarnation installed since then may be the newer one.
func (l *link) installConnection(candidate *connection, earlierIncarnation uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch l.peerIncarnation {
	case 0:
	case candidate.peerIncarnation:
		if candidate.generation <= l.generation {
			return false
		}
	case earlierIncarnation:
		l.receivedSequence = 0
		l.dropQueue("peer restarted")
	default:
		return false
	}
	l.closeConnection()
	l.connection = candidate
	l.generation = candidate.generation
	l.peerIncarnation = candidate.peerIncarnation
	l.queue.markUnwritten()
	l.health.recordProgress()
	l.health.acknowledgmentTicks = acknowledgmentDelayTicks
	l.transport.counters.connections.Add(1)
	return true
}

// serveConnection installs candidate and receives from it until it fails or is replaced.
func (l *link) serveConnection(candidate *connection, earlierIncarnation uint64) {
	if !l.installConnection(candidate, earlierIncarnation) {
		return
	}
	if secured, usesTLS := candidate.stream.(*tls.Conn); usesTLS {
		// The link continues without loss on a new connection, if the peer has renewed its certificate.
		expiry := pki.GetPeerExpiry(secured.ConnectionState())
		defer time.AfterFunc(time.Until(expiry), func() { _ = candidate.socket.Close() }).Stop()
	}
	l.sendDueAcknowledgment()
	l.flushQueue()
	err := l.receiveRecords(candidate)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == candidate {
		l.connection = nil
		l.transport.options.Logger.Debug("peer connection ended", "peer", l.peer, "lane", l.lane, "error", err)
	}
}

func (l *link) receiveRecords(source *connection) (err error) {
	reader := recordReader{source: source.stream, reportPartialRecord: func() { l.hasPartialRecord.Store(true) }}
	// The first, empty record delivers a pending reset without waiting for the peer.
	for next := (record{}); err == nil && l.deliverRecord(source, next); {
		next, err = reader.readRecord()
	}
	return err
}

// deliverRecord passes received to the Handler. It returns false if source was replaced.
func (l *link) deliverRecord(source *connection, received record) bool {
	l.deliveryMutex.Lock()
	defer l.deliveryMutex.Unlock()

	l.mutex.Lock()
	if l.connection != source {
		l.mutex.Unlock()
		return false
	}
	isNew := l.applyHeader(received)
	isReset := l.isResetPending || isNew && len(received.frame) == 0
	l.isResetPending = false
	l.mutex.Unlock()

	l.isDelivering.Store(true)
	defer l.isDelivering.Store(false)
	if isReset && l.lane == wire.LaneMain {
		l.transport.counters.resets.Add(1)
		l.transport.options.Handler.HandleReset(l.peer)
	}
	if isNew && len(received.frame) > 0 {
		l.transport.options.Handler.HandleFrame(l.peer, received.frame)
	}
	return true
}

// applyHeader reports whether received has a new sequence number. The caller holds mutex.
func (l *link) applyHeader(received record) (isNew bool) {
	if l.queue.removeThrough(received.acknowledged) || received.sequence == 0 {
		l.health.recordProgress()
	}
	if !l.isWriting {
		l.queue.compactBuffer()
	}
	if received.sequence != 0 {
		l.health.acknowledgmentTicks = max(l.health.acknowledgmentTicks, 1)
	}
	isNew = received.sequence > l.receivedSequence
	l.receivedSequence = max(l.receivedSequence, received.sequence)
	return isNew
}
