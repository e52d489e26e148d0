package client

import (
	"cmp"
	"context"
	"errors"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// RunSteps runs steps as one transaction, in one round trip. It retries like RunTransaction. See Txn.CommitSteps.
func (c *Client) RunSteps(ctx context.Context, options TxnOptions, steps ...Step) (rows []Row, err error) {
	err = c.RunTransaction(ctx, options, func(txn *Txn) (err error) {
		rows, err = txn.CommitSteps(ctx, steps)
		return err
	})
	return rows, err
}

// CommitSteps locks the rows of steps, runs the steps and commits, all in one round trip. It returns each
// step's row after that step, without the value of a Put, an Expect or an Increment. If a step fails, the error is
// a *ConditionError. Other errors are those of a lock call and of Commit, and ErrRowsLost.
// If its node fails before the commit, the call continues on another node.
//
// Rows are locked in the order of their first steps. Write the busiest row in the last step: it is then locked for
// microseconds. In another step it is locked for a round trip, once the Client has seen that it is contended.
func (t *Txn) CommitSteps(ctx context.Context, steps []Step, options ...LockOption) (rows []Row, err error) {
	if err := cmp.Or(t.checkOpen(ctx), t.options.validate(), checkSteps(steps), checkStepTotals(steps, &t.held, t.lockCount, t.writeBytes)); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	byteCount := 0
	for index := range steps {
		byteCount += len(steps[index].Key) + len(steps[index].Value)
		if steps[index].getLockMode() == Exclusive {
			t.held.markUpgrades([]string{steps[index].Key})
		}
	}
	err = t.runWithLimit(ctx, options, func(limited context.Context) (err error) {
		return t.paceFirstCall(limited, byteCount, func() (err error) {
			rows, err = t.runStepsCall(ctx, limited, steps, 0)
			return err
		})
	})
	if t.hasCommittedSteps = err == nil || errors.Is(err, ErrRowsLost); !t.hasCommittedSteps {
		return nil, t.end(err)
	}
	_ = t.end(ErrTxnDone)
	return rows, err
}

// newStepsRequest has no primary key yet.
func (t *Txn) newStepsRequest(ctx context.Context, steps []Step) (request *request, defaultPrimaryKey string) {
	request, firstWriteKey := t.newCommitRequest(ctx, t.held.rows)
	return request, cmp.Or(request.addSteps(steps), firstWriteKey)
}

// runStepsCall waits for the reply until limited ends, and for the lookup of a lost one until ctx ends.
func (t *Txn) runStepsCall(ctx, limited context.Context, steps []Step, firstSentAt uint64) ([]Row, error) {
	request, defaultPrimaryKey := t.newStepsRequest(ctx, steps)
	primaryKey := t.client.choosePrimaryKey(&request.call, defaultPrimaryKey)
	request.setPrimaryKey(primaryKey, defaultPrimaryKey)
	request.call.FirstSentAt = firstSentAt
	if err := t.sendLockRequest(limited, request, cmp.Or(primaryKey, steps[0].Key)); err != nil {
		return nil, err
	}
	t.watchdog.setStream(t.stream)
	t.resume.CallTime = cmp.Or(firstSentAt, t.stream.clock.getTime())
	reply, canceledErr := t.waitForStepsReply(limited, steps, primaryKey)
	defer reply.ReturnToVTPool()
	rows, err := t.applyStepsReply(ctx, reply, steps, primaryKey, canceledErr)
	isLost := failover.IsLoss(reply) && IsRetryable(err)
	isCanceledAtSilentNode := errors.Is(err, ErrCanceled) && !t.hasNodeRespondedSinceCancel()
	if (isLost || isCanceledAtSilentNode) && failover.IsOutcomeUnknown(reply) {
		t.releaseAbandonedCall(makeStepsCall(steps))
	}
	if isLost && t.canBeginAgain() && t.getContextError(limited) == nil && !t.watchdog.hasReachedLimit() {
		t.prepareNewBegin()
		return t.runStepsCall(ctx, limited, steps, t.resume.CallTime)
	}
	return rows, err
}

// waitForStepsReply is waitForLockReply that repeats a lost or suspended call on another node, if it can.
func (t *Txn) waitForStepsReply(ctx context.Context, steps []Step, primaryKey string) (reply *pb.Reply, canceledErr error) {
	for {
		reply, canceledErr = t.waitForLockReply(ctx)
		call := failover.PendingCall{
			Operation: pb.Operation_OPERATION_COMMIT_STEPS, IsInactive: failover.IsSuspension(reply), IsCanceled: canceledErr != nil,
		}
		if reply != nil && !call.IsInactive || !t.canRepeat(call) {
			return reply, canceledErr
		}
		request, defaultPrimaryKey := t.newStepsRequest(ctx, steps)
		if request.setPrimaryKey(primaryKey, defaultPrimaryKey); !t.resumeWith(ctx, request) {
			return reply, t.getContextError(ctx)
		}
	}
}

// applyStepsReply takes reply and canceledErr as applyLockReply does.
func (t *Txn) applyStepsReply(ctx context.Context, reply *pb.Reply, steps []Step, primaryKey string, canceledErr error) ([]Row, error) {
	t.recordContention(reply)
	switch t.applyIdentity(reply); {
	case failover.IsSuspension(reply):
		t.sendCancel()
		// The suspended call still waits, and its cancel gets no reply.
		return nil, makeCancelError(cmp.Or(canceledErr, t.stream.connection.makeLossError(ErrUnavailable)), nil)
	case isCommittedWithoutRows(reply):
		return t.inferRows(primaryKey, makeStepsCall(steps).Steps)
	case reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED:
		rows := make([]Row, len(reply.Rows))
		for index, row := range reply.Rows {
			rows[index] = Row{Value: row.Value, Exists: row.Exists}.clone()
		}
		return rows, nil
	case failover.NeedsLookup(reply, primaryKey):
		t.abandonSteps(reply != nil || canceledErr != nil && t.hasNodeRespondedSinceCancel(), primaryKey)
		rows, err := t.resolveSteps(ctx, t.stream, primaryKey, makeStepsCall(steps).Steps)
		if errors.Is(err, ErrLockLost) {
			err = cmp.Or(makeCancelError(canceledErr, reply), err)
		}
		return rows, err
	case canceledErr != nil && (reply == nil || mayFollowCancel(reply.Outcome)):
		t.recordOutcomeReply(reply)
		return nil, makeCancelError(canceledErr, reply)
	default:
		return nil, t.makeCommitError(reply)
	}
}

func makeStepsCall(steps []Step) *pb.Call {
	sent := new(request)
	sent.addSteps(steps)
	return &sent.call
}

// CommitSteps is Txn.CommitSteps, with writes as for Commit. Its result ends the transaction.
func (t *AsyncTxn) CommitSteps(writes []Write, steps []Step, option LockOption) {
	if err := cmp.Or(t.state.err, t.getCanceledError(), t.checkWrites(writes), checkSteps(steps)); err != nil {
		t.postEnd(err)
		return
	}
	request := t.newCommitRequest(writes)
	defer request.release()
	defaultPrimaryKey := cmp.Or(request.addSteps(steps), t.firstWriteKey)
	t.firstWriteKey = t.state.client.choosePrimaryKey(&request.call, defaultPrimaryKey)
	request.setPrimaryKey(t.firstWriteKey, defaultPrimaryKey)
	t.startLockingCall(&request.call, cmp.Or(t.firstWriteKey, steps[0].Key), option)
}

func (t *AsyncTxn) handleStepsReply(reply *pb.Reply) {
	t.state.applyIdentity(reply)
	t.state.recordContention(reply)
	t.state.lockPoint = reply.GetLockPoint()
	switch {
	case failover.IsOutcomeUnknown(reply):
		t.handleLostSteps(reply)
	case failover.IsLoss(reply) && t.state.canBeginAgain() && !t.isCanceled && !t.state.watchdog.hasReachedLimit():
		limit := t.state.watchdog.getRemainingLimit()
		t.state.stopWatchdog()
		t.beginStepsAgain(t.decodeCall(), limit)
	case failover.IsSuspension(reply) && t.isCanceled:
		t.end(makeCancelError(ErrCanceled, nil))
	case failover.IsSuspension(reply):
		t.awaited, t.isCallInactive = pb.Operation_OPERATION_COMMIT_STEPS, true
		t.resumeSuspendedCall(t.state.handle)
	case isCommittedWithoutRows(reply):
		t.endWithRows(t.state.inferRows(t.firstWriteKey, t.decodeCall().Steps))
	default:
		t.handleCommitReply(reply)
	}
}
