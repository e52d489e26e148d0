package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/restoreplan"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

var errRestoreStopped = errors.New("the caller has stopped")

// restoreClient implements restoreplan.Executor. It is a coroutine that the world resumes when a step has its result.
type restoreClient struct {
	*world
	source uint64
	// remainingCallCount is the number of calls after which the client is canceled, or killed if isKilled.
	remainingCallCount int
	isKilled           bool
	// cancelPhase, unless it is model.RestoreNone, also stops the client during its first call with that phase.
	cancelPhase model.RestorePhase
	// observedStates has the states in the replies to all clients.
	observedStates  map[model.RestoreState]bool
	suspend, resume func()
	isFinished      bool
	err             error
}

func makeRestoredKey(shard model.ShardID) string { return fmt.Sprintf("{%d}restored", shard) }

// makeRestoredValue returns a number, so that a pipelined call can add to it. No put has a leading zero.
func makeRestoredValue(source uint64) []byte { return fmt.Append(nil, "0", source) }

func (c *restoreClient) startRestore(delay time.Duration) {
	next, _ := iter.Pull(func(yield func(struct{}) bool) {
		c.suspend = func() { yield(struct{}{}) }
		c.err = restoreplan.Run(c, c.source)
		c.isFinished = true
		c.tracef("the restore of source %d returns %v", c.source, c.err)
	})
	c.resume = func() { next() }
	c.schedule(delay, c.resume)
}

func (c *restoreClient) ReadDecision() (state model.RestoreState, shardCount int, err error) {
	c.callShard(model.RestoreDecisionShard, wire.RestoreRequest{}, func(reply restoreplan.Reply, callErr error) {
		state, err = reply.State, callErr
		c.resume()
	})
	c.suspend()
	return state, c.plan.shardCount, err
}

// RunStep returns at the first error, so its other requests arrive during later steps.
func (c *restoreClient) RunStep(step restoreplan.Step) (err error) {
	remainingCount := int(step.EndShard - step.StartShard)
	for shard := step.StartShard; shard < step.EndShard; shard++ {
		request := wire.RestoreRequest{State: step.State, HistoryKey: step.GetHistoryKey(shard)}
		if step.HasRows {
			request.Rows = request.Rows.AppendRow([]byte(makeRestoredKey(shard)), makeRestoredValue(c.source))
		}
		c.callShard(shard, request, func(reply restoreplan.Reply, callErr error) {
			if remainingCount--; err == nil {
				if err = cmp.Or(callErr, step.CheckReply(shard, reply)); err != nil || remainingCount == 0 {
					c.resume()
				}
			}
		})
	}
	if remainingCount > 0 {
		c.suspend()
	}
	c.tracef("restore step %+v returns %v", step, err)
	return err
}

// callShard repeats request on random nodes until it has an answer. done runs in a later event.
func (c *restoreClient) callShard(shard model.ShardID, request wire.RestoreRequest, done func(restoreplan.Reply, error)) {
	const attemptTimeout = 2 * time.Second
	delay := c.random.drawLogUniform(c.plan.networkLatency, 100*c.plan.networkLatency)
	if c.remainingCallCount--; c.remainingCallCount < 0 && (c.isKilled || request.State.Phase != model.RestoreCanceled) {
		c.schedule(delay, func() { done(restoreplan.Reply{}, errRestoreStopped) })
		return
	}
	if c.cancelPhase != model.RestoreNone && c.cancelPhase == request.State.Phase {
		c.remainingCallCount, c.cancelPhase = 0, model.RestoreNone
	}
	// The client stops during its last call, whose request stays in flight.
	isLastCall, isAbandoned, timeout := c.remainingCallCount == 0 && request.State.Phase != model.RestoreCanceled, false, delay+attemptTimeout
	if isLastCall {
		timeout = c.random.drawDuration(delay)
	}
	retryTimer := c.schedule(timeout, func() {
		isAbandoned = true
		c.callShard(shard, request, done)
	})
	target := drawElement(c.random, c.nodes)
	if !target.acceptsClients() {
		return
	}
	l := drawElement(c.random, target.loops)
	l.postAfter(delay, func() {
		l.engine.Snapshots().Restore(shard, request, func(reply *wire.CallReply) {
			if reply.Status == wire.StatusOK {
				c.checkSingleDecision(reply.Restore)
				c.coverage.incrementIf(isLastCall && reply.Restore == request.State.WithPhase(model.RestoreCanceled), counterOvertakenRestoreSteps)
			}
			result := restoreplan.Reply{State: reply.Restore, HasRows: reply.HasRows, HasOpenTxns: reply.Status == wire.StatusInUse, HistoryKey: reply.HistoryKey}
			if !isAbandoned && (reply.Status == wire.StatusOK || result.HasOpenTxns) {
				retryTimer.Stop()
				c.schedule(c.plan.networkLatency, func() { done(result, nil) })
			}
		})
	})
}

// checkSingleDecision requires that no run is both canceled and loaded, on one shard or on two.
func (c *restoreClient) checkSingleDecision(state model.RestoreState) {
	isNew := !c.observedStates[state]
	c.observedStates[state] = true
	if isNew && c.observedStates[state.WithPhase(model.RestoreCanceled)] && c.observedStates[state.WithPhase(model.RestoreLoading)] {
		c.reportViolation(RestoreAtomicity, "run %d of source %d was both canceled and loading", state.Run, state.Source)
	}
}
