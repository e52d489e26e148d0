package sim

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// step is one call of a transaction. A commit writes every key that was locked in exclusive mode.
type step struct {
	operation pb.Operation
	keys      []string
	delay     time.Duration // before the call
	timeout   time.Duration
	// cancelDelay, if positive, cancels the call if it is still pending by then.
	cancelDelay time.Duration
	noWait      bool
	// sharedKeys are the keys of an ordered or pipelined call that it does not lock in exclusive mode.
	sharedKeys   []string
	hasCondition bool
	// scan is set for the scan operations. keys then has one that it covers.
	scan *scanCall
	// onGrant, if set, is called when the lock call has succeeded.
	onGrant func()
	// prefersAdds makes a pipelined call add where it could put. A history shows a repeated add, but no repeated put.
	prefersAdds bool
	// namesPrimary makes a pipelined call name a random one of its writes as the primary.
	namesPrimary bool
	// A pipelined call increments the keys of increments, and incrementPercent of the others that it would write.
	increments       []history.Increment
	incrementPercent int
}

// attempt is the client side of one transaction attempt.
type attempt struct {
	*world
	history.Attempt
	coordinatorNode *node
	// coordinatorNodes has every node to which the attempt has tried to connect.
	coordinatorNodes []*node
	connection       *connection
	age              uint64
	class            string
	beginTime        time.Duration
	onEnd            func()

	// needsCommittedValues is the inverse of pb.Call.AcceptsProvisional.
	needsCommittedValues bool

	// steps starts with the current one, if isBusy is set.
	steps       []step
	isBusy      bool
	isCanceled  bool
	cancelTimer *timers.Timer
	// isCancelDelivered is set once the coordinator has handled the cancel.
	isCancelDelivered bool
	// serialInstant is the position of a commit in the serial order.
	serialInstant int64
	// primaryKey is the key for an outcome lookup. bufferedWriteCount of Writes precede those of steps.
	primaryKey         string
	bufferedWriteCount int
	knowsFirstWriteKey bool
	// hasUnknownLookup means that the latest lookup had no conclusive answer.
	hasUnknownLookup bool
	listElement      *list.Element
	// fixedValueBytes, unless it is 0, is the size of each value that a script writes.
	fixedValueBytes int
	largeValueBytes int
	pipeline        pipelinedCall
	readVersions    []*version
	resume          resumeState

	// hasOperator selects random cancels and lookups.
	hasOperator bool
	// operatorCancelCount omits the cancels that found the transaction ended.
	operatorCancelCount  int
	isLookedUpByOperator bool
	operatorReports      []operatorReport
}

// beginAttempt returns an attempt that connects to coordinatorNode at its first step.
func (w *world) beginAttempt(coordinatorNode *node, priority uint8) *attempt {
	a := &attempt{world: w, coordinatorNode: coordinatorNode, beginTime: w.now, onEnd: func() {}}
	a.Priority, a.StartTime = priority, w.getUnixMicroseconds()
	w.openAttempts.add(a)
	return a
}

func (a *attempt) hasEnded() bool { return a.Outcome != model.OutcomeOpen }

// addSteps makes the calls in order, after the earlier ones, until the attempt ends.
func (a *attempt) addSteps(steps ...step) {
	a.steps = append(a.steps, steps...)
	if !a.isBusy && len(a.steps) > 0 {
		a.isBusy = true
		a.schedule(a.steps[0].delay, a.startCall)
	}
}

func (a *attempt) startCall() {
	if a.hasEnded() {
		return
	}
	current := &a.steps[0]
	call := &pb.Call{Operation: current.operation, Begin: len(a.Locks) == 0, Priority: uint32(a.Priority), Age: a.age, Class: a.class}
	switch current.operation {
	case pb.Operation_OPERATION_COMMIT:
		a.prepareCommitCall(call)
	case pb.Operation_OPERATION_COMMIT_STEPS:
		a.LockPoint = 0
		a.preparePipelinedCall(call, current)
	case pb.Operation_OPERATION_SCAN, pb.Operation_OPERATION_SCAN_FOR_UPDATE, pb.Operation_OPERATION_SCAN_SKIPPING, pb.Operation_OPERATION_LOCK_SKIPPING:
		a.prepareScanCall(call, current)
	case pb.Operation_OPERATION_ROLLBACK:
		a.Finish, a.FinishTime = history.FinishRollback, a.getUnixMicroseconds()
	default:
		a.prepareLockCall(call, current)
	}
	if call.GetBegin() && !a.connect(a.coordinatorNode) {
		a.end(model.OutcomeUnavailable)
		return
	}
	if call.GetBegin() && a.IsPipelined {
		a.Txn = a.reserveID(call)
		a.resume.firstCallID = a.Txn
	} else if call.GetBegin() && a.resume.isAutomatic {
		a.resume.firstCallID = a.reserveID(call)
	}
	call.AcceptsProvisional = !a.needsCommittedValues
	call.Resumable, a.resume.pendingCall = !a.resume.isUnsupported, call
	a.sendCall(call)
	a.startOperatorRequests()
	a.scheduleEarlyResume()
}

