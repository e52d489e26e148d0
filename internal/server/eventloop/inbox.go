package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

const (
	// maxInboxBytes is the size of queued frames at which peers' readers block.
	maxInboxBytes = 16 << 20
	// maxRetainedInboxBytes and maxRetainedInputs bound the capacity that a drained batch keeps.
	maxRetainedInboxBytes = 1 << 20
	maxRetainedInputs     = 16 << 10
)

// input is a callback or, if callback is nil, a frame that ends at frameEnd in its batch's frames.
type input struct {
	callback func()
	from     model.NodeID
	frameEnd int
	arrival  time.Duration // from readQueueClock
}

// inputBatch is what accumulated in an inbox, in order of arrival.
type inputBatch struct {
	inputs   []input
	frames   []byte
	swapTime time.Duration // later inputs are in a later batch
	// nextInput and nextFrame are the positions of the first unprocessed input.
	nextInput, nextFrame int
}

func (b *inputBatch) isProcessed() bool { return b.nextInput == len(b.inputs) }

// getNextArrival returns the time before which all input has been processed.
func (b *inputBatch) getNextArrival() time.Duration {
	if b.isProcessed() {
		return b.swapTime
	}
	return b.inputs[b.nextInput].arrival
}

// takeInput returns the first unprocessed input, and its frame if it has one.
func (b *inputBatch) takeInput() (next input, frame []byte) {
	next = b.inputs[b.nextInput]
	b.nextInput++
	if next.callback == nil {
		frame, b.nextFrame = b.frames[b.nextFrame:next.frameEnd], next.frameEnd
		prefetch.LoadSlice(frame)
	}
	return next, frame
}

func (b *inputBatch) clearInputs() {
	if cap(b.frames) > maxRetainedInboxBytes || cap(b.inputs) > maxRetainedInputs {
		*b = inputBatch{}
	}
	clear(b.inputs)
	*b = inputBatch{inputs: b.inputs[:0], frames: b.frames[:0]}
}

// inbox is the input queue of one event loop. The loop and the inbox exchange
// two batches, so steady traffic allocates nothing.
type inbox struct {
	// wakeUp gets one value for the first input after a successful beginSleep.
	wakeUp wakeup.Signal
	// urgent, unless it is nil, gets a copy of each urgent message, under mutex and therefore in the same order.
	urgent *inbox
	// hasInput can be polled without mutex.
	hasInput atomic.Bool

	mutex      sync.Mutex
	hasSpace   sync.Cond
	batch      inputBatch
	isSleeping bool
	isClosed   bool
}

func newInbox() *inbox {
	box := &inbox{wakeUp: wakeup.NewSignal()}
	box.hasSpace.L = &box.mutex
	return box
}

// pushCallback never blocks: each caller bounds its own outstanding callbacks.
func (b *inbox) pushCallback(callback func()) {
	b.mutex.Lock()
	b.pushAndUnlock(input{callback: callback})
}

// pushFrame queues the envelopes of routed that belong to loopIndex. If mayBlock, it waits for space.
func (b *inbox) pushFrame(routed *routedFrame, loopIndex int, mayBlock bool) {
	b.mutex.Lock()
	for mayBlock && len(b.batch.frames) >= maxInboxBytes {
		b.hasSpace.Wait()
	}
	if b.urgent != nil && routed.urgentLoops&(1<<loopIndex) != 0 {
		b.urgent.mutex.Lock()
		b.urgent.isSleeping = false // The original wakes the loop.
		b.urgent.pushFrameAndUnlock(routed, loopIndex, true)
	}
	b.pushFrameAndUnlock(routed, loopIndex, false)
}

func (b *inbox) pushFrameAndUnlock(routed *routedFrame, loopIndex int, isUrgentOnly bool) {
	b.batch.frames = routed.appendFrame(b.batch.frames, loopIndex, isUrgentOnly)
	b.pushAndUnlock(input{from: routed.from, frameEnd: len(b.batch.frames)})
}

func (b *inbox) pushAndUnlock(next input) {
	next.arrival = readQueueClock()
	b.batch.inputs = append(b.batch.inputs, next)
	if len(b.batch.inputs) == 1 {
		b.hasInput.Store(true)
	}
	if b.isClosed {
		b.batch.clearInputs()
	}
	wasSleeping := b.isSleeping
	b.isSleeping = false
	b.mutex.Unlock()
	if wasSleeping {
		b.wakeUp.Notify()
	}
}

// swapBatch replaces the content of processed by the queued inputs.
func (b *inbox) swapBatch(processed *inputBatch) {
	processed.clearInputs()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batch, *processed = *processed, b.batch
	b.hasInput.Store(false)
	processed.swapTime = readQueueClock()
	b.isSleeping = false
	b.hasSpace.Broadcast()
}

// beginSleep reports whether the inbox is empty, in which case the caller may wait on wakeUp.
func (b *inbox) beginSleep() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isSleeping = len(b.batch.inputs) == 0
	return b.isSleeping
}

// close discards all present and future inputs.
func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batch, b.isClosed = inputBatch{}, true
	b.hasSpace.Broadcast()
}
