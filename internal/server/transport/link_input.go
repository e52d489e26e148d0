package transport

import (
	"bytes"
	"cmp"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// linkInput is what remains to be done for a packet after link.mutex is released.
type linkInput struct {
	isReset    bool
	newFrames  []byte // encoded
	needsFlush bool
}

// receivePacket passes the new frames of received to the Handler.
func (l *link) receivePacket(source *connection, received *packet) {
	l.deliveryMutex.Lock()
	defer l.deliveryMutex.Unlock()
	if l.filterReplaced(source, received) {
		return
	}
	// A relayed link has no handshake, and a connection may be older than its peer's version. The sender repeats a dropped packet.
	if l.transport.options.Version.Raise(clusterversion.Progress{Prepared: received.version}) != nil {
		return
	}
	input := l.applyPacket(source, received)
	if input.needsFlush {
		l.flushQueue()
	}
	handler := l.transport.options.Handler
	if input.isReset && l.lane == wire.LaneMain {
		l.transport.counters.resets.Add(1)
		handler.HandleReset(l.peer)
	}
	for rest := input.newFrames; len(rest) > 0; {
		frame, size := parseFrame(rest)
		if !bytes.Equal(frame, paddingFrame) && !l.isControlSuppressed() {
			handler.HandleFrame(l.peer, frame)
		}
		rest = rest[size:]
	}
}

func (l *link) applyPacket(source *connection, received *packet) (input linkInput) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasCurrentIncarnations(received) {
		l.exchangeIncarnations(source, received)
		input.needsFlush = true
		if !l.hasCurrentIncarnations(received) {
			return input
		}
	}
	if l.acceptedIncarnation != l.peerIncarnation {
		l.acceptedIncarnation = l.peerIncarnation
		l.firstAcceptedIncarnation = cmp.Or(l.firstAcceptedIncarnation, l.peerIncarnation)
		l.transport.recordAcceptance(l.peer, l.peerIncarnation)
	}
	if wasUnconfirmed := l.isPathUnconfirmed; l.applyAcknowledgment(received.acknowledged) {
		input.needsFlush = input.needsFlush || wasUnconfirmed
	}
	if len(received.payload) > 0 {
		input.newFrames = l.acceptFrames(received.sequence, received.payload)
		l.scheduleAcknowledgment(source, received.kind)
		l.packetCount.Add(1)
	}
	if received.kind == kindPoll {
		l.acknowledgmentTarget = source
		l.sendDueAcknowledgment()
	}
	input.isReset, l.isResetPending = l.isResetPending, false
	return input
}

// The remaining methods require that the caller holds mutex.

// applyAcknowledgment reports whether it has removed any frame.
func (l *link) applyAcknowledgment(sequence uint64) bool {
	if !l.queue.removeThrough(sequence) {
		return false
	}
	l.timeouts, l.isPathUnconfirmed = linkTimeouts{}, false
	l.clearBlockage()
	if !l.isWriting {
		l.queue.compactBuffer()
	}
	return true
}

// acceptFrames returns the frames of payload that continue the received ones. Only a loss notice may follow a gap.
// It is the first frame of its sender's queue, and therefore of any payload.
func (l *link) acceptFrames(sequence uint64, payload []byte) []byte {
	for start, end := 0, 0; ; sequence++ {
		frame, size := parseFrame(payload[end:])
		if size == 0 || len(frame) > 0 && sequence > l.receivedSequence+1 {
			return payload[start:end]
		}
		end += size
		if sequence <= l.receivedSequence {
			start = end
			continue
		}
		l.receivedSequence = sequence
		if len(frame) == 0 {
			start, l.isResetPending = end, true
		}
	}
}

func (l *link) hasCurrentIncarnations(received *packet) bool {
	return received.sourceIncarnation == l.peerIncarnation && received.destinationIncarnation == l.transport.incarnation
}

// exchangeIncarnations handles a packet that shows that one end does not know the other's incarnation.
//
// Incarnations have no order, and a relay can deliver a packet of a previous one late. So only one that repeats
// peerIncarnation replaces it: that one ran after peerIncarnation became known. Otherwise frames could be delivered twice.
func (l *link) exchangeIncarnations(source *connection, received *packet) {
	knowsThisNode := received.destinationIncarnation == l.transport.incarnation
	switch {
	case l.peerIncarnation == 0:
		l.peerIncarnation = received.sourceIncarnation
	case received.kind == kindIncarnation && knowsThisNode && received.sequence == l.peerIncarnation:
		l.transport.recordReplacement(l.peer, l.peerIncarnation)
		l.peerIncarnation, l.receivedSequence = received.sourceIncarnation, 0
		l.dropQueue("peer restarted")
	}
	if !knowsThisNode && received.kind != kindIncarnation {
		answer := l.makePacket(kindIncarnation)
		answer.destinationIncarnation, answer.sequence, answer.acknowledged = received.sourceIncarnation, received.destinationIncarnation, 0
		sendReply(source, answer)
		l.queue.markUnwritten() // the peer has discarded them
		l.isPathUnconfirmed = l.queue.hasUnwritten()
	}
	if received.sourceIncarnation != l.peerIncarnation {
		sendReply(source, l.makePacket(kindPoll))
	}
}

func (l *link) scheduleAcknowledgment(source *connection, kind packetKind) {
	if kind != kindLazyFrames {
		l.acknowledgmentDelayTicks = 0
	} else if l.acknowledgmentTarget == nil {
		l.acknowledgmentDelayTicks = lazyTicks
	}
	l.acknowledgmentTarget = source
}

// sendDueAcknowledgment acknowledges the received frames, unless a sent frame has done so.
func (l *link) sendDueAcknowledgment() {
	if l.acknowledgmentTarget != nil {
		sendReply(l.acknowledgmentTarget, l.makePacket(kindAcknowledgment))
		l.acknowledgmentTarget = nil
	}
}

// sendReply uses the connection on which the peer's packet arrived, because this node's own path may have failed unnoticed.
func sendReply(source *connection, reply packet) {
	path{source, maxDistance}.sendPacket(&reply)
}