func (a *attempt) prepareCommitCall(call *pb.Call) {
	a.Finish, a.FinishTime, a.Writes = history.FinishCommit, a.getUnixMicroseconds(), a.rows.beginCommit(a)
	for _, write := range a.Writes {
		call.Writes = append(call.Writes, &pb.Write{Key: []byte(write.Key), Value: write.Value.Data, Delete: !write.Value.Exists})
		a.primaryKey = cmp.Or(a.primaryKey, write.Key)
	}
}

func (a *attempt) prepareLockCall(call *pb.Call, current *step) {
	lock := history.LockCall{
		Timeout: current.timeout.Microseconds(), NoWait: current.noWait, StartTime: a.getUnixMicroseconds(),
	}
	a.resume.CallTime = uint64(lock.StartTime) * uint64(time.Microsecond)
	call.TimeoutUs, call.NoWait = uint64(lock.Timeout), lock.NoWait
	for _, lock.Key = range current.keys {
		lock.Mode = model.Exclusive
		if current.operation == pb.Operation_OPERATION_LOCK_SHARED || slices.Contains(current.sharedKeys, lock.Key) {
			lock.Mode = model.Shared
		}
		call.Keys, call.Exclusive = append(call.Keys, []byte(lock.Key)), append(call.Exclusive, lock.Mode == model.Exclusive)
		a.Locks = append(a.Locks, lock)
		a.rows.addKey(lock.Key)
	}
	if current.cancelDelay > 0 {
		a.cancelTimer = a.schedule(current.cancelDelay, a.cancelCall)
	}
}

// cancelCall cancels the pending lock call.
func (a *attempt) cancelCall() {
	a.isCanceled, a.Locks[len(a.Locks)-1].Canceled = true, true
	a.sendCall(&pb.Call{Operation: pb.Operation_OPERATION_CANCEL})
}

func (a *attempt) recordCancelDelivery() {
	a.isCancelDelivered = true
	if _, hasEndTime := a.attemptEndTimes[a.Txn]; a.hasEnded() && !hasEndTime {
		a.attemptEndTimes[a.Txn] = a.getUnixMicroseconds()
	}
}

func (a *attempt) handleReply(received *reply) {
	if a.IsPipelined && received.outcome == model.OutcomeOpen && !a.isCanceled {
		a.handleSuspension()
		return
	}
	if received.txn != (model.TxnID{}) {
		a.Txn, a.age = received.txn, received.age
	}
	if a.resume.onOutcome != nil {
		a.resume.onOutcome(received.outcome)
	}
	if !a.resume.hasMismatch { // Otherwise a call that the resume has hidden may still wait.
		a.recordReportedOutcome(a.Txn, received.outcome)
	}
	a.resume.AddGrant(received.resumeState)
	a.resume.pendingCall = nil
	a.CertificateID, a.Cycle = received.certificateID, received.cycle
	a.LockPoint = cmp.Or(received.lockPoint, a.LockPoint)
	if a.IsPipelined && received.lockPoint != 0 {
		a.handlePipelinedRows(received.values)
	}
	if received.outcome == model.OutcomeConditionFailed {
		a.Writes, a.pipeline.deltas = nil, nil
	}
	if failover.IsLoss(&pb.Reply{Outcome: pb.Outcome(received.outcome)}) {
		a.recordLoss()
	}
	if received.outcome == model.OutcomeLockNotAvailable {
		a.checkNoWaitConflict(received.holder)
	}
	switch {
	case received.outcome == model.OutcomeUnknown:
		a.resolveUnknownOutcome()
	case received.outcome != model.OutcomeOpen:
		a.end(received.outcome)
	case a.isCanceled:
		a.end(model.OutcomeCanceled)
		if !a.isCancelDelivered { // The grant has crossed the cancel, so the transaction is still open.
			delete(a.attemptEndTimes, a.Txn)
		}
	case a.steps[0].scan != nil:
		a.handlePage(received)
	default:
		a.handleGrant(received.values)
	}
}

func (a *attempt) handleGrant(values []model.Value) {
	firstIndex := len(a.Locks) - len(a.steps[0].keys)
	for index := firstIndex; index < len(a.Locks); index++ {
		lock := &a.Locks[index]
		lock.Granted = true
		lock.Value = values[index-firstIndex]
		lock.EndTime = a.getUnixMicroseconds()
	}
	a.finishLockStep()
}

func (a *attempt) finishLockStep() {
	a.cancelOnPreviousNodes()
	a.cancelTimer.Stop()
	onGrant := a.steps[0].onGrant
	a.steps, a.isBusy = a.steps[1:], false
	a.addSteps()
	if onGrant != nil {
		onGrant()
	}
}

func (a *attempt) end(outcome model.Outcome) {
	if a.trace != nil {
		a.tracef("client %s ends as %s", a.Txn, outcome)
	}
	a.cancelTimer.Stop()
	a.Outcome = outcome
	a.EndTime = a.getUnixMicroseconds()
	a.connection = nil
	a.cancelOnPreviousNodes()
	for index := range a.Locks {
		if lock := &a.Locks[index]; !lock.Granted {
			lock.EndTime = a.EndTime
		}
	}
	a.openAttempts.remove(a)
	a.attemptEndTimes[a.Txn] = a.EndTime
	a.rows.ended = append(a.rows.ended, a)
	if !a.resume.hasMismatch {
		a.checkOutcome()
	}
	if a.recording != nil {
		a.recording.Attempts = append(a.recording.Attempts, a.makeHistoryRecord())
	}
	a.onEnd()
}
