package transport

import (
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A network can pass small packets and lose large ones, as with a wrong MTU. Heartbeats would then keep a leader in
// office that can commit nothing, and pings would keep calls waiting for it. So while the frames of a main link do not
// arrive, its node exchanges no control frames with that peer either. The fault becomes a partition, which every protocol handles.
// Both ends report it, so that no election timeout and no extension of it follows the second that detection takes.
//
// Only the peer can tell such a link from a full one, whose acknowledgments are late, so the sender asks it on the control path.
// See journal/blocked-links.md.
const (
	// queryTicks without an acknowledgment start the queries, and separate them.
	queryTicks = 2
	// maxReportGapTicks without a report mean that the peer is paused, or that the control path has failed too.
	maxReportGapTicks = 3 * queryTicks
	// stalledTicks without progress are reported, so that an extended lease can run out during the rest of blockTicks.
	stalledTicks = 8
	// detourTicks without progress move a link to a path through another node, which it then prefers for detourDurationTicks.
	// Each new direct connection would seem to work until its first large frame.
	detourTicks         = rerouteTicks + lossTicks
	detourDurationTicks = 200
	// blockTicks without progress block a link. They leave time for an election within 2 s.
	blockTicks = 20
	// minProgressBytes exceeds what the redials of that time deliver in small packets, and is far below a slow link's traffic.
	minProgressBytes = 8 << 10
)

// blockage is the state of a main link whose frames may not be arriving. Its plain fields belong to link.mutex.
type blockage struct {
	// isBlocked suppresses the control frames to the peer. It also keeps the queue, whose frames test the link.
	isBlocked atomic.Bool
	// waitTicks have passed since the last progress, and silentTicks since the last report.
	waitTicks, silentTicks int
	// progressBytes is the peer's count at the last progress, if hasBaseline.
	progressBytes        uint64
	hasBaseline          bool
	remainingDetourTicks int

	// sentReportBytes and receivedReportBytes are the counts in the last report to the peer and from it.
	sentReportBytes, receivedReportBytes uint64

	// readBytes counts the input of this node's direct connections of the link. Backpressure raises it too.
	readBytes atomic.Uint64
}

// clearBlockage requires that the caller holds mutex.
func (l *link) clearBlockage() {
	l.blockage.waitTicks, l.blockage.silentTicks, l.blockage.hasBaseline = 0, 0, false
	if l.blockage.isBlocked.Load() {
		l.blockage.isBlocked.Store(false)
		l.transport.options.Logger.Info("peer link is no longer blocked", "peer", l.peer)
	}
}

// checkBlockage runs every tick. It omits a link without a connection of its own, whose frames may queue at a relay.
func (l *link) checkBlockage() {
	if l.lane != wire.LaneMain {
		return
	}
	l.mutex.Lock()
	state := &l.blockage
	state.remainingDetourTicks = max(state.remainingDetourTicks-1, 0)
	if l.queue.getSize() == 0 || l.peerIncarnation == 0 || !l.isBackbone() && l.direct.Load() == nil && state.waitTicks == 0 {
		l.clearBlockage()
		l.mutex.Unlock()
		return
	}
	state.waitTicks++
	if state.silentTicks++; state.silentTicks > blockTicks { // The control path has failed too.
		l.clearBlockage()
	}
	firstQueryTick := 2 * queryTicks
	if l.isLazy() {
		firstQueryTick += lazyTicks
	}
	isDue, query := state.waitTicks >= firstQueryTick && state.waitTicks%queryTicks == 0, l.makePacket(kindProgressQuery)
	query.sequence = l.queue.start.previousSequence + 1
	if state.isBlocked.Load() {
		query.kind = kindBlockedQuery
	} else if state.waitTicks >= stalledTicks && state.hasBaseline && state.silentTicks <= maxReportGapTicks {
		query.kind = kindStalledQuery
	}
	l.mutex.Unlock()
	if isDue {
		l.reportStall(query.kind)
		l.sendOnControlPath(&query)
	}
}

func (l *link) reportStall(queryKind packetKind) {
	if report := l.transport.options.ReportStall; report != nil && queryKind != kindProgressQuery {
		report(l.peer, queryKind == kindBlockedQuery)
	}
}

// sendOnControlPath uses only a control link that has had frames, because nothing else needs to be suppressed.
func (l *link) sendOnControlPath(outgoing *packet) {
	control := l.transport.linkTable[l.peer][wire.LaneControl].Load()
	if control == nil {
		return
	}
	control.mutex.Lock()
	next := control.findPath()
	control.mutex.Unlock()
	if outgoing.lane = wire.LaneControl; next.connection != nil {
		control.packetCount.Add(1) // keeps its connection open
		next.sendPacket(outgoing)
	}
}

// receiveProgressPacket does not wait for deliveryMutex, so backpressure on the main link does not delay the control lane.
func (l *link) receiveProgressPacket(source *connection, received *packet) {
	defer l.flushQueue() // sends padding, and follows the start or the end of a detour
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !l.hasCurrentIncarnations(received):
	case received.kind == kindPaddingRequest:
		l.pushPadding()
	case received.kind != kindProgressReport:
		l.reportStall(received.kind)
		if l.deliveryMutex.TryLock() {
			l.deliveryMutex.Unlock()
		} else {
			l.blockage.readBytes.Add(minProgressBytes)
		}
		report := l.makePacket(kindProgressReport)
		report.lane, report.sequence = wire.LaneControl, l.blockage.readBytes.Load()
		if report.sequence == l.blockage.sentReportBytes && received.sequence > l.receivedSequence {
			l.transport.padding.isRequested.Store(true)
		}
		l.blockage.sentReportBytes = report.sequence
		l.transport.getLink(l.peer, wire.LaneControl).packetCount.Add(1)
		sendReply(source, report)
	case !l.applyAcknowledgment(received.acknowledged):
		l.recordReport(received.sequence)
	}
}

func (l *link) recordReport(readBytes uint64) {
	state := &l.blockage
	followsSilence := state.silentTicks > maxReportGapTicks
	if state.silentTicks = 0; l.queue.getSize() == 0 {
		return
	}
	if state.hasBaseline && !followsSilence && readBytes == state.receivedReportBytes {
		l.transport.padding.isRequested.Store(true)
	}
	state.receivedReportBytes = readBytes
	switch {
	case state.isBlocked.Load():
	case !state.hasBaseline || followsSilence:
		// A peer that has just woken from a pause answers old queries before it has read the frames.
		state.progressBytes, state.hasBaseline, state.waitTicks = readBytes, true, min(state.waitTicks, blockTicks/4)
		state.remainingDetourTicks = 0 // The detour may be what has failed.
	case readBytes >= state.progressBytes+minProgressBytes:
		state.progressBytes, state.waitTicks = readBytes, min(state.waitTicks, queryTicks)
	case state.waitTicks >= blockTicks:
		state.isBlocked.Store(true)
		state.remainingDetourTicks = 0 // The detour has not helped, and would delay the end of the blockage.
		l.transport.options.Logger.Warn("peer link is blocked: small packets arrive, but its frames do not; check the MTU of the path",
			"peer", l.peer, "queued_bytes", l.queue.getSize())
	case state.waitTicks >= detourTicks:
		state.remainingDetourTicks = detourDurationTicks
	}
}

// isControlSuppressed reports whether a frame for l must be discarded.
func (l *link) isControlSuppressed() bool {
	if l.lane != wire.LaneControl {
		return false
	}
	main := l.transport.linkTable[l.peer][wire.LaneMain].Load()
	return main != nil && main.blockage.isBlocked.Load()
}
