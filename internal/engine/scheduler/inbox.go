package scheduler

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Class is a kind of work with a queue of its own. Within a class, work runs in the order of arrival.
type Class uint8

// The classes of arriving input.
const (
	// ClassControl has the messages of wire.LaneControl, completed syncs and late pings. It precedes all other work.
	ClassControl Class = iota
	// ClassLocal has the messages that the loop sent to itself.
	ClassLocal
	// classReplication has the Raft messages of wire.LaneMain. Behind a backlog of requests, they would delay every fence and commit.
	classReplication
	// ClassMessage has all other messages, and the callbacks that are ordered with them.
	ClassMessage
	// ClassCall has the calls of clients.
	ClassCall
	inboxClassCount
)

// The classes to which a Scheduler moves work.
const (
	// classUrgent lets the urgent messages of peerClasses overtake the others of their class. None of those overtakes them.
	classUrgent = inboxClassCount + iota
	// classProbe may be overtaken, but a probe never arrives before the lock request that it follows.
	classProbe
	// classBulk has the messages of mass resolutions.
	classBulk
	classCount
)

// peerClasses have the messages of other loops that are not on wire.LaneControl. Together they are limited to MaxQueuedBytes.
var peerClasses = [...]Class{classReplication, ClassMessage}

// input is a callback or, if that is nil, a message whose payload is in its batch.
type input struct {
	callback                 func()
	arrivalTime              time.Duration
	timestamp                model.Timestamp
	payloadStart, payloadEnd uint32
	from                     model.NodeID
	route                    wire.Route
	kind                     wire.Kind
	sourceLoop               uint8
	lane                     wire.Lane
	wasExpedited             bool
}

// inputBytes is the size of an input.
const inputBytes = 48

// batch is the input of one class between two calls of TakeInput. It changes owners without a copy.
type batch struct {
	inputs   []input
	payloads []byte
	// urgentIndexes has the indexes in inputs of the urgent messages.
	urgentIndexes []int32
}

func (b *batch) getSize() int { return len(b.inputs)*inputBytes + len(b.payloads) }

func (b *batch) getCapacity() int { return cap(b.inputs)*inputBytes + cap(b.payloads) }

func (b *batch) addMessage(from model.NodeID, timestamp model.Timestamp, envelope wire.Envelope, now time.Duration) {
	start := len(b.payloads)
	if len(envelope.Payload) > cap(b.payloads)-start {
		b.payloads = slices.Grow(b.payloads, max(len(envelope.Payload), start)) // append would grow a large buffer by only a quarter
	}
	b.payloads = append(b.payloads, envelope.Payload...)
	b.inputs = append(b.inputs, input{
		arrivalTime: now, timestamp: timestamp, payloadStart: uint32(start), payloadEnd: uint32(len(b.payloads)),
		from: from, route: envelope.Route, kind: envelope.Kind, sourceLoop: envelope.SourceLoop, lane: envelope.Lane,
	})
}

func (b *batch) getEnvelope(message *input) wire.Envelope {
	return wire.Envelope{
		Payload: b.payloads[message.payloadStart:message.payloadEnd:message.payloadEnd],
		Route:   message.route, Kind: message.kind, SourceLoop: message.sourceLoop, Lane: message.lane,
	}
}

// Inbox collects one loop's input until Scheduler.TakeInput. Its times are those of Driver.ReadClock.
// A driver that fills it from other goroutines must serialize all uses.
type Inbox struct {
	node      model.NodeID
	loopIndex uint8
	batches   [inboxClassCount]*batch
}

// NewInbox returns an empty Inbox for a loop of node.
func NewInbox(node model.NodeID, loopIndex int) *Inbox {
	box := &Inbox{node: node, loopIndex: uint8(loopIndex)}
	for class := range box.batches {
		box.batches[class] = new(batch)
	}
	return box
}

// AddMessage copies a message from a frame with timestamp.
func (b *Inbox) AddMessage(from model.NodeID, timestamp model.Timestamp, envelope wire.Envelope, now time.Duration) {
	target := b.batches[ClassMessage]
	if envelope.Lane == wire.LaneMain && envelope.IsReplication() {
		target = b.batches[classReplication]
	}
	switch {
	case envelope.Lane == wire.LaneControl:
		target = b.batches[ClassControl]
	case from == b.node && envelope.SourceLoop == b.loopIndex:
		target = b.batches[ClassLocal]
	case envelope.IsUrgent() || envelope.IsBulk(): // A bulk message overtakes only as far as its own queue.
		target.urgentIndexes = append(target.urgentIndexes, int32(len(target.inputs)))
	}
	target.addMessage(from, timestamp, envelope, now)
}

// AddCallback queues callback in class.
func (b *Inbox) AddCallback(class Class, callback func(), now time.Duration) {
	b.batches[class].inputs = append(b.batches[class].inputs, input{callback: callback, arrivalTime: now})
}

// HasInput reports whether class has some input.
func (b *Inbox) HasInput(class Class) bool { return len(b.batches[class].inputs) > 0 }

// HasUrgentInput reports whether some input should not wait for the next round.
func (b *Inbox) HasUrgentInput() bool {
	return len(b.batches[ClassControl].inputs) > 0 || b.HasUrgentMessage()
}

// HasUrgentMessage reports a message of the detector or of a resolution, or one from the loop itself, with which a hot row passes on.
func (b *Inbox) HasUrgentMessage() bool {
	return len(b.batches[ClassLocal].inputs)+len(b.batches[classReplication].urgentIndexes)+len(b.batches[ClassMessage].urgentIndexes) > 0
}

// IsEmpty reports whether the Inbox has no input.
func (b *Inbox) IsEmpty() bool {
	return !b.HasUrgentInput() && len(b.batches[classReplication].inputs)+len(b.batches[ClassMessage].inputs)+len(b.batches[ClassCall].inputs) == 0
}

// IsFull reports whether the reader of a connection with lane should wait for the next TakeInput.
func (b *Inbox) IsFull(lane wire.Lane) bool {
	if lane == wire.LaneControl {
		return b.batches[ClassControl].getSize() >= MaxQueuedBytes
	}
	return b.batches[classReplication].getSize()+b.batches[ClassMessage].getSize() >= MaxQueuedBytes
}
