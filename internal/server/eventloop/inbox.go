package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
)

// inbox shares a scheduler.Inbox between its loop and the goroutines that fill it.
type inbox struct {
	// wakeUp gets one value for the first input after a successful beginSleep.
	wakeUp wakeup.Signal
	// hasUrgentInput can be polled without mutex.
	hasUrgentInput atomic.Bool

	mutex      sync.Mutex
	hasSpace   sync.Cond
	queued     *scheduler.Inbox // nil once closed
	isSleeping bool
	// While isWaitingForTick, tickTimer is running, and only condition or hasAwaitedCallback cause a value of wakeUp.
	isWaitingForTick, hasAwaitedCallback bool
	condition                            wakeUpCondition
	tickTimer                            *time.Timer
}

func newInbox(queued *scheduler.Inbox) *inbox {
	box := &inbox{wakeUp: wakeup.NewSignal(), queued: queued, tickTimer: time.NewTimer(0)}
	box.tickTimer.Stop()
	box.hasSpace.L = &box.mutex
	return box
}

// pushCallback never blocks: each caller bounds its own outstanding callbacks.
func (b *inbox) pushCallback(class scheduler.Class, callback func(), isAwaited bool) {
	b.mutex.Lock()
	b.hasAwaitedCallback = b.hasAwaitedCallback || isAwaited
	if b.queued != nil {
		b.queued.AddCallback(class, callback, readQueueClock())
	}
	b.unlockAndWake()
}

// pushFrame queues the envelopes of routed that belong to loopIndex. If mayBlock, it waits for space.
func (b *inbox) pushFrame(routed *routedFrame, loopIndex int, mayBlock bool) {
	b.mutex.Lock()
	for mayBlock && b.queued != nil && b.queued.IsFull(routed.envelopes[0].Lane) {
		b.hasSpace.Wait()
	}
	now := readQueueClock()
	for index, loops := range routed.destinations {
		if b.queued != nil && loops&(1<<loopIndex) != 0 {
			b.queued.AddMessage(routed.from, routed.timestamp, routed.envelopes[index], now)
		}
	}
	b.unlockAndWake()
}

func (b *inbox) unlockAndWake() {
	if b.queued != nil && b.queued.HasUrgentInput() {
		b.hasUrgentInput.Store(true)
	}
	shouldWake := b.isSleeping || b.isWaitingForTick && b.isConditionMet()
	b.isSleeping, b.isWaitingForTick = false, b.isWaitingForTick && !shouldWake
	b.mutex.Unlock()
	if shouldWake {
		b.wakeUp.Notify()
	}
}

func (b *inbox) moveInputTo(target *scheduler.Scheduler) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasUrgentInput.Store(false)
	b.isSleeping, b.isWaitingForTick, b.hasAwaitedCallback = false, false, false
	if b.queued != nil {
		target.TakeInput(b.queued)
		b.hasSpace.Broadcast()
	}
}

// beginSleep reports whether the inbox is empty, in which case the caller may wait on wakeUp.
func (b *inbox) beginSleep() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isSleeping = b.queued == nil || b.queued.IsEmpty()
	return b.isSleeping
}

// isConditionMet requires that the caller holds mutex.
func (b *inbox) isConditionMet() bool {
	return b.hasAwaitedCallback || b.queued != nil && b.condition.isMet(b.queued)
}

// waitForCondition returns false after timeout. It may consume a value of wakeUp, so an iteration must follow.
func (b *inbox) waitForCondition(condition wakeUpCondition, timeout time.Duration) (isWoken bool) {
	b.mutex.Lock()
	b.condition = condition
	isMet := b.isConditionMet()
	b.isWaitingForTick = !isMet
	b.mutex.Unlock()
	if isMet {
		return true
	}
	b.tickTimer.Reset(timeout)
	select {
	case <-b.wakeUp:
		b.tickTimer.Stop()
		return true
	case <-b.tickTimer.C:
		return false
	}
}

// close discards all present and future inputs.
func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queued = nil
	b.hasSpace.Broadcast()
}
