package credit

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// minFragmentBytes keeps the headers and the marker of each fragment below a twentieth of the link.
	minFragmentBytes = 4 << 10
	maxFragmentBytes = 128 << 10
	// maxUnpacedBytes limits a fragment that is sent without credit.
	maxUnpacedBytes = 16 << 20
	// A fragment takes fragmentTime at the best rate that its link has shown. If it followed
	// only the window, the jitter of a busy host would cut values into pieces that cost yet more CPU time.
	fragmentTime = 500 * time.Microsecond
	// reservationTimeout ends the reservation for a lock reply that is abandoned while its rows are read.
	reservationTimeout = 100 * time.Millisecond
)

// Values is the Traffic of lock replies and commit requests in Link.Send. The others are those of Raft appends.
const Values = CatchUp + 1

// fragmenter sends the messages that exceed the window of a Link, one at a time, in fragments that take its credit.
// If each sender had one whole value in flight, every hop of a probe or a pin would wait for all of them (P3).
type fragmenter struct {
	link      *Link
	transfers []transfer
	// reservationExpiry is in the future from Link.Reserve for a large value until its Link.Send.
	reservationExpiry time.Duration
	// lastAppendTime is when the last fragment of an append was sent, and appendArrivalTime when its marker returned.
	lastAppendTime, appendArrivalTime time.Duration
	isQueued                          bool // the link's queue has the next fragment
}

type transfer struct {
	route   wire.Route
	traffic Traffic
	// unsent is the next fragment, with the rest of the message as its Data.
	unsent wire.Fragment
	// successors are the small appends of the same shard, which a follower would reject if they came first.
	successors []wire.Encoded
}

// FindLimit implements Source for the fragments.
func (f *fragmenter) FindLimit(byteCount int) Limit {
	return f.link.window.FindLimit(Foreground, byteCount)
}

func (t *transfer) isAppend() bool { return t.traffic != Values }

func (l *Link) needsFragments(byteCount int) bool {
	return byteCount > idleWindowBytes && byteCount > l.window.GetSize() && l.node != l.links.context.Node
}

// FindTransferLimit allows each traffic one fragmented message, so that the others wait where they can be overtaken and marked.
func (l *Link) FindTransferLimit(traffic Traffic, byteCount int) Limit {
	if f := &l.fragmenter; l.needsFragments(byteCount) && (traffic == Values && l.links.context.Now() < f.reservationExpiry ||
		slices.ContainsFunc(f.transfers, func(pending transfer) bool { return pending.traffic == traffic })) {
		return Limit{l.node, ResourceLink}
	}
	return Limit{}
}

// Send sends message, which has byteCount bytes of values or entries, and does not retain it.
// If isDelayed, later messages can overtake it, except for the appends of its shard.
func (l *Link) Send(route wire.Route, traffic Traffic, message wire.Message, byteCount int) (isDelayed bool) {
	f, context := &l.fragmenter, l.links.context
	if traffic == Values {
		byteCount += overheadBytes
	} else {
		l.queue.shares.addAppendBytes(byteCount, context.Now())
	}
	if l.needsFragments(byteCount) {
		payload := codec.Marshal(message)
		f.addTransfer(transfer{route: route, traffic: traffic, unsent: wire.Fragment{
			MessageID: uint64(context.NextTimestamp()), MessageKind: message.Kind(), MessageBytes: len(payload), Data: payload,
		}})
		return true
	}
	for index := len(f.transfers) - 1; index >= 0 && traffic != Values; index-- {
		if pending := &f.transfers[index]; pending.route == route && pending.isAppend() {
			pending.successors = append(pending.successors, wire.Encoded{PayloadKind: message.Kind(), Payload: codec.Marshal(message)})
			return true
		}
	}
	context.Send(l.node, route, message)
	return false
}

// FlushAppends sends the rest of the shard's delayed appends without credit, for a message that must neither overtake nor wait for them.
func (l *Link) FlushAppends(route wire.Route) { l.fragmenter.flushTransfers(route, true) }

// FlushValues sends the rest of the delayed Values for route without credit.
func (l *Link) FlushValues(route wire.Route) { l.fragmenter.flushTransfers(route, false) }

func (f *fragmenter) flushTransfers(route wire.Route, isAppend bool) {
	for index := 0; index < len(f.transfers); {
		if pending := &f.transfers[index]; pending.route == route && pending.isAppend() == isAppend {
			f.sendFragment(index, maxUnpacedBytes)
		} else {
			index++
		}
	}
}

// IsTransferringAppend reports whether a fragmented append, or the time to acknowledge it, explains the silence of the node's log.
func (l *Link) IsTransferringAppend() bool {
	const maxAppendSyncTime = 100 * time.Millisecond
	f := &l.fragmenter
	return slices.ContainsFunc(f.transfers, func(pending transfer) bool { return pending.isAppend() }) ||
		len(l.inFlight) > 0 && l.inFlight[0].sendTime <= f.lastAppendTime || l.links.context.Now() < f.appendArrivalTime+maxAppendSyncTime
}

func (f *fragmenter) addTransfer(added transfer) {
	if added.traffic == Values {
		f.reservationExpiry = 0
	}
	if f.transfers = append(f.transfers, added); !f.isQueued {
		f.queueFragment()
	}
}

func (f *fragmenter) computeFragmentBytes() int {
	window := f.link.window
	byteCount := min(window.GetSize()/markersPerWindow, minTimedBytes/2) // Larger ones would raise the delay that the window tolerates.
	if costPerByte := window.link.costPerByte.get(); costPerByte > 0 {
		byteCount = max(byteCount, int(float64(fragmentTime)/costPerByte))
	}
	return min(max(byteCount, minFragmentBytes), maxFragmentBytes)
}

// queueFragment shares the credit equally with each class's small values.
func (f *fragmenter) queueFragment() {
	byteCount := f.computeFragmentBytes()
	f.link.activate()
	f.isQueued = true
	f.link.queue.addContinuation(Work{Source: f, ByteCount: byteCount, Run: func() {
		if f.link.isSilent { // Otherwise the queue of a failed node would take one timeout per window to drain.
			byteCount = maxUnpacedBytes
		}
		if f.isQueued = false; len(f.transfers) > 0 {
			f.sendFragment(0, byteCount)
		}
		if len(f.transfers) > 0 {
			f.queueFragment()
		}
	}})
}

func (f *fragmenter) sendFragment(transferIndex, maxBytes int) {
	l, current := f.link, &f.transfers[transferIndex]
	context, fragment := l.links.context, current.unsent
	byteCount := min(maxBytes, len(fragment.Data))
	fragment.Data, current.unsent.Data = fragment.Data[:byteCount], fragment.Data[byteCount:]
	current.unsent.Offset += byteCount
	context.Send(l.node, current.route, &fragment)
	l.window.fragmentExpiry = context.Now() + baselinePeriod
	isLast := len(current.unsent.Data) == 0
	if l.acquireBytes(current.route, byteCount); isLast || l.isMarkerDue() {
		l.sendMarker()
	}
	if !isLast {
		return
	}
	for index := range current.successors {
		context.Send(l.node, current.route, &current.successors[index])
	}
	if current.isAppend() {
		f.lastAppendTime = context.Now()
	}
	f.transfers = slices.Delete(f.transfers, transferIndex, transferIndex+1)
}
