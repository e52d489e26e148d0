package bench

import (
	"errors"
	"slices"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// PipelinedTxn has the further methods of client.AsyncTxn that Options.Pipeline needs.
type PipelinedTxn interface {
	LockInOrder(keys []string, modes []client.LockMode, option client.LockOption)
	CommitSteps(writes []client.Write, steps []client.Step, option client.LockOption)
	LockPoint() uint64
}

func needsLockedRow(step *trace.Step) bool {
	return step.Op == trace.OpAdd || step.Op == trace.OpExpectExists
}

// countPipelinedSteps counts the leading steps on rows. A lock with a limit needs a call of its own.
func countPipelinedSteps(steps []trace.Step) int {
	return slices.IndexFunc(steps, func(step trace.Step) bool {
		return !needsLockedRow(&step) && step.Op != trace.OpIncrement && (step.Op != trace.OpLock || step.Duration > 0 || step.CancelAfter > 0)
	})
}

// startPipelinedCall sends the leading locks and adds as one call, with a commit that follows them.
// It returns false if the first lock is held or has a limit.
func (e *execution) startPipelinedCall() (isStarted bool) {
	if held := e.record.findLock(e.steps[0].Key); held != nil && held.Mode >= e.steps[0].Mode {
		return false
	}
	attempt, now := &e.record, e.loop.clock.getUnixMicro()
	steps, firstIndex := e.loop.callLimit.truncateSteps(e.steps[:countPipelinedSteps(e.steps)]), len(attempt.Locks)
	for index := range steps {
		if step := &steps[index]; step.Op == trace.OpLock {
			attempt.addPipelinedLock(step, now)
		}
	}
	calls := attempt.Locks[firstIndex:]
	if e.keyCount = len(calls); e.keyCount == 0 {
		return false
	}
	e.cancelTimer, e.isCallCanceled = nil, false
	// A node can add only to a number, so the client must read a document before it can commit the next version.
	if e.steps[len(steps)].Op == trace.OpCommit && !slices.ContainsFunc(steps, updatesDocument) {
		e.startPipelinedCommit(calls, steps)
		return true
	}
	// The steps remain. Their locks are then held, and their adds are computed here.
	e.loop.keys, e.loop.modes = e.loop.keys[:0], e.loop.modes[:0]
	for index := range calls {
		e.loop.keys, e.loop.modes = append(e.loop.keys, calls[index].Key), append(e.loop.modes, client.LockMode(calls[index].Mode))
	}
	e.pipelined.LockInOrder(e.loop.keys, e.loop.modes, client.LockOption{})
	return true
}

// addPipelinedLock records the lock of step, unless it is held. One call locks a row once, in its strongest mode.
func (r *record) addPipelinedLock(step *trace.Step, now int64) {
	switch call := r.findLock(step.Key); {
	case call != nil && call.Mode >= step.Mode:
	case call != nil && !call.Granted:
		call.Mode = step.Mode
	default:
		r.Locks = append(r.Locks, history.LockCall{Key: step.Key, Mode: step.Mode, StartTime: now})
	}
}

// startPipelinedCommit reads the rows of calls before any add, for the history. The adds to the row that is locked last come last,
// except for the increments. calls may be empty if there are some.
func (e *execution) startPipelinedCommit(calls []history.LockCall, steps []trace.Step) {
	attempt, sent := &e.record, e.loop.steps[:0]
	attempt.Finish, attempt.FinishTime, attempt.IsPipelined = history.FinishCommit, e.loop.clock.getUnixMicro(), true
	if len(calls) > 0 {
		attempt.FinishTime = calls[0].StartTime
	}
	attempt.HasOnlyAddSteps = true
	for index := range calls {
		kind := client.StepRead
		if calls[index].Mode == model.Exclusive {
			kind = client.StepReadForUpdate
		}
		sent = append(sent, client.Step{Kind: kind, Key: calls[index].Key})
	}
	for index := range calls {
		for stepIndex := range steps {
			if step := &steps[stepIndex]; step.Op == trace.OpAdd && step.Key == calls[index].Key {
				sent = e.appendAddSteps(sent, step)
			} else if step.Op == trace.OpExpectExists && step.Key == calls[index].Key {
				sent = append(sent, client.ExpectExists(step.Key))
			}
		}
	}
	if err := e.applyAdds(false); err != nil {
		e.keyCount, attempt.IsPipelined, attempt.Locks = 0, false, attempt.Locks[:len(attempt.Locks)-len(calls)]
		e.startRollback(err)
		return
	}
	e.loop.steps = e.appendIncrementSteps(sent)
	e.sentStepCount = len(e.loop.steps)
	txn, _ := e.txn.(PipelinedTxn) // Increments need it also without Options.Pipeline.
	txn.CommitSteps(e.encodeWrites(), e.loop.steps, client.LockOption{})
	e.releaseCopiedDocuments()
}

// applyAdds records the adds before the commit: those to the rows of the call in progress if isOfCall, and otherwise the rest.
func (e *execution) applyAdds(isOfCall bool) error {
	calls := e.record.Locks[len(e.record.Locks)-e.keyCount:]
	isFirstCall := len(calls) == len(e.record.Locks)
	for index := range e.steps {
		step := &e.steps[index]
		hasKey := func(call history.LockCall) bool { return call.Key == step.Key }
		if (step.Op == trace.OpAdd || !isOfCall && needsLockedRow(step)) && isOfCall == (isFirstCall || slices.ContainsFunc(calls, hasKey)) {
			if err := e.record.applyStep(step); err != nil {
				return err
			}
		}
	}
	return nil
}

// handlePipelinedResult computes the writes from the rows that were read, so that later reads check the node's sums.
func (e *execution) handlePipelinedResult(rows []client.Row, err error) {
	attempt := &e.record
	isCanceled, isExpectedFailure := e.isCallCanceled || errors.Is(err, client.ErrClosed), e.isExpectedFailure(err)
	e.finishLockCalls(rows[:min(e.keyCount, len(rows))], isCanceled)
	_ = e.applyAdds(true) // The node has checked the same sums and inserts.
	e.finishIncrements(isCanceled)
	e.keyCount, e.sentStepCount, attempt.Writes = 0, 0, attempt.Writes[:0]
	attempt.encodeWrites()
	if errors.Is(err, client.ErrConditionFailed) { // Without Options.Pipeline, an invalid add is rolled back.
		if attempt.Finish, attempt.Writes, attempt.Increments = history.FinishRollback, nil, nil; isExpectedFailure {
			err = nil
		}
		e.finishAttempt(model.OutcomeRolledBack, err)
		return
	}
	if errors.Is(err, client.ErrRowsLost) {
		err = nil
	}
	e.finishCommit(err)
}
