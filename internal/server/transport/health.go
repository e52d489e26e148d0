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
	hasDialed           bool
	pendingHandshakes   int // dials that have a TCP connection
	progressCount       uint64
}

// recordProgress notes an acknowledgment or a new connection.
func (h *linkHealth) recordProgress() { h.stallTicks, h.progressCount = 0, h.progressCount+1 }

// redialBudget shares the redials of one tick between the stalled links, in round-robin order.
type redialBudget struct {
	remaining       int
	extraTicks      int
	nextLinkIndex   int
	connectionCount uint64 // at the previous tick
}

func (b *redialBudget) refillForTick(linkCount int, connectionCount uint64) {
	b.remaining = redialsPerTick + redialsPerConnection*int(connectionCount-b.connectionCount)
	b.extraTicks = min(linkCount/linksPerExtraTick, maxExtraTicks)
	b.connectionCount = connectionCount
}

func (t *Transport) monitorLinks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var budget redialBudget
	for {
		select {
		case <-t.lifetime.Done():
			return
		case <-ticker.C:
			t.checkLinks(&budget)
		}
	}
}

func (t *Transport) checkLinks(budget *redialBudget) {
	links := t.listLinks()
	budget.refillForTick(len(links), t.counters.connections.Load())
	var largest *link
	largestBytes, totalBytes, firstIndex := 0, 0, budget.nextLinkIndex
	for offset := range links {
		index := (firstIndex + offset) % len(links)
		link := links[index]
		link.sendDueAcknowledgment()
		queuedBytes, hasDialed := link.checkProgress(budget.remaining > 0, budget.extraTicks)
		if hasDialed {
			budget.remaining, budget.nextLinkIndex = budget.remaining-1, index+1
		}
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
func (l *link) checkProgress(mayDial bool, extraTicks int) (queuedBytes int, hasDialed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dialLimit, dropLimit := dialIntervalTicks, dropTicks
	if l.health.pendingHandshakes > 0 {
		dialLimit, dropLimit = slowPeerDialIntervalTicks, slowPeerDropTicks
	}
	if l.queue.getSize() > 0 {
		l.health.stallTicks++
	}
	if l.health.stallTicks >= dropLimit {
		l.dropQueue("peer is unreachable")
	}
	l.health.dialTicks++
	if !l.isStalled() {
		l.health.dialTicks = min(l.health.dialTicks, dialLimit) // so that extraTicks also precede the first redial
	} else if mayDial && l.health.dialTicks >= dialLimit+extraTicks {
		hasDialed = l.startDial()
	}
	return l.queue.getSize(), hasDialed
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
