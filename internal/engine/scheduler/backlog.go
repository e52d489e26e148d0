package scheduler

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// sliceLength is the number of inputs that run between two selections of a class.
const sliceLength = 16

// backlog holds the work that a Scheduler has taken, and runs it in the slices that the Scheduler selects.
type backlog struct {
	context *loop.Context
	machine Machine

	// Each class has its own pool, because their batches differ in size. deferredPool serves the other queues.
	pools        [inboxClassCount]batchPool
	deferredPool batchPool
	queues       [inboxClassCount]queue
	probes       queue
	// starts has the admitted transactions that have not yet requested a lock.
	starts         queue
	bulk           bulkQueue
	malformedCount uint64
	prefetched     [sliceLength]wire.Envelope
}

func (b *backlog) initialize(context *loop.Context, machine Machine) {
	b.context, b.machine = context, machine
	b.probes.pool, b.starts.pool = &b.deferredPool, &b.deferredPool
	for class := range b.queues {
		b.queues[class].pool = &b.pools[class]
	}
}

// takeInput reports whether any of the input came from outside this loop.
func (b *backlog) takeInput(inbox *Inbox) (hasExternalInput bool) {
	isFull := b.queues[classReplication].byteCount+b.queues[ClassMessage].byteCount >= MaxQueuedBytes
	for class, arrived := range inbox.batches {
		if target := &b.queues[class]; len(arrived.inputs) > 0 && (!isFull || !slices.Contains(peerClasses[:], Class(class))) {
			target.addBatch(arrived)
			inbox.batches[class] = target.pool.takeBatch()
			hasExternalInput = hasExternalInput || Class(class) != ClassLocal
		}
	}
	return hasExternalInput
}

func (b *backlog) addStart(callback func(), now time.Duration) {
	open := b.starts.getOpenBatch()
	open.inputs = append(open.inputs, input{callback: callback, arrivalTime: now})
}

func (b *backlog) runStarts(maxCount int) {
	for count := 0; count < maxCount && !b.starts.isEmpty(); count++ {
		b.starts.runNext(b.runInput)
	}
}

// findReadyClasses leaves out the messages and calls that arrived after arrivalLimit.
func (b *backlog) findReadyClasses(arrivalLimit time.Duration) (ready classSet) {
	for class, isReady := range [classCount]bool{
		ClassControl:     !b.queues[ClassControl].isEmpty(),
		ClassLocal:       !b.queues[ClassLocal].isEmpty(),
		ClassMessage:     b.queues[ClassMessage].hasInputBefore(arrivalLimit),
		ClassCall:        b.queues[ClassCall].hasInputBefore(arrivalLimit),
		classUrgent:      b.findUrgentQueue() != nil,
		classReplication: b.queues[classReplication].hasInputBefore(arrivalLimit),
		classProbe:       !b.probes.isEmpty(),
		classBulk:        !b.bulk.isEmpty(),
	} {
		if isReady {
			ready |= 1 << class
		}
	}
	return ready
}

// runSlice runs up to sliceLength messages of a ready class, or one callback, whose cost has no such bound.
func (b *backlog) runSlice(class Class) {
	switch class {
	case classUrgent:
		b.expediteMessages()
	case classProbe:
		for count := 0; count < sliceLength && !b.probes.isEmpty(); count++ {
			b.probes.runNext(b.deliverMessage)
		}
	case classBulk:
		b.context.IsDeliveringBulk = true
		for count := 0; count < sliceLength && !b.bulk.isEmpty(); count++ {
			b.bulk.runNext(b.deliverMessage)
		}
		b.context.IsDeliveringBulk = false
	default:
		source := &b.queues[class]
		b.prefetchSlice(source)
		for count, isCallback := 0, false; count < sliceLength && !isCallback && !source.isEmpty(); count++ {
			isCallback = source.batches[0].inputs[source.nextIndex].callback != nil
			source.runNext(b.runInput)
		}
	}
}

// prefetchSlice announces the messages of the next slice of source to the machine, and loads the payloads of the one after it.
func (b *backlog) prefetchSlice(source *queue) {
	const leadingPayloadBytes = 128
	envelopes, startIndex, seenCount := b.prefetched[:0], source.nextIndex, 0
batches:
	for _, next := range source.batches {
		for index := startIndex; index < len(next.inputs); index, seenCount = index+1, seenCount+1 {
			message := &next.inputs[index]
			if message.callback != nil || seenCount == 2*sliceLength {
				break batches
			}
			prefetch.LoadSlice(next.payloads[message.payloadStart:min(message.payloadEnd, message.payloadStart+leadingPayloadBytes)])
			if seenCount < sliceLength {
				envelopes = append(envelopes, next.getEnvelope(message))
			}
		}
		startIndex = 0
	}
	if len(envelopes) > 0 {
		b.machine.Prefetch(envelopes)
		clear(envelopes)
	}
}

// findUrgentQueue returns nil unless one of peerClasses has an urgent message.
func (b *backlog) findUrgentQueue() *queue {
	for _, class := range peerClasses {
		if _, urgent := b.queues[class].findUrgent(); urgent != nil {
			return &b.queues[class]
		}
	}
	return nil
}

// expediteMessages leaves a message that the machine cannot take yet to its turn in its class.
func (b *backlog) expediteMessages() {
	for range sliceLength {
		messages := b.findUrgentQueue()
		if messages == nil {
			return
		}
		source, urgent := messages.findUrgent()
		messages.skipUrgent()
		envelope := source.getEnvelope(urgent)
		if urgent.wasExpedited = envelope.IsBulk() || b.machine.CanDeliverEarly(envelope); urgent.wasExpedited {
			b.runInput(source, urgent)
		}
	}
}

// runInput moves a probe or a bulk message to its own queue, once the messages that it must follow have been delivered.
func (b *backlog) runInput(source *batch, next *input) {
	if next.callback != nil {
		next.callback()
		return
	}
	switch envelope := source.getEnvelope(next); {
	case envelope.IsBulk():
		b.bulk.getOpenBatch(envelope, &b.deferredPool).addMessage(next.from, next.timestamp, envelope, next.arrivalTime)
	case envelope.IsProbe():
		b.probes.getOpenBatch().addMessage(next.from, next.timestamp, envelope, next.arrivalTime)
	default:
		b.deliverMessage(source, next)
	}
}

func (b *backlog) deliverMessage(source *batch, message *input) {
	b.context.ObserveTimestamp(message.timestamp)
	if err := b.machine.Deliver(message.from, source.getEnvelope(message)); err != nil {
		b.malformedCount++
		b.context.Logger.Error("discarding malformed message", "peer", message.from, "kind", message.kind, "error", err)
	}
}
