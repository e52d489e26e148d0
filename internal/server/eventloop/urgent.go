package eventloop

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// These limits apply to one iteration, so that a burst of detector messages is still
// batched, and cannot starve other input. See journal/urgent-messages.md.
const (
	maxUrgentWrites    = 32
	maxEarlyDeliveries = 512
	maxEarlyFlushes    = 4
)

// urgentUsage counts what one iteration has done ahead of its turn.
type urgentUsage struct {
	writeCount, deliveryCount, flushCount int
}

// urgentQueue lets urgent messages overtake a loop's other input. Each is queued twice. Its copy in
// inbox.urgent is seen first, and is delivered if that is allowed. Otherwise the original is, in its turn.
type urgentQueue struct {
	batch inputBatch
	// wasCopyDelivered has one element for each original whose copy has been seen, in order.
	// Draining inbox.urgent after each swap of the inbox ensures that no original comes before its element.
	wasCopyDelivered []bool
	// isSuspended lasts from maxEarlyDeliveries until no original is left. An unpin that
	// overtook its own pin request would otherwise leave the pin until it expires.
	isSuspended bool
	usage       urgentUsage
}

// PostUrgent is Post for a callback that may overtake all other input.
func (l *Loop) PostUrgent(callback func()) { l.inbox.urgent.pushCallback(callback) }

func (l *Loop) selectCopy(envelope wire.Envelope) bool {
	q := &l.urgent
	if q.usage.deliveryCount++; q.usage.deliveryCount > maxEarlyDeliveries {
		q.isSuspended = true
	}
	isSelected := !q.isSuspended && l.machine.CanDeliverEarly(envelope)
	q.wasCopyDelivered = append(q.wasCopyDelivered, isSelected)
	return isSelected
}

func (l *Loop) selectOriginal(wire.Envelope) bool {
	q := &l.urgent
	wasDelivered := q.wasCopyDelivered[0]
	q.wasCopyDelivered = q.wasCopyDelivered[1:]
	q.isSuspended = q.isSuspended && len(q.wasCopyDelivered) > 0
	return !wasDelivered
}

// expediteMessages runs between two inputs. It processes urgent input and what the loop sent to itself,
// and sends the urgent frames, so that a hop of a cycle waits neither for a backlog nor for the rest of the iteration.
func (l *Loop) expediteMessages() {
	l.sendUrgentOutput()
	if l.controlInbox.hasInput.Load() {
		l.controlInbox.swapBatch(&l.controlBatch)
		l.updateTime()
		for !l.controlBatch.isProcessed() {
			l.processInput(&l.controlBatch, nil)
		}
	}
	if l.inbox.urgent.hasInput.Load() {
		l.inbox.urgent.swapBatch(&l.urgent.batch)
		l.updateTime()
		for !l.urgent.batch.isProcessed() {
			l.processInput(&l.urgent.batch, l.selectCopy)
		}
		l.sendUrgentOutput()
	}
	for round := 0; round < maxRounds && l.hasSentToSelf; round++ {
		l.hasSentToSelf = false
		l.selfInbox.swapBatch(&l.selfBatch)
		l.updateStaleTime()
		for !l.selfBatch.isProcessed() {
			l.processInput(&l.selfBatch, nil)
		}
		l.sendUrgentOutput()
	}
}

func (l *Loop) sendUrgentOutput() {
	l.Context.DrainUrgentFrames(l.sendUrgentFrame)
	if l.Context.NeedsEarlyFlush && l.urgent.usage.flushCount < maxEarlyFlushes {
		l.urgent.usage.flushCount++
		l.machine.Flush()
		l.Context.DrainUrgentFrames(l.sendUrgentFrame)
	}
}

func (l *Loop) sendUrgentFrame(node model.NodeID, lane wire.Lane, frame []byte) {
	l.sendFrame(node, lane, frame)
	if node != l.group.node && l.urgent.usage.writeCount < maxUrgentWrites {
		l.urgent.usage.writeCount++
		l.group.network.FlushLink(node, lane)
	}
}
