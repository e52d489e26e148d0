package unary

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/requestrecord"
)

const (
	// maxAttempts bounds the attempts of one call. They keep their age, so a victim soon is the oldest member of its cycles.
	maxAttempts  = 100
	firstBackoff = time.Millisecond
	maxDoublings = 7

	// DrainingDetail is the Result.Detail of a call that a draining node has sent away.
	DrainingDetail = "the node is stopping"
	isolatedDetail = "the node hears no other node"
)

// Result ends a call. It has either Response, or the Outcome of the last attempt.
type Result struct {
	Response *pb.RunStepsResponse
	Outcome  model.Outcome
	Detail   string
	// IsKeyReused accompanies model.OutcomeInvalidArgument if the idempotency key has the record of other steps.
	IsKeyReused bool
}

// Call is the run of one Request.
type Call struct {
	Request
	// Timeout, unless it is 0, is the time after which the caller will cancel.
	Timeout time.Duration
	// Done is called once, on the loop.
	Done func(Result)

	deadline     time.Duration
	attemptCount int
	retryTimer   *timers.Timer
	// abandonment, unless its outcome is open, replaces a failure of the current attempt.
	abandonment Result
}

// Runner has the calls of one event loop, as the transactions of one session.
type Runner struct {
	context     *loop.Context
	coordinator *coordinator.Coordinator
	session     *coordinator.Session
	calls       map[uint64]*Call // by handle
	lastHandle  uint64
	isDraining  bool
	// ObserveAttempt is nil except in the simulator. It gets the reply of each attempt.
	ObserveAttempt func(*pb.Reply)
}

// StartRunner also starts to delete the expired records of shards. It opens its session with the first call.
func StartRunner(owner *coordinator.Coordinator, shards Shards) *Runner {
	r := &Runner{context: owner.Context, coordinator: owner, calls: map[uint64]*Call{}}
	startExpirer(r, shards, owner.Cluster.Limits.RequestRetention)
	return r
}

// StartCall may call Done before it returns.
func (r *Runner) StartCall(call *Call) {
	switch {
	case r.isDraining:
		call.Done(Result{Outcome: model.OutcomeUnavailable, Detail: DrainingDetail})
		return
	case r.coordinator.IsIsolated():
		call.Done(Result{Outcome: model.OutcomeUnavailable, Detail: isolatedDetail})
		return
	case r.session == nil:
		r.session = r.coordinator.OpenSession(r.handleReply)
		r.session.AllowRequestRecords()
		r.session.NotifyOnIsolation(func() { r.context.Schedule(0, func() { r.abandonCalls(isolatedDetail) }) })
	}
	if call.Timeout != 0 {
		call.deadline = r.context.Now() + max(call.Timeout, 1)
	}
	r.lastHandle++
	call.call.Handle, r.calls[r.lastHandle] = r.lastHandle, call
	r.startAttempt(call)
}

// CancelCall ends a started call, unless it has ended or begun to commit.
func (r *Runner) CancelCall(call *Call) { r.abandonCall(call, Result{Outcome: model.OutcomeCanceled}) }

// SetDraining sends current and later callers to other nodes.
func (r *Runner) SetDraining(isDraining bool) {
	if r.isDraining = isDraining; isDraining {
		r.abandonCalls(DrainingDetail)
	}
}

func (r *Runner) abandonCalls(detail string) {
	for _, handle := range slices.Sorted(maps.Keys(r.calls)) {
		if call := r.calls[handle]; call != nil {
			r.abandonCall(call, Result{Outcome: model.OutcomeUnavailable, Detail: detail})
		}
	}
}

func (r *Runner) abandonCall(call *Call, result Result) {
	switch {
	case r.calls[call.call.GetHandle()] != call, call.abandonment.Outcome != model.OutcomeOpen:
	case call.retryTimer.IsPending():
		call.retryTimer.Stop()
		r.finishCall(call, result)
	default:
		call.abandonment = result
		r.session.HandleCall(&pb.Call{Handle: call.call.GetHandle(), Operation: pb.Operation_OPERATION_CANCEL})
	}
}

func (r *Runner) startAttempt(call *Call) {
	if call.attemptCount++; call.deadline != 0 {
		call.call.DeadlineUs = uint64(max((call.deadline - r.context.Now()).Microseconds(), 1))
	}
	r.session.HandleCall(call.call)
}

// handleReply runs inside the coordinator, so it starts no call.
func (r *Runner) handleReply(reply *pb.Reply) {
	call, outcome := r.calls[reply.GetHandle()], model.Outcome(reply.GetOutcome())
	if r.ObserveAttempt != nil {
		r.ObserveAttempt(reply)
	}
	switch {
	case outcome == model.OutcomeCommitted || outcome == model.OutcomeConditionFailed:
		r.finishCall(call, call.makeResult(reply))
	case call.abandonment.Outcome != model.OutcomeOpen:
		r.finishCall(call, call.abandonment)
	case (outcome == model.OutcomeDeadlock || outcome == model.OutcomeLockLost) && call.attemptCount < maxAttempts:
		call.call.Age = cmp.Or(call.call.GetAge(), reply.GetAge())
		backoff := firstBackoff << min(call.attemptCount-1, maxDoublings)
		call.retryTimer = r.context.Schedule(backoff/2+time.Duration(r.context.Random.Int64N(int64(backoff/2))), func() { r.startAttempt(call) })
	default:
		r.finishCall(call, Result{Outcome: outcome, Detail: reply.GetDetail()})
	}
}

func (r *Runner) finishCall(call *Call, result Result) {
	delete(r.calls, call.call.GetHandle())
	call.Done(result)
}

// makeResult copies from the reply of an attempt that has validated its reads.
func (c *Call) makeResult(reply *pb.Reply) Result {
	if c.digest == nil {
		rows := make([]model.Value, len(reply.GetRows()))
		for index, row := range reply.GetRows() {
			rows[index] = model.Value{Data: bytes.Clone(row.GetValue()), Exists: row.GetExists()}
		}
		return Result{Response: requestrecord.NewResult(reply.GetTxnId(), model.Timestamp(reply.GetLockPoint()), rows, reply.GetDetail())}
	}
	record, err := requestrecord.Decode(reply.GetRows()[0].GetValue())
	switch {
	case err != nil:
		return Result{Outcome: model.OutcomeInvalidArgument, Detail: err.Error()}
	case record.Digest != *c.digest:
		detail := "idempotency_key was used with other steps, by transaction " + record.Result.GetTxnId()
		return Result{Outcome: model.OutcomeInvalidArgument, Detail: detail, IsKeyReused: true}
	}
	record.Result.Repeated = record.Result.GetTxnId() != reply.GetTxnId()
	return Result{Response: record.Result}
}
