package bench

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// execution is the state machine that runs the attempts of one transaction.
type execution struct {
	loop *eventLoop
	txn  targetTxn
	// pipelined is txn if Options.Pipeline is set and txn supports it, and otherwise nil.
	pipelined   PipelinedTxn
	transaction *trace.Transaction
	// steps and barriers[reachedBarrierCount:] are those that the attempt has yet to reach.
	steps               []trace.Step
	barriers            []*barrier
	reachedBarrierCount int
	// keyCount, cancelTimer and isCallCanceled belong to the lock call in progress. Without one, keyCount is 0.
	keyCount int
	// sentStepCount is the number of steps of the pipelined commit in progress, or 0.
	sentStepCount  int
	cancelTimer    *timers.Timer
	isCallCanceled bool
	// sleepTimer ends a sleep step.
	sleepTimer    *timers.Timer
	deadlineTimer *timers.Timer
	// isAbandoned makes the attempt roll back at its next step, and prevents a retry.
	isAbandoned bool
	// isRetryCharged means that the retry budget paid for the attempt. Skipped retries count as attempts.
	isRetryCharged    bool
	skippedRetryCount int

	handleFinalRead finalReadHandler
	attempts        []attemptResult
	record          record
	// documents holds the values of the commit in progress, or is nil.
	documents *[]byte
}

func (e *execution) start(transaction *trace.Transaction, handleFinalRead finalReadHandler) {
	e.transaction = transaction
	e.handleFinalRead = handleFinalRead
	for index := range transaction.Steps {
		e.loop.callLimit.observeValue(transaction.Steps[index].ValueBytes)
	}
	if e.loop.options.Pipeline {
		e.pipelined, _ = e.txn.(PipelinedTxn)
	}
	if _, hasSteps := e.txn.(PipelinedTxn); !hasSteps && slices.ContainsFunc(transaction.Steps, isIncrement) {
		e.transaction.Steps = expandIncrements(transaction.Steps)
	}
	e.attempts, e.skippedRetryCount, e.isRetryCharged = e.attempts[:0], 0, false
	e.barriers = e.loop.barriers.addMember(transaction)
	e.isAbandoned, e.deadlineTimer = e.loop.isDrainExpired && handleFinalRead == nil, nil
	if transaction.Deadline > 0 {
		e.deadlineTimer = e.loop.timers.Schedule(transaction.Start+transaction.Deadline, e.expireDeadline)
	}
	e.startAttempt(0)
}

// expireDeadline acts like the end of a caller's context: it interrupts a lock call, but not a sleep or a commit.
func (e *execution) expireDeadline() {
	e.isAbandoned = true
	if e.keyCount > 0 || e.sentStepCount > 0 {
		e.cancelLockCall()
	}
}

// abandon is expireDeadline that also interrupts a sleep. It does nothing to an idle execution.
func (e *execution) abandon() {
	e.expireDeadline()
	if e.sleepTimer.IsPending() {
		e.sleepTimer.Stop()
		e.runSteps()
	}
}

func (e *execution) cancelLockCall() {
	e.isCallCanceled = true
	e.txn.Cancel()
}

func (e *execution) startAttempt(age uint64) {
	e.record.reset(e.transaction, e.loop.clock.getUnixMicro(), e.handleFinalRead != nil)
	options := client.TxnOptions{Label: e.transaction.ID, Class: cmp.Or(e.transaction.Class, "bench"), Priority: e.transaction.Priority, Age: age}
	if e.transaction.Deadline > 0 {
		options.DeadlineHint = e.loop.clock.origin.Add(e.transaction.Start + e.transaction.Deadline)
	}
	options.AcceptProvisional = true // As in RunTransaction, only the reads of a commit count.
	e.txn.Begin(options)
	e.steps, e.reachedBarrierCount = e.transaction.Steps, 0
	e.runSteps()
}

// runSteps runs steps until one has to wait.
func (e *execution) runSteps() {
	if e.loop.isInterrupted || e.isAbandoned {
		e.startRollback(nil)
		return
	}
	for isComplete := true; isComplete; {
		isComplete = e.startStep()
	}
}

