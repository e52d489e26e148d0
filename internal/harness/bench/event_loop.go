package bench

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	// timerResolution lets one wake-up serve several arrivals.
	timerResolution = 250 * time.Microsecond
	// maxStartsPerIteration makes a loop that is behind schedule handle replies between arrivals.
	maxStartsPerIteration = 256
)

// eventLoop runs any number of transactions on one goroutine.
type eventLoop struct {
	*runner
	newTxn txnFactory
	wakeUp wakeup.Signal
	// busyTime is the duration of all iterations.
	busyTime atomic.Int64

	mutex           sync.Mutex
	postedCallbacks []func()
	postedArrivals  []*trace.Transaction

	// The loop's goroutine owns the remaining fields.
	callbacks []func()
	arrivals  []*trace.Transaction // in order of Start
	timers    timers.Queue
	barriers  barrierTable
	decoder   document.Decoder
	// newStartCount and finishedExecutions reach the shared state once per iteration.
	newStartCount      int64
	finishedExecutions []*execution
	// keys, writes, modes and steps are scratch space for one call.
	keys   []string
	writes []client.Write
	modes  []client.LockMode
	steps  []client.Step
	// executions are all that the loop has created, running or idle.
	executions []*execution
	// idleExecutions is a stack, so that the one with the most cached state runs next.
	idleExecutions                []*execution
	isSourceEnded, isDrainExpired bool
	isInterrupted, isStopped      bool
}

// post runs callback on the loop. It is safe on any goroutine.
func (l *eventLoop) post(callback func()) {
	l.mutex.Lock()
	l.postedCallbacks = append(l.postedCallbacks, callback)
	l.mutex.Unlock()
	l.wakeUp.Notify()
}

// postArrival makes the loop start transaction at its scheduled time. It is safe on any goroutine.
func (l *eventLoop) postArrival(transaction *trace.Transaction) {
	l.mutex.Lock()
	l.postedArrivals = append(l.postedArrivals, transaction)
	isFirst := len(l.postedArrivals) == 1
	l.mutex.Unlock()
	if isFirst {
		l.wakeUp.Notify()
	}
}

func (l *eventLoop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for timerDeadline := time.Duration(-1); !l.isStopped; {
		select {
		case <-l.wakeUp:
		case <-timer.C:
			timerDeadline = -1
		}
		iterationStart := l.clock.getElapsed()
		l.runCallbacks()
		now := l.clock.getElapsed()
		if l.isInterrupted {
			now = math.MaxInt64 - 1
		}
		nextArrival := l.startArrivals(now)
		l.timers.Run(now)
		l.publishProgress()
		iterationEnd := l.clock.getElapsed()
		l.busyTime.Add(int64(iterationEnd - iterationStart))
		deadline := min(nextArrival, l.timers.GetNextDeadline())
		if deadline <= now {
			l.wakeUp.Notify()
		} else if deadline = roundUpDeadline(deadline); deadline != timerDeadline {
			timerDeadline = deadline
			timer.Reset(deadline - iterationEnd)
		}
	}
}

func roundUpDeadline(deadline time.Duration) time.Duration {
	return min(deadline, math.MaxInt64/2).Truncate(timerResolution) + timerResolution
}

func (l *eventLoop) runCallbacks() {
	l.mutex.Lock()
	l.callbacks, l.postedCallbacks = l.postedCallbacks, l.callbacks[:0]
	l.mutex.Unlock()
	for _, callback := range l.callbacks {
		callback()
	}
}

// startArrivals starts transactions that are due, and returns the next arrival time.
func (l *eventLoop) startArrivals(now time.Duration) time.Duration {
	for count := 0; l.hasArrivals(); count++ {
		transaction := l.arrivals[0]
		if transaction.Start > now || count == maxStartsPerIteration {
			return transaction.Start
		}
		l.arrivals[0], l.arrivals = nil, l.arrivals[1:]
		l.prefetchArrivals()
		l.newStartCount++
		if l.isInterrupted {
			l.unfinished.Done()
		} else {
			l.startTransaction(transaction, nil)
		}
	}
	if l.isSourceEnded {
		l.barriers.dropMissingMembers()
	}
	return math.MaxInt64
}

// prefetchArrivals loads what the next arrivals need, which another core has written. Each pointer takes one more arrival.
func (l *eventLoop) prefetchArrivals() {
	if len(l.arrivals) >= 3 {
		prefetch.LoadObject(l.arrivals[2])
		prefetch.LoadSlice(l.arrivals[1].Steps)
		prefetch.LoadObject(unsafe.StringData(l.arrivals[0].ID))
		prefetch.LoadObject(unsafe.StringData(l.arrivals[0].Steps[0].Key))
	}
}

func (l *eventLoop) hasArrivals() bool {
	if len(l.arrivals) == 0 {
		l.mutex.Lock()
		l.arrivals, l.postedArrivals = l.postedArrivals, nil
		l.mutex.Unlock()
	}
	return len(l.arrivals) > 0
}

func (l *eventLoop) publishProgress() {
	if l.newStartCount > 0 {
		l.startedCount.Add(l.newStartCount)
	}
	if len(l.finishedExecutions) > 0 {
		l.recorder.addTransactions(l.finishedExecutions)
		for _, finished := range l.finishedExecutions {
			finished.transaction.Recycle()
			finished.transaction, l.idleExecutions = nil, append(l.idleExecutions, finished)
		}
		if l.closedLoop != nil {
			l.closedLoop.releaseClients(len(l.finishedExecutions))
		}
		l.unfinished.Add(-len(l.finishedExecutions))
	}
	l.newStartCount, l.finishedExecutions = 0, l.finishedExecutions[:0]
}

// abandonTransactions ends the open transactions of the load.
func (l *eventLoop) abandonTransactions() {
	l.isDrainExpired = true
	for _, running := range l.executions {
		if running.handleFinalRead == nil {
			running.abandon()
		}
	}
}

// finalReadHandler receives the last attempt of a final read.
type finalReadHandler func(outcome model.Outcome, calls []history.LockCall)

// startTransaction runs a transaction of the load if handleFinalRead is nil, or else of the final read.
func (l *eventLoop) startTransaction(transaction *trace.Transaction, handleFinalRead finalReadHandler) {
	var started *execution
	if last := len(l.idleExecutions) - 1; last >= 0 {
		started, l.idleExecutions = l.idleExecutions[last], l.idleExecutions[:last]
	} else {
		started = &execution{loop: l}
		started.txn = l.newTxn(started.handleResult)
		l.executions = append(l.executions, started)
	}
	started.start(transaction, handleFinalRead)
}
