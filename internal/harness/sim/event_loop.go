package sim

import (
	"log/slog"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

// snapshotChunkBytes is small, so that a snapshot takes several chunks.
const snapshotChunkBytes = 2 << 10

// eventLoop drives one engine. An iteration starts after a scheduling latency and takes effect
// at once. The loop is then busy for the cost of its inputs, so a backlog delays all that follow it.
type eventLoop struct {
	*node
	context *loop.Context
	engine  *engine.Engine
	sink    *eventSink

	inbox          []input
	inboxBytes     int
	busyTime       time.Duration // since the start
	wakeTimer      *timers.Timer
	wakeTime       time.Duration
	busyUntil      time.Duration
	onWake         func() // runIteration, bound once
	skipsNextInput bool
	hasCrashed     bool
}

// input is a callback or, if that is nil, a message.
type input struct {
	callback    func()
	message     message
	byteCount   int
	arrivalTime time.Duration
}

func startEventLoop(n *node, index, loopCount int) *eventLoop {
	l := &eventLoop{node: n, context: &loop.Context{
		Node: n.id, LoopIndex: index, LoopCount: loopCount,
		Random: newRandomSource(n.random.Uint64()).Rand, Logger: slog.New(slog.DiscardHandler),
	}}
	l.onWake, l.sink = l.runIteration, newEventSink(l)
	l.updateTime()
	handle := l.openStorage()
	var err error
	l.engine, err = engine.New(engine.Options{
		Context: l.context, Cluster: n.cluster, Log: handle, Store: handle, Registry: n.registry, History: n.history, Events: l.sink,
	})
	if err != nil {
		panic(err)
	}
	l.wakeUp()
	return l
}

type storageHandle interface {
	storage.Log
	storage.Store
}

func (l *eventLoop) openStorage() storageHandle {
	if l.limits != nil {
		return newModeledHandle(l)
	}
	return l.disk.NewHandle(memstore.Options{
		Schedule:      l.scheduleDiskCompletion,
		IsCached:      func() bool { return !l.random.drawBool(l.plan.cacheMissPercent) },
		MaxLogEntries: l.plan.maxLogEntries,
		ChunkBytes:    snapshotChunkBytes,
	})
}

func (l *eventLoop) syncEventRecords(recordCount int, done func()) {
	if l.limits == nil {
		l.scheduleDiskCompletion(done)
	} else {
		l.resources.disk.device.transfer(int64(recordCount)*eventRecordBytes, 1, func() { l.post(done) })
	}
}

func (l *eventLoop) crash() {
	l.hasCrashed = true
	l.wakeTimer.Stop()
	l.sink.loseUnsyncedTail()
	l.coverage.addEngineStats(l.engine)
	l.costs.crashedMessageCount += l.engine.GetStats().DetectorMessages
}

func (l *eventLoop) scheduleDiskCompletion(callback func()) {
	l.postAfter(l.drawDiskLatency(), callback)
}

func (l *eventLoop) postAfter(delay time.Duration, callback func()) {
	l.schedule(delay, func() { l.post(callback) })
}

func (l *eventLoop) post(callback func()) { l.addInput(input{callback: callback}) }

func (l *eventLoop) addInput(next input) {
	next.arrivalTime = l.now
	l.inbox, l.inboxBytes = append(l.inbox, next), l.inboxBytes+next.byteCount
	if len(l.inbox) == 1 {
		l.wakeUp()
	}
}

func (l *eventLoop) wakeUp() { l.wakeUpAt(l.now + l.random.drawLatency(l.plan.schedulingLatency)) }

func (l *eventLoop) wakeUpAt(wakeTime time.Duration) {
	wakeTime = max(wakeTime, l.busyUntil)
	if !l.hasCrashed && (!l.wakeTimer.IsPending() || wakeTime < l.wakeTime) {
		l.wakeTimer.Stop()
		l.wakeTimer, l.wakeTime = l.events.Schedule(wakeTime, l.onWake), wakeTime
	}
}

func (l *eventLoop) updateTime() {
	l.context.SetTime(l.clock.readMonotonic(l.now), l.clock.readWall(l.now))
}

// One iteration in earlySendPeriod leaves its timers and Flush to the next. It models a
// server that sends urgent frames, and processes messages to itself, between two inputs.
const earlySendPeriod = 8

func (l *eventLoop) runIteration() {
	if l.isPaused {
		return
	}
	if l.now < l.busyUntil { // The wake-up was scheduled before the last iteration's cost was known.
		l.wakeUpAt(l.busyUntil)
		return
	}
	l.updateTime()
	l.context.OtherDelay, l.context.InputDelay = l.queueDelay, 0
	if l.limits != nil && len(l.inbox) > 0 {
		l.context.InputDelay = l.now - l.inbox[0].arrivalTime
	}
	if l.skipsNextInput {
		l.skipsNextInput = false
		l.wakeUp()
	} else {
		l.processInputs()
	}
	if l.random.IntN(earlySendPeriod) == 0 {
		l.wakeUp()
	} else {
		l.context.RunTimers()
		l.engine.Flush()
		l.locks.finishRestatement()
	}
	l.context.DrainFrames(func(to model.NodeID, lane wire.Lane, frame []byte) {
		l.useCPU(l.limits.computeByteCost(len(frame)))
		l.network.sendFrame(l.node, l.getNode(to), lane, frame)
	})
	if len(l.inbox) > 0 {
		l.wakeUpAt(l.busyUntil)
	}
	l.wakeUpAt(max(l.clock.findTrueTime(l.context.GetNextDeadline()), l.now+time.Microsecond))
}

// maxInputsPerIteration and maxInputTime bound how much earlier than its cost allows an input takes effect.
const (
	maxInputsPerIteration = 64
	maxInputTime          = 2 * time.Millisecond
)

// useCPU delays the next iteration by duration.
func (l *eventLoop) useCPU(duration time.Duration) {
	l.busyUntil, l.busyTime = max(l.busyUntil, l.now)+duration, l.busyTime+duration
}

func (l *eventLoop) processInput(next input) {
	l.inboxBytes -= next.byteCount
	l.useCPU(l.plan.inputCost + l.limits.computeByteCost(next.byteCount))
	if next.callback != nil {
		next.callback()
	} else {
		l.deliverMessage(next.message)
	}
}

func (l *eventLoop) processInputs() {
	count := l.deliverUrgentMessages()
	for ; count < min(len(l.inbox), maxInputsPerIteration) && l.busyUntil < l.now+maxInputTime; count++ {
		l.processInput(l.inbox[count])
	}
	clear(l.inbox[:count])
	l.inbox = l.inbox[count:]
}

// maxOvertakenInputs bounds the search for urgent messages in a backlog.
const maxOvertakenInputs = 4 * maxInputsPerIteration

// deliverUrgentMessages delivers the messages that may overtake other input, and moves them to the start of the inbox.
func (l *eventLoop) deliverUrgentMessages() (count int) {
	for index := 0; index < min(len(l.inbox), maxOvertakenInputs) && count < maxInputsPerIteration/2; index++ {
		if next := l.inbox[index]; next.callback == nil && next.message.IsUrgent() && l.engine.CanDeliverEarly(next.message.Envelope) {
			copy(l.inbox[count+1:], l.inbox[count:index])
			l.inbox[count] = next
			count++
			l.processInput(next)
		}
	}
	return count
}

func (l *eventLoop) deliverMessage(next message) {
	if l.trace != nil && next.Kind < wire.FirstReplicationKind {
		l.tracef("  message %s", next)
	}
	l.context.ObserveTimestamp(next.timestamp)
	if err := l.engine.Deliver(next.from, next.Envelope); err != nil {
		l.reportViolation(Internal, "message %s was refused: %v", next, err)
	}
}