// startStep starts the next step, and reports whether it is already complete.
func (e *execution) startStep() (isComplete bool) {
	step := &e.steps[0]
	if step.Op == trace.OpLock {
		isPipelined := e.pipelined != nil && e.handleFinalRead == nil && e.startPipelinedCall()
		return !isPipelined && e.startLock()
	}
	e.steps = e.steps[1:]
	switch step.Op {
	case trace.OpAdd, trace.OpExpectExists:
		err := e.record.applyStep(step)
		if err == nil {
			return true
		}
		e.startRollback(err)
	case trace.OpIncrement: // It runs with the commit.
		return true
	case trace.OpSleep:
		e.sleepTimer = e.runAfter(step.Duration, e.runSteps)
	case trace.OpBarrier:
		return e.reachBarrier()
	case trace.OpCommit:
		e.startCommit()
	default:
		e.startRollback(nil)
	}
	return false
}

func (e *execution) runAfter(delay time.Duration, callback func()) *timers.Timer {
	return e.loop.timers.Schedule(e.loop.clock.getElapsed()+delay, callback)
}

func (e *execution) reachBarrier() (isSkipped bool) {
	if len(e.attempts) > 0 && !e.transaction.RetryBarriers {
		return true
	}
	reached := e.barriers[e.reachedBarrierCount]
	e.reachedBarrierCount++
	reached.waiters = append(reached.waiters, e.runSteps)
	e.reportArrival(reached)
	return false
}

// reportArrival counts only the first attempt as a party.
func (e *execution) reportArrival(reached *barrier) {
	var arrivalCount int32
	if len(e.attempts) == 0 {
		arrivalCount = 1
	}
	e.loop.barriers.addArrivals(reached, arrivalCount)
}

func (e *execution) startLock() (isHeld bool) {
	first, steps := &e.steps[0], e.steps[:1]
	if e.transaction.BatchLocks && (e.pipelined == nil || e.handleFinalRead != nil || countPipelinedSteps(steps) == 0) {
		steps = e.loop.callLimit.truncateSteps(e.steps[:countBatchableLocks(e.steps)])
	}
	e.steps = e.steps[len(steps):]
	if held := e.record.findLock(first.Key); held != nil && held.Mode >= first.Mode && len(steps) == 1 {
		return true
	}
	// A final read that waited while it held rows could join another client's cycle.
	limit := lockLimit{timeout: first.Duration, noWait: e.handleFinalRead != nil && len(steps) > 1}
	call := history.LockCall{
		Mode: first.Mode, Timeout: limit.timeout.Microseconds(), NoWait: limit.noWait, StartTime: e.loop.clock.getUnixMicro(),
	}
	e.loop.keys = e.loop.keys[:0]
	e.keyCount = len(steps)
	e.cancelTimer, e.isCallCanceled = nil, false
	for index := range steps {
		call.Key = steps[index].Key
		e.loop.keys = append(e.loop.keys, call.Key)
		e.record.Locks = append(e.record.Locks, call)
	}
	if first.CancelAfter > 0 {
		e.cancelTimer = e.runAfter(first.CancelAfter, e.cancelLockCall)
	}
	e.txn.Lock(e.loop.keys, first.Mode, limit)
	return false
}

// countBatchableLocks counts the leading steps that differ from the first only in their key.
func countBatchableLocks(steps []trace.Step) int {
	for index, step := range steps {
		step.Key = steps[0].Key
		if step != steps[0] {
			return index
		}
	}
	return len(steps)
}

func (e *execution) startCommit() {
	if slices.ContainsFunc(e.transaction.Steps, isIncrement) {
		e.cancelTimer, e.isCallCanceled = nil, false
		e.startPipelinedCommit(nil, nil)
		return
	}
	if e.pipelined == nil {
		e.loop.ledger.applyChanges(e.record.changes)
	}
	e.record.Finish, e.record.FinishTime = history.FinishCommit, e.loop.clock.getUnixMicro()
	e.txn.Commit(e.encodeWrites())
	e.releaseCopiedDocuments()
}

