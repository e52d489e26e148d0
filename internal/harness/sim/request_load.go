package sim

import (
	"fmt"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/unary"
	"github.com/edgechase/edgechase/internal/verify"
)

var (
	counterRepeatedResults  = declareCounter("unary: a duplicate got the first result")
	counterRepeatedFailures = declareCounter("unary: a duplicate got a failed condition")
	counterUnaryDeadlocks   = declareCounter("unary: the node retried a victim")
	counterUnaryFaults      = declareCounter("unary: a fault ended an attempt")
	counterReusedKeys       = declareCounter("unary: a key with other steps was refused")
)

// requestLoad is the callers of the unary RunSteps. Like a generated stub, they know only how to send a request again.
type requestLoad struct {
	*world
	accounts []string
	requests []*unaryRequest
}

// unaryRequest is one idempotency key, and the results of all its calls.
type unaryRequest struct {
	source    *pb.RunStepsRequest
	startTime int64
	results   []*pb.RunStepsResponse
	onResult  func() // follows the first
}

func (l *requestLoad) startCallers(endTime time.Duration) {
	for index := range l.random.drawInt(2, 6) {
		l.accounts = append(l.accounts, fmt.Sprintf("{%d}account%d", l.random.IntN(l.plan.shardCount), index))
	}
	callerCount := l.random.drawInt(2, 12)
	interval := time.Duration(callerCount) * l.random.drawLogUniform(10*time.Millisecond, 30*time.Millisecond)
	var scheduleRequest func()
	scheduleRequest = func() {
		if delay := interval - l.now%interval; l.now+delay < endTime {
			l.schedule(delay, func() { l.repeatUntilResult(l.addRequest(l.drawRequest(), scheduleRequest)) })
		}
	}
	for range callerCount {
		scheduleRequest()
	}
}

// drawRequest often ends with the first account, which makes that a hot row. Balances stay near their bound.
func (l *requestLoad) drawRequest() *pb.RunStepsRequest {
	request := &pb.RunStepsRequest{IdempotencyKey: fmt.Appendf(nil, "request%d", len(l.requests))}
	indexes := l.random.Perm(len(l.accounts))[:l.random.drawInt(1, min(len(l.accounts), 3))]
	if l.random.drawBool(60) {
		indexes = append(deleteElement(indexes, 0), 0)
	}
	kinds := []pb.StepKind{pb.StepKind_STEP_KIND_ADD, pb.StepKind_STEP_KIND_ADD, pb.StepKind_STEP_KIND_READ, pb.StepKind_STEP_KIND_EXPECT_EXISTS}
	if l.plan.features.contains(featureIncrements) {
		kinds = append(kinds, pb.StepKind_STEP_KIND_INCREMENT, pb.StepKind_STEP_KIND_INCREMENT)
	}
	for _, index := range indexes {
		step := &pb.Step{Kind: drawElement(l.random, kinds), Key: []byte(l.accounts[index])}
		if step.GetKind() == pb.StepKind_STEP_KIND_ADD || step.GetKind() == pb.StepKind_STEP_KIND_INCREMENT {
			step.Delta, step.Minimum = int64(l.random.drawInt(-9, 7)), new(int64(0))
		}
		request.Steps = append(request.Steps, step)
	}
	return request
}

func (l *requestLoad) addRequest(source *pb.RunStepsRequest, onResult func()) *unaryRequest {
	l.requests = append(l.requests, &unaryRequest{source: source, startTime: l.getUnixMicroseconds(), onResult: onResult})
	return l.requests[len(l.requests)-1]
}

// repeatUntilResult sends the request again after a timeout, which may be too short for any result. Earlier calls may still end.
func (l *requestLoad) repeatUntilResult(request *unaryRequest) {
	if len(request.results) > 0 {
		return
	}
	timeout := l.random.drawLogUniform(l.plan.networkLatency+l.plan.diskLatency, 4*time.Second)
	cancel := l.sendRequest(request, drawElement(l.random, l.nodes))
	l.schedule(timeout, func() {
		if l.random.drawBool(50) {
			cancel()
		}
		l.repeatUntilResult(request)
	})
	if l.random.drawBool(20) {
		l.schedule(l.random.drawDuration(8*l.plan.networkLatency), func() { l.sendRequest(request, drawElement(l.random, l.nodes)) })
	}
}

// sendRequest makes one call. Its caller may miss the reply.
func (l *requestLoad) sendRequest(request *unaryRequest, target *node) (cancel func()) {
	return l.sendCall(request.source, target, func(result unary.Result, isCanceled bool) {
		if result.Response == nil {
			l.checkFailure(request, result, isCanceled)
			return
		}
		if request.results = append(request.results, result.Response); len(request.results) == 1 {
			request.onResult()
		}
		l.coverage.incrementIf(result.Response.GetRepeated(), counterRepeatedResults)
		l.coverage.incrementIf(result.Response.GetRepeated() && result.Response.GetDetail() != "", counterRepeatedFailures)
	})
}

func (l *requestLoad) sendCall(source *pb.RunStepsRequest, target *node, handleResult func(result unary.Result, isCanceled bool)) (cancel func()) {
	request, err := unary.ParseRequest(source)
	if err != nil {
		panic(err)
	}
	if !target.acceptsClients() {
		return func() {}
	}
	loop, latency, isCanceled := drawElement(l.random, target.loops), l.random.drawLatency(l.plan.networkLatency), false
	call := &unary.Call{Request: request, Done: func(result unary.Result) {
		l.tracef("node %d answers request %q: %v %s %s", target.id, source.GetIdempotencyKey(), result.Response, result.Outcome, result.Detail)
		if !isCanceled || result.Response == nil {
			l.schedule(latency, func() { handleResult(result, isCanceled) })
		}
	}}
	runner := loop.engine.UnaryCalls()
	runner.ObserveAttempt = l.observeAttempt
	loop.postAfter(latency, func() { runner.StartCall(call) })
	return func() {
		isCanceled = true
		loop.postAfter(latency, func() { runner.CancelCall(call) })
	}
}

func (l *requestLoad) observeAttempt(reply *pb.Reply) {
	l.coverage.incrementIf(reply.GetOutcome() == pb.Outcome_OUTCOME_DEADLOCK, counterUnaryDeadlocks)
	l.coverage.incrementIf(isFaultOutcome(model.Outcome(reply.GetOutcome())), counterUnaryFaults)
	if reply.GetOutcome() == pb.Outcome_OUTCOME_LOCK_LOST && (l.plan.mode == ModeHealthy || l.plan.mode == ModePlanned) {
		l.reportViolation(verify.P9, "unary attempt %s ended as LOCK_LOST without a fault", reply.GetTxnId())
	}
}

func (l *requestLoad) checkFailure(request *unaryRequest, result unary.Result, isCanceled bool) {
	isExpected := result.Outcome == model.OutcomeOverloaded || result.Outcome == model.OutcomeCanceled && isCanceled ||
		isFaultOutcome(result.Outcome) && l.plan.mode != ModeHealthy && l.plan.mode != ModePlanned ||
		result.Detail == unary.DrainingDetail && l.plan.mode == ModePlanned
	if !isExpected {
		l.reportViolation(verify.P9, "request %q ended as %s: %s", request.source.GetIdempotencyKey(), result.Outcome, result.Detail)
	}
}

func isFaultOutcome(outcome model.Outcome) bool {
	return outcome == model.OutcomeUnavailable || outcome == model.OutcomeUnknown || outcome == model.OutcomeLockLost
}
