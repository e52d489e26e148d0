package transport

import "time"

// Link timeouts count ticks. A paused process skips ticks, so it does not
// attribute its own pause to its peers.
const (
	tickInterval = 50 * time.Millisecond
	// acknowledgmentDelayTicks exceeds the heartbeat interval, so that heartbeats carry most acknowledgments.
	acknowledgmentDelayTicks = 3
	// redialTicks without an acknowledgment start the search for a new connection,
	// because TCP's own retransmissions back off for up to minutes.
	redialTicks = 6
	// dialIntervalTicks separates dials, which overlap because SYNs are retransmitted only after 1 s.
	dialIntervalTicks = 2
	// dropTicks without an acknowledgment drop the queue.
	dropTicks = 20

	// The slowPeer values apply while the peer's kernel accepts connections and its process is silent.
	slowPeerDialIntervalTicks = 5
	slowPeerDropTicks         = 100

	// redialsPerTick limits the redials of a node that has lost many links. Each new connection allows
	// redialsPerConnection more, so the rate grows exponentially after a heal. See journal/many-nodes.md.
	redialsPerTick       = 10
	redialsPerConnection = 4
	// Links without a new frame for idleTicks share idleRedialsPerTick instead. They owe their
	// peers only a loss notice, and must not delay the links that messages are waiting for.
	idleTicks          = 60
	idleRedialsPerTick = 2
	// Every linksPerExtraTick links delay each redial by one tick, which limits what all peers together send
	// to a congested node. maxExtraTicks bounds what that adds to the recovery from a partition.
	linksPerExtraTick = 50
	maxExtraTicks     = 10
)

// totalQueueFactor times Options.MaxQueueBytes limits the queues of all links together.
const totalQueueFactor = 4

// linkHealth is guarded by link.mutex.
type linkHealth struct {
	stallTicks          int // since the peer last showed progress on a non-empty queue
	acknowledgmentTicks int // 0 if no acknowledgment is due, else 1 + the ticks since it became due
	dialTicks           int // since the last dial
	unusedTicks         int // since the last frame was queued
	hasDialed           bool
	pendingHandshakes   int // dials that have a TCP connection
	progressCount       uint64
}

// recordProgress notes an acknowledgment or a new connection.
func (h *linkHealth) recordProgress() { h.stallTicks, h.progressCount = 0, h.progressCount+1 }

func (h *linkHealth) getTickLimits() (dialLimit, dropLimit int) {
	if h.pendingHandshakes > 0 {
		return slowPeerDialIntervalTicks, slowPeerDropTicks
	}
	return dialIntervalTicks, dropTicks
}

// redialBudget shares the redials of one tick between a class of stalled links, in round-robin order.
type redialBudget struct {
	dialsPerTick   int
	isForIdleLinks bool

	remaining       int
	extraTicks      int
	nextLinkIndex   int
	connectionCount uint64 // at the previous tick
}

func (b *redialBudget) refillForTick(linkCount int, connectionCount uint64) {
	b.remaining = b.dialsPerTick + redialsPerConnection*int(connectionCount-b.connectionCount)
	b.extraTicks = min(linkCount/linksPerExtraTick, maxExtraTicks)
	b.connectionCount = connectionCount
}

// redialLinks spends the budget of one tick.
func (b *redialBudget) redialLinks(links []*link, connectionCount uint64) {
	b.refillForTick(len(links), connectionCount)
	firstIndex := b.nextLinkIndex
	for offset := 0; offset < len(links) && b.remaining > 0; offset++ {
		index := (firstIndex + offset) % len(links)
		if links[index].redialIfDue(b.isForIdleLinks, b.extraTicks) {
			b.remaining--
			b.nextLinkIndex = index + 1
		}
	}
}

func (t *Transport) monitorLinks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	activeBudget := redialBudget{dialsPerTick: redialsPerTick}
	idleBudget := redialBudget{dialsPerTick: idleRedialsPerTick, isForIdleLinks: true}
	for {
		select {
		case <-t.lifetime.Done():
			return
		case <-ticker.C:
			links, connectionCount := t.listLinks(), t.counters.connections.Load()
			t.checkLinks(links)
			activeBudget.redialLinks(links, connectionCount)
			idleBudget.redialLinks(links, connectionCount)
		}
	}
}

func (t *Transport) checkLinks(links []*link) {
	var largest *link
	var largestBytes, totalBytes int
	for _, link := range links {
		link.sendDueAcknowledgment()
		queuedBytes := link.checkProgress()
		totalBytes += queuedBytes
		if queuedBytes > largestBytes {
			largest, largestBytes = link, queuedBytes
		}
	}
	if totalBytes > totalQueueFactor*t.options.MaxQueueBytes {
		largest.mutex.Lock()
		defer largest.mutex.Unlock()
		largest.dropQueue("send queues of all links are full")
	}
}

// isStalled reports whether the link needs a new connection. The caller holds mutex.
func (l *link) isStalled() bool { return l.connection == nil || l.health.stallTicks >= redialTicks }

// checkProgress advances the link's timeouts by one tick.
func (l *link) checkProgress() (queuedBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dialLimit, dropLimit := l.health.getTickLimits()
	if l.queue.getSize() > 0 {
		l.health.stallTicks++
	}
	if l.health.stallTicks >= dropLimit {
		l.dropQueue("peer is unreachable")
	}
	l.health.unusedTicks++
	l.health.dialTicks++
	if !l.isStalled() {
		l.health.dialTicks = min(l.health.dialTicks, dialLimit) // so that extraTicks also precede the first redial
	}
	return l.queue.getSize()
}

// redialIfDue reports whether it dialed. It skips the link unless its idleness equals isIdle.
func (l *link) redialIfDue(isIdle bool, extraTicks int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dialLimit, _ := l.health.getTickLimits()
	isDue := l.isStalled() && l.health.dialTicks >= dialLimit+extraTicks
	return isDue && isIdle == (l.health.unusedTicks >= idleTicks) && l.startDial()
}

// sendDueAcknowledgment sends a bare acknowledgment if no frame has carried one in time.
// It also sends one during a long frame or backpressure, which are not stalls.
func (l *link) sendDueAcknowledgment() {
	l.mutex.Lock()
	current, sequence := l.connection, l.receivedSequence
	isDue := l.hasPartialRecord.Swap(false) || l.isDelivering.Load() ||
		l.health.acknowledgmentTicks >= acknowledgmentDelayTicks
	if isDue {
		l.health.acknowledgmentTicks = 0
	} else if l.health.acknowledgmentTicks > 0 {
		l.health.acknowledgmentTicks++
	}
	l.mutex.Unlock()
	if isDue && current != nil {
		l.writeRecords(current, appendRecord(nil, record{acknowledged: sequence}))
	}
}
