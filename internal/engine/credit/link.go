package credit

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/codel"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// markersPerWindow keeps a Link busy while a marker returns.
	markersPerWindow = 4
	// Unmarked bytes count as in flight. Without maxUnmarkedBytes, their share alone would grow any window to its maximum.
	maxUnmarkedBytes = 64 << 10
	// overheadBytes stands for a message's headers and its counterpart, which fill a link if the values are small or absent.
	overheadBytes = 128
)

// Link has the credit for the row values in one event loop's lock replies and commit requests to one node.
// These have no acknowledgment, so a wire.CreditMarker follows them and comes back.
type Link struct {
	links      *Links
	node       model.NodeID
	window     *Window
	queue      Queue
	fragmenter fragmenter
	// delays follows the queue in the network, which lock requests join. markWeight is its result for the last marker.
	delays     codel.Filter
	markWeight wire.MarkWeight

	unmarkedBytes int
	// route is that of the last value. Its loop answers the next marker after it has processed that value.
	route        wire.Route
	inFlight     []sentMarker
	isActive     bool // the link is in links.active
	silenceTimer *timers.Timer
	isSilent     bool // a marker has expired, and none has returned since
}

type sentMarker struct {
	sequence  uint64
	byteCount int
	sendTime  time.Duration
}

// FindLimit implements Source.
func (l *Link) FindLimit(byteCount int) Limit {
	if l.needsFragments(byteCount) {
		return l.FindTransferLimit(Values, byteCount)
	}
	return l.window.FindLimit(Foreground, byteCount)
}

// CanSend reports whether byteCount bytes of values may be sent without Enqueue.
func (l *Link) CanSend(byteCount int) bool {
	return l.queue.IsEmpty() && !l.FindLimit(byteCount+overheadBytes).IsReached()
}

// Acquire takes the credit for values that are sent to route, even if there is none.
func (l *Link) Acquire(route wire.Route, byteCount int) {
	l.acquireBytes(route, byteCount+overheadBytes)
}

// Reserve is Acquire for values that Send will get. Fragments take their credit later.
func (l *Link) Reserve(route wire.Route, byteCount int) {
	if l.needsFragments(byteCount + overheadBytes) {
		l.fragmenter.reservationExpiry = l.links.context.Now() + reservationTimeout
	} else {
		l.Acquire(route, byteCount)
	}
}

// AcquireForRequest takes the credit for a lock request, and returns the weight of its transaction's mark.
// Requests never wait for credit, because probes must not overtake them, so only that mark keeps them from filling the link.
// A class gets few marks if Raft entries fill the link. Those wait for credit, and their own classes are marked there.
// The weight is from a completed round trip: a node that has failed must not slow a class on all other nodes.
func (l *Link) AcquireForRequest(route wire.Route, class model.Class, byteCount int) wire.MarkWeight {
	l.acquireBytes(route, byteCount)
	if len(l.inFlight) == 0 {
		return 0
	}
	context := l.links.context
	weight := min(l.markWeight, wire.WeighDelay(context.Now()-l.inFlight[0].sendTime))
	context.Usage.IsLinkCongested = context.Usage.IsLinkCongested || weight > 0
	return l.queue.shares.drawWeight(context, class, byteCount, l.queue.shares.appendBytes, weight)
}

// ChargeReply counts the values of a lock reply toward the share of class, so that the marks for requests go to the class that fills the link.
func (l *Link) ChargeReply(class model.Class, byteCount int) {
	l.queue.shares.addBytes(class, byteCount, l.links.context.Now())
}

func (l *Link) acquireBytes(route wire.Route, byteCount int) {
	l.window.Acquire(Foreground, byteCount)
	l.route, l.unmarkedBytes = route, l.unmarkedBytes+byteCount
	if l.isMarkerDue() {
		l.activate()
	}
}

// Enqueue is Queue.Add with this link as the Source.
func (l *Link) Enqueue(work Work) wire.Mark {
	l.activate()
	work.Source, work.ByteCount = l, work.ByteCount+overheadBytes
	return l.queue.Add(work)
}

func (l *Link) activate() {
	if !l.isActive {
		l.isActive, l.links.active = true, append(l.links.active, l)
	}
}

func (l *Link) isMarkerDue() bool {
	return l.unmarkedBytes >= min(l.window.GetSize()/markersPerWindow, maxUnmarkedBytes) || !l.queue.IsEmpty() && l.unmarkedBytes > 0
}

func (l *Link) sendMarker() {
	context := l.links.context
	sequence := uint64(context.NextTimestamp()) // A counter could match a marker from before a restart.
	l.inFlight, l.unmarkedBytes = append(l.inFlight, sentMarker{sequence, l.unmarkedBytes, context.Now()}), 0
	context.Send(l.node, l.route, &wire.CreditMarker{Sequence: sequence})
	if !l.silenceTimer.IsPending() {
		l.silenceTimer = context.Schedule(l.links.timeout, l.expireMarkers)
	}
}

// expireMarkers lets the queue of a failed node drain, and survives a marker that was lost without a link reset.
func (l *Link) expireMarkers() {
	context := l.links.context
	for len(l.inFlight) > 0 {
		if remaining := l.inFlight[0].sendTime + l.links.timeout - context.Now(); remaining > 0 {
			l.silenceTimer = context.Schedule(remaining, l.expireMarkers)
			return
		}
		l.releaseMarkers(1)
		l.isSilent = true
	}
}

func (l *Link) releaseMarkers(markerCount int) {
	for _, marker := range l.inFlight[:markerCount] {
		l.window.Release(Foreground, marker.byteCount)
	}
	l.inFlight = slices.Delete(l.inFlight, 0, markerCount)
}

// handleReturnedMarker also returns the credit of earlier markers, because the link keeps their order.
func (l *Link) handleReturnedMarker(marker *wire.CreditMarker) {
	if index := slices.IndexFunc(l.inFlight, func(sent sentMarker) bool { return sent.sequence == marker.Sequence }); index >= 0 {
		sent := l.inFlight[index]
		l.releaseMarkers(index + 1)
		if l.isSilent = false; sent.sendTime <= l.fragmenter.lastAppendTime {
			l.fragmenter.appendArrivalTime = l.links.context.Now()
		}
		l.window.AddSample(Sample{ByteCount: sent.byteCount, SendTime: sent.sendTime, InputDelay: marker.InputDelay})
		l.markWeight = l.delays.WeighDelay(l.window.link.excess, l.links.context.Now())
	}
}
