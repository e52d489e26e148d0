package eventloop

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// maxRounds bounds how many times in a row the loop processes what it sent to itself.
	maxRounds = 4
	// An iteration may exceed maxRounds until maxExtraRoundsTime after its start. A pipelined hot row
	// passes on once per round, and its commits would otherwise share too few writes.
	maxExtraRoundsTime = 400 * time.Microsecond
	// maxInputTime bounds the input that one iteration processes, so that heartbeats
	// and replies do not wait for the end of a backlog.
	maxInputTime = 2 * time.Millisecond
	// maxCatchUpTime replaces it once input has waited for catchUpDelay. Plans and bulk resolutions
	// would otherwise take most of each iteration, until the backlog delays liveness replies beyond their timeout.
	catchUpDelay   = 250 * time.Millisecond
	maxCatchUpTime = 20 * time.Millisecond
	// maxClientTime bounds the client input that follows one batch of other input. A call causes about
	// ten times its own cost in messages, so this keeps those batches short. See journal/overload.md.
	maxClientTime = 200 * time.Microsecond
	// maxTimeAge is the age at which the clocks are read again between two inputs. Safety
	// needs only a reading from after an input's arrival, which every batch gets.
	maxTimeAge = 100 * time.Microsecond
	// Timers that are overdue by pauseThreshold show a stall. They are held until the input that
	// arrives within pauseGracePeriod, which includes what waited in socket buffers, is processed.
	pauseThreshold   = 100 * time.Millisecond
	pauseGracePeriod = 10 * time.Millisecond
)

// ErrStopped reports that a loop stopped before it ran a callback.
var ErrStopped = errors.New("event loop has stopped")

// Stats describes the load of one Loop. Its counters start at zero with the loop.
type Stats struct {
	Iterations        uint64        `json:"iterations"`
	BusyTime          time.Duration `json:"busy_ns"`
	MalformedMessages uint64        `json:"malformed_messages"`
}

// Loop drives one StateMachine. Only Call and the Post methods are safe outside its goroutine.
type Loop struct {
	// Context is the state machine's view of this loop.
	Context *loop.Context

	group     *Group
	machine   StateMachine
	inbox     *inbox
	batch     inputBatch
	envelopes []wire.Envelope
	stats     Stats

	clientInbox  *inbox
	clientBatch  inputBatch
	refusedShare float64 // of the client input in progress

	urgent urgentQueue

	controlInbox *inbox
	controlBatch inputBatch

	selfInbox     *inbox
	selfBatch     inputBatch
	hasSentToSelf bool // selfInbox is not empty

	lastTimeUpdate  time.Duration // by readQueueClock
	lastWakeTime    time.Duration // by readQueueClock, while iterations are paced
	timersHeldUntil time.Duration // the end of the grace period by readQueueClock, or 0
}

func newLoop(group *Group, index, loopCount, initialNodeCount int) *Loop {
	l := &Loop{group: group, inbox: newInbox(), selfInbox: newInbox(), Context: &loop.Context{
		Node:        group.node,
		LoopIndex:   index,
		LoopCount:   loopCount,
		RoutePeriod: loop.ComputeRoutePeriod(loopCount, initialNodeCount),
		Random:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:      group.logger,
	}}
	l.clientInbox = &inbox{wakeUp: l.inbox.wakeUp}
	l.controlInbox = newInbox()
	l.controlInbox.wakeUp = l.inbox.wakeUp
	l.inbox.urgent = &inbox{wakeUp: l.inbox.wakeUp}
	l.updateTime()
	return l
}

// Post runs callback on the loop, after all earlier frames and calls of Post. It never blocks.
func (l *Loop) Post(callback func()) { l.inbox.pushCallback(callback) }

// PostClientInput is Post with a queue of its own, so that a backlog of calls does not delay probes and Raft messages.
func (l *Loop) PostClientInput(callback func()) { l.clientInbox.pushCallback(callback) }