// startRollback ends the attempt. cause is nil unless a step was invalid.
func (e *execution) startRollback(cause error) {
	e.record.Finish = history.FinishRollback
	e.record.FinishTime = e.loop.clock.getUnixMicro()
	if e.record.err = cause; errors.Is(cause, errConditionFailed) {
		e.record.err = nil
	}
	e.txn.Rollback()
}

// handleResult is the client.ResultHandler of e.txn.
func (e *execution) handleResult(rows []client.Row, err error) {
	prefetch.LoadObject(e)
	prefetch.LoadSlice(e.steps)
	switch {
	case e.record.Finish == "":
		e.handleLockResult(rows, err)
	case e.record.Finish == history.FinishRollback:
		e.finishAttempt(model.OutcomeRolledBack, e.record.err)
	case e.record.IsPipelined:
		e.handlePipelinedResult(rows, err)
	default:
		e.finishCommit(err)
	}
}

func (e *execution) finishCommit(err error) {
	if txn, hasLockPoint := e.txn.(PipelinedTxn); hasLockPoint {
		e.record.LockPoint = int64(txn.LockPoint())
	}
	isUnknown := errors.Is(err, client.ErrOutcomeUnknown)
	isAppliedAtEnd := e.pipelined != nil || e.record.IsPipelined
	if isAppliedAtEnd && (err == nil || isUnknown) {
		e.loop.ledger.applyIncrements(e.record.Increments, isUnknown)
		e.loop.ledger.applyEndedCommit(&e.record, isUnknown, e.loop.clock.getUnixMicro())
	} else if !isAppliedAtEnd && err != nil {
		e.loop.ledger.revertChanges(e.record.changes, isUnknown)
	}
	if err == nil {
		e.finishAttempt(model.OutcomeCommitted, nil)
	} else {
		e.finishAttempt(model.Outcome(client.GetOutcome(err)), err)
	}
}

func (e *execution) handleLockResult(rows []client.Row, err error) {
	isCanceled := e.isCallCanceled || errors.Is(err, client.ErrClosed)
	e.cancelTimer.Stop()
	e.finishLockCalls(rows, isCanceled)
	e.keyCount = 0
	if err != nil {
		e.finishAttempt(model.Outcome(client.GetOutcome(err)), err)
		return
	}
	e.runSteps()
}

func (e *execution) finishAttempt(outcome model.Outcome, err error) {
	attempt := &e.record
	attempt.Outcome, attempt.EndTime = outcome, e.loop.clock.getUnixMicro()
	e.releaseDocuments()
	attempt.setResult(e.txn.ID(), err)
	if txn, isCluster := e.txn.(interface{ addToHistory(*history.Attempt) }); isCluster {
		txn.addToHistory(&attempt.Attempt)
	}
	e.creditRetryBudget()
	for _, unreached := range e.barriers[e.reachedBarrierCount:] {
		e.reportArrival(unreached)
	}
	if len(e.attempts) == 0 && len(e.barriers) > 0 {
		e.loop.recorder.addGraphMember(e)
	}
	e.attempts = append(e.attempts, attemptResult{attempt.Txn, outcome, attempt.StartTime, attempt.EndTime})
	// Only the final read uses no-wait calls, and it handles their conflicts itself.
	isRetryable := client.IsRetryable(err) && outcome != model.OutcomeLockNotAvailable
	if !isRetryable || e.isAbandoned || e.countUsedAttempts() >= e.transaction.MaxAttempts {
		attempt.isAbandoned = e.isAbandoned && outcome != model.OutcomeCommitted
		attempt.isOutOfAttempts = isRetryable && !e.isAbandoned && len(e.attempts) > 1
		e.finishTransaction()
		return
	}
	e.loop.recorder.addAttempt(attempt)
	e.scheduleRetry()
}

func (e *execution) finishTransaction() {
	e.deadlineTimer.Stop()
	if e.handleFinalRead == nil {
		e.loop.finishedExecutions = append(e.loop.finishedExecutions, e)
		return
	}
	e.loop.recorder.addAttempt(&e.record)
	e.handleFinalRead(e.record.Outcome, e.record.Locks)
	e.loop.idleExecutions = append(e.loop.idleExecutions, e)
}
