package eventloop

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
)

// ErrStopped reports that a loop stopped before it ran a callback.
var ErrStopped = errors.New("event loop has stopped")

// Stats describes the load of one Loop. Its counters start at zero with the loop.
type Stats struct {
	Iterations        uint64        `json:"iterations"`
	BusyTime          time.Duration `json:"busy_ns"`
	MalformedMessages uint64        `json:"malformed_messages"`
}

// Loop drives one StateMachine. Only Call, IsLate and the Post methods are safe outside its goroutine.
type Loop struct {
	// Context is the state machine's view of this loop.
	Context *loop.Context

	group      *Group
	machine    StateMachine
	scheduler  *scheduler.Scheduler
	inbox      *inbox
	stats      Stats
	heartbeats sharedRepeater
	// These are times of readQueueClock. tickTime is the start of the last runIteration.
	tickTime, holderCallDeadline, syncDeadline time.Duration
}

func newLoop(group *Group, index, loopCount int, cluster *config.Cluster) *Loop {
	l := &Loop{group: group, inbox: newInbox(scheduler.NewInbox(group.node, index)), Context: &loop.Context{
		Node:        group.node,
		LoopIndex:   index,
		LoopCount:   loopCount,
		RoutePeriod: loop.ComputeRoutePeriod(loopCount, cluster.InitialNodeCount),
		Random:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:      group.logger,
	}}
	l.Context.RunInBackground = l.runInBackground
	l.holderCallDeadline, l.syncDeadline = readQueueClock(), readQueueClock()
	l.heartbeats.repeater = scheduler.NewHeartbeatRepeater(cluster.Timers)
	driver{l}.UpdateTime()
	return l
}

func (l *Loop) setMachine(machine StateMachine) {
	l.machine, l.scheduler = machine, scheduler.New(l.Context, machine, driver{l})
}

// Post runs callback on the loop, after all earlier frames and calls of Post. It never blocks.
func (l *Loop) Post(callback func()) { l.inbox.pushCallback(scheduler.ClassMessage, callback, false) }

// PostClientInput is Post with a queue of its own, so that a backlog of calls does not delay probes and Raft messages.
func (l *Loop) PostClientInput(callback func()) {
	l.inbox.pushCallback(scheduler.ClassCall, callback, false)
}

// PostUrgent is Post for a short callback that overtakes all other input.
func (l *Loop) PostUrgent(callback func()) {
	l.inbox.pushCallback(scheduler.ClassControl, callback, false)
}

// PostAwaited is PostUrgent for a callback that the resolution of a cycle waits for. It does not wait for a tick.
func (l *Loop) PostAwaited(callback func()) {
	l.inbox.pushCallback(scheduler.ClassControl, callback, true)
}

func (l *Loop) runInBackground(work, done func()) {
	go func() {
		work()
		l.Post(done)
	}()
}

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
func (l *Loop) GetStats() Stats {
	l.stats.BusyTime, l.stats.MalformedMessages = l.Context.BusyTime, l.scheduler.GetMalformedCount()
	return l.stats
}

func (l *Loop) run() {
	timer := newWakeUpTimer(l.inbox.wakeUp)
	defer timer.timer.Stop()
	for isRunning := true; isRunning; isRunning = l.waitForWork(timer) {
		l.runIteration()
	}
}

// waitForWork sleeps until an input arrives or a timer is due. It returns false once the group stops.
func (l *Loop) waitForWork(timer *wakeUpTimer) bool {
	if interval := l.group.pacer.getInterval(); interval > 0 && !l.scheduler.HasWork() {
		l.waitForTick(interval)
		l.paceIteration()
	} else if l.beginSleep() {
		timer.setDeadline(l.scheduler.GetNextDeadline())
		<-l.inbox.wakeUp
		l.paceIteration()
	}
	return !l.group.isStopping.Load()
}

func (l *Loop) paceIteration() {
	if delay := l.scheduler.GetPacingDelay(); delay > 0 {
		time.Sleep(delay)
	}
}

// beginSleep reports whether no work is left, in which case the next input signals the inbox's wakeUp.
func (l *Loop) beginSleep() bool { return !l.scheduler.HasWork() && l.inbox.beginSleep() }

func (l *Loop) runIteration() {
	l.group.runningLoops.Add(1)
	l.tickTime = readQueueClock()
	end := l.runScheduler()
	l.group.finishIteration(end)
	l.addBusyTime(end)
}

// runScheduler is an iteration without the flush of the network. It returns its end.
func (l *Loop) runScheduler() time.Duration {
	start := readQueueClock()
	l.scheduler.RunIteration()
	l.stats.Iterations++
	return l.addBusyTime(start)
}

// addBusyTime counts the time from start until now, which it returns.
func (l *Loop) addBusyTime(start time.Duration) time.Duration {
	end := readQueueClock()
	l.Context.BusyTime += end - start
	l.group.pacer.busyTime.Add(int64(end - start))
	l.heartbeats.iterationEnd.Store(int64(end))
	return end
}
