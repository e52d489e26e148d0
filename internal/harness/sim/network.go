package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxReorderDelay bounds the delay of a duplicated or reordered frame.
const maxReorderDelay = 2 * time.Second

// network models the transport: each link is ordered, and every loss is reported to both ends.
type network struct {
	*world
	links     []link
	envelopes []wire.Envelope
	// intercept, if set, sees each message on arrival, and returns true to withhold it.
	intercept func(message) bool
	// onFrame, if set, sees the messages of each frame that arrives from another node.
	onFrame func([]wire.Envelope)
}

// link is one direction of one lane between two nodes.
type link struct {
	from, to *node
	queue    []packet
	timer    *timers.Timer
	// cutCount is the number of faults that block the link. Its frames wait meanwhile.
	cutCount int
	wasUsed  bool
	shaped   *shapedConnection // nil if bandwidth is unlimited
}

// packet is a frame or, if that is nil, the report of a link reset.
type packet struct {
	frame       []byte
	arrivalTime time.Duration
}

func newNetwork(w *world) *network {
	n := &network{world: w}
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			for range wire.LaneCount {
				n.links = append(n.links, link{from: from, to: to})
			}
		}
	}
	return n
}

// getLanes returns the links from one node to another, indexed by wire.Lane.
func (n *network) getLanes(from, to *node) []link {
	return n.links[(int(from.id-1)*len(n.nodes)+int(to.id-1))*int(wire.LaneCount):][:wire.LaneCount]
}

// hasLink is false for two nodes of a sparse backbone that have exchanged no frame.
func (n *network) hasLink(first, second *node) bool {
	return len(n.nodes) <= backbone.MaxFullMeshNodes || n.getLanes(first, second)[wire.LaneMain].wasUsed || n.getLanes(second, first)[wire.LaneMain].wasUsed
}

func (n *network) sendFrame(from, to *node, lane wire.Lane, frame []byte) {
	var sendTime [8]byte
	binary.LittleEndian.PutUint64(sendTime[:], uint64(n.now))
	_, _ = n.digest.Write(sendTime[:]) // a hash returns no error
	_, _ = n.digest.Write(frame)
	if n.getLanes(from, to)[wire.LaneMain].wasUsed = true; !to.isRunning() {
		return
	}
	frame = slices.Clone(frame)
	if from == to {
		n.deliverFrame(from, to, frame)
		return
	}
	if n.random.drawBool(n.plan.duplicatePercent) {
		n.coverage[counterDuplicatedFrames]++
		n.deliverOutOfOrder(from, to, frame)
	}
	if n.random.drawBool(n.plan.reorderPercent) {
		n.coverage[counterReorderedFrames]++
		n.deliverOutOfOrder(from, to, frame)
	} else {
		n.getLanes(from, to)[lane].sendFrame(frame)
	}
}

func (n *network) deliverOutOfOrder(from, to *node, frame []byte) {
	n.schedule(n.random.drawLogUniform(n.plan.networkLatency/4, maxReorderDelay), func() { n.deliverFrame(from, to, frame) })
}

func (n *network) deliverFrame(from, to *node, frame []byte) {
	timestamp, envelopes, err := wire.ParseFrame(frame, n.envelopes[:0])
	if err != nil {
		n.reportViolation(Internal, "frame from node %d: %v", from.id, err)
	}
	if n.onFrame != nil && from != to {
		n.onFrame(envelopes)
	}
	for _, envelope := range envelopes {
		if m := (message{envelope, from.id, to.id, timestamp}); n.intercept == nil || !n.intercept(m) {
			n.deliverMessage(m)
		}
	}
	n.envelopes = envelopes
}

func (n *network) deliverMessage(m message) {
	loops := n.getNode(m.to).loops
	for index, l := range loops {
		if m.Route == wire.RouteAllLoops || int(m.Route)%len(loops) == index {
			l.addMessage(m)
		}
	}
}

// reportReset tells both nodes, once the link to each works, that frames may have been lost.
func (n *network) reportReset(first, second *node) {
	if first != second && first.isRunning() && second.isRunning() {
		n.getLanes(first, second)[wire.LaneMain].enqueuePacket(nil)
		n.getLanes(second, first)[wire.LaneMain].enqueuePacket(nil)
	}
}

// resetLink loses a random suffix of the frames in flight from one node to another.
func (n *network) resetLink(from, to *node) {
	n.dropSuffix(from, to)
	n.reportReset(from, to)
}