// Call posts callback and waits for it to return. After an error, callback may still run.
func (l *Loop) Call(ctx context.Context, callback func()) error {
	done := make(chan struct{})
	l.Post(func() {
		if ctx.Err() == nil {
			callback()
			close(done)
		}
	})
	select {
	case <-done:
		return nil
	case <-l.group.stopping:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AfterFlush runs callback once, after the group's next flush, on the goroutine of any loop.
func (l *Loop) AfterFlush(callback func()) {
	l.group.flushMutex.Lock()
	defer l.group.flushMutex.Unlock()
	l.group.afterFlush = append(l.group.afterFlush, callback)
}

// GetStats returns the loop's counters.
func (l *Loop) GetStats() Stats { return l.stats }

func (l *Loop) run() {
	timer := newWakeUpTimer(l.inbox.wakeUp)
	defer timer.timer.Stop()
	for isRunning := true; isRunning; isRunning = l.waitForWork(timer) {
		l.runIteration()
	}
}

// waitForWork sleeps until an input arrives or a timer is due. It returns false once the group stops.
func (l *Loop) waitForWork(timer *wakeUpTimer) bool {
	if !l.beginSleep() {
		return true
	}
	now := l.Context.Now()
	timer.setDeadline(now, max(l.Context.GetNextDeadline(), now+l.timersHeldUntil-readQueueClock()))
	<-l.inbox.wakeUp
	select {
	case <-l.group.stopping:
		return false
	default:
	}
	l.paceIteration()
	return true
}

// beginSleep reports whether no input is left, in which case the next one signals the wakeUp of both inboxes.
func (l *Loop) beginSleep() bool {
	return !l.hasSentToSelf && l.batch.isProcessed() && l.clientBatch.isProcessed() &&
		l.inbox.beginSleep() && l.inbox.urgent.beginSleep() && l.clientInbox.beginSleep() && l.controlInbox.beginSleep()
}

func (l *Loop) runIteration() {
	l.group.runningLoops.Add(1)
	l.urgent.usage = urgentUsage{}
	start := readQueueClock()
	inputDeadline := start + maxInputTime
	for round := 0; round < maxRounds || readQueueClock()-start < maxExtraRoundsTime; round++ {
		if l.batch.isProcessed() {
			l.inbox.swapBatch(&l.batch)
		}
		if l.clientBatch.isProcessed() {
			l.clientInbox.swapBatch(&l.clientBatch)
		}
		l.Context.OtherDelay = max(start-l.clientBatch.getNextArrival(), l.group.network.GetQueueDelay())
		l.Context.InputDelay = start - l.batch.getNextArrival()
		if l.Context.InputDelay > catchUpDelay {
			inputDeadline = start + maxCatchUpTime
		}
		if round == 0 || !l.batch.isProcessed() || !l.clientBatch.isProcessed() {
			l.updateTime()
		}
		l.expediteMessages()
		l.processInputs(&l.batch, inputDeadline)
		if l.batch.isProcessed() && !l.clientBatch.isProcessed() {
			l.processClientInputs()
		}
		l.runTimers()
		l.machine.Flush()
		l.Context.DrainUrgentFrames(l.sendUrgentFrame)
		l.Context.DrainFrames(l.sendFrame)
		if !l.hasSentToSelf || readQueueClock() >= inputDeadline {
			break
		}
	}
	l.group.finishIteration(readQueueClock())

	end := l.updateStaleTime()
	l.stats.Iterations++
	l.stats.BusyTime += end - start
}

func (l *Loop) updateTime() {
	now := time.Now()
	l.Context.SetTime(readClock(), now.UnixNano())
	l.lastTimeUpdate = now.Sub(queueClockOrigin)
}

// updateStaleTime calls updateTime if maxTimeAge has passed since its last call. It returns readQueueClock.
func (l *Loop) updateStaleTime() time.Duration {
	now := readQueueClock()
	if now-l.lastTimeUpdate >= maxTimeAge {
		l.updateTime()
	}
	return now
}

// processInputs processes at least one input of batch, if there is any, and keeps the time of Context fresh.
func (l *Loop) processInputs(batch *inputBatch, deadline time.Duration) {
	for !batch.isProcessed() {
		l.processInput(batch, l.selectOriginal)
		l.expediteMessages()
		if l.updateStaleTime() >= deadline {
			return
		}
	}
}

// processClientInputs does not charge refusals to maxClientTime, because they cause no messages. Otherwise a busy loop
// would refuse more slowly than calls arrive, and those of admitted transactions would wait behind a growing queue.
func (l *Loop) processClientInputs() {
	start := readQueueClock()
	for now, chargedTime := start, time.Duration(0); !l.clientBatch.isProcessed() && chargedTime < maxClientTime && now-start < maxInputTime; {
		l.refusedShare = 0
		l.processInput(&l.clientBatch, nil)
		l.expediteMessages()
		previous := now
		now = l.updateStaleTime()
		chargedTime += time.Duration(float64(now-previous) * (1 - l.refusedShare))
	}
}

// ReportRefusedShare tells the loop which share of the calls in the current client input were refused.
func (l *Loop) ReportRefusedShare(share float64) { l.refusedShare = share }

// processInput processes the next input of batch. Unless selectUrgent is nil, it is asked once for each urgent message.
func (l *Loop) processInput(batch *inputBatch, selectUrgent func(wire.Envelope) bool) {
	if next, frame := batch.takeInput(); next.callback != nil {
		next.callback()
	} else {
		l.deliverFrame(next.from, frame, selectUrgent)
	}
}

func (l *Loop) deliverFrame(from model.NodeID, frame []byte, selectUrgent func(wire.Envelope) bool) {
	var timestamp model.Timestamp
	timestamp, l.envelopes, _ = wire.ParseFrame(frame, l.envelopes[:0]) // routeFrame has validated it
	l.Context.ObserveTimestamp(timestamp)
	for _, envelope := range l.envelopes {
		if envelope.IsUrgent() && selectUrgent != nil && !selectUrgent(envelope) {
			continue
		}
		if err := l.machine.Deliver(from, envelope); err != nil {
			l.stats.MalformedMessages++
			l.group.logger.Error("discarding malformed message", "peer", from, "kind", envelope.Kind, "error", err)
		}
	}
}

func (l *Loop) runTimers() {
	if l.timersHeldUntil == 0 && l.Context.GetNextDeadline() < l.Context.Now()-pauseThreshold {
		l.timersHeldUntil = readQueueClock() + pauseGracePeriod
	}
	if l.timersHeldUntil <= l.batch.getNextArrival() {
		l.timersHeldUntil = 0
		l.Context.RunTimers()
	}
}

func (l *Loop) sendFrame(node model.NodeID, lane wire.Lane, frame []byte) {
	if node != l.group.node {
		l.group.network.Send(node, lane, frame)
	} else {
		l.group.routeFrame(node, frame, l)
	}
}