func (n *network) dropSuffix(from, to *node) {
	lanes := n.getLanes(from, to)
	for index := range lanes {
		l, keptCount := &lanes[index], 0
		if to.isRunning() && n.random.drawBool(50) {
			keptCount = n.random.drawInt(0, len(l.queue))
		}
		n.coverage[counterLostFrames] += uint64(len(l.queue) - keptCount)
		l.queue = l.queue[:keptCount]
	}
}

// dropFramesOf handles a crash. The node's next start reports the loss.
func (n *network) dropFramesOf(crashed *node) {
	for _, peer := range n.nodes {
		n.dropSuffix(crashed, peer)
		n.dropSuffix(peer, crashed)
	}
}

// cutLink blocks frames in one direction. After heal they arrive late, or the link is reset.
func (n *network) cutLink(from, to *node) (heal func()) {
	healLanes := n.cutLanes(from, to, wire.LaneMain, wire.LaneBulk, wire.LaneControl)
	return func() {
		if n.random.drawBool(60) {
			n.resetLink(from, to)
		}
		healLanes()
	}
}

// cutLanes delays the frames of some lanes in one direction until heal.
func (n *network) cutLanes(from, to *node, lanes ...wire.Lane) (heal func()) {
	links := n.getLanes(from, to)
	for _, lane := range lanes {
		links[lane].cutCount++
	}
	return func() {
		for _, lane := range lanes {
			links[lane].cutCount--
			links[lane].scheduleArrival()
		}
	}
}

// partitionNodes cuts all links between side and the other nodes.
func (n *network) partitionNodes(side ...*node) (heal func()) {
	var heals []func()
	for _, inside := range side {
		for _, outside := range n.nodes {
			if !slices.Contains(side, outside) {
				heals = append(heals, n.cutLink(inside, outside), n.cutLink(outside, inside))
			}
		}
	}
	return func() {
		for _, healLink := range heals {
			healLink()
		}
	}
}

// partitionPastDropTimeout is for a cut that outlasts the transport's retention: all links with waiting frames lose them and are reset.
func (n *network) partitionPastDropTimeout(firstSide, secondSide []*node) (heal func()) {
	addCuts := func(cutCount int) {
		for _, first := range firstSide {
			for _, second := range secondSide {
				if lostCount := n.addCuts(first, second, cutCount) + n.addCuts(second, first, cutCount); lostCount > 0 {
					n.reportReset(first, second)
				}
			}
		}
	}
	addCuts(1)
	return func() { addCuts(-1) }
}

// addCuts with a negative cutCount also drops the waiting frames.
func (n *network) addCuts(from, to *node, cutCount int) (lostCount int) {
	lanes := n.getLanes(from, to)
	for index := range lanes {
		l := &lanes[index]
		if l.cutCount += cutCount; cutCount < 0 {
			lostCount, l.queue = lostCount+len(l.queue), nil
		}
	}
	return lostCount
}

func (l *link) sendFrame(frame []byte) {
	l.from.chargePacket()
	if l.shaped == nil {
		l.enqueuePacket(frame)
	} else {
		l.shaped.send(len(frame), func() { l.enqueuePacket(frame) })
	}
}

func (l *link) enqueuePacket(frame []byte) {
	sender := l.from
	latency := sender.random.drawLatency(sender.plan.networkLatency) + sender.extraSendLatency + l.to.extraReceiveLatency
	if l.cutCount == 0 {
		latency += sender.passTunnel() + l.to.passTunnel()
	}
	l.queue = append(l.queue, packet{frame: frame, arrivalTime: sender.now + latency})
	l.scheduleArrival()
}

func (l *link) scheduleArrival() {
	if len(l.queue) > 0 && l.cutCount == 0 && !l.timer.IsPending() {
		l.timer = l.to.schedule(max(l.queue[0].arrivalTime-l.to.now, 0), l.deliverPackets)
	}
}

func (l *link) deliverPackets() {
	count := 0
	for ; l.cutCount == 0 && count < len(l.queue) && l.queue[count].arrivalTime <= l.to.now; count++ {
		if frame := l.queue[count].frame; frame != nil {
			l.to.chargePacket()
			l.to.network.deliverFrame(l.from, l.to, frame)
			continue
		}
		l.to.tracef("node %d sees a reset of its link to node %d", l.to.id, l.from.id)
		for _, receiver := range l.to.loops {
			receiver.postWithMessages(func() { receiver.engine.HandleLinkReset(l.from.id) })
		}
	}
	l.queue = slices.Delete(l.queue, 0, count)
	l.scheduleArrival()
}
