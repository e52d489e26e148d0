package sim

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/unary"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// maxFinalRepetitions of the requests are sent once more after all faults.
const maxFinalRepetitions = 40

// checkResults runs when every fault has healed. It reads all accounts, and then executes each request once, in the order of
// the lock points. Every reply must equal that execution, so a second one shows in a later read even if no caller saw its reply.
func (l *requestLoad) checkResults() {
	if len(l.requests) == 0 || !l.waitForResults() {
		return
	}
	for range maxFinalRepetitions {
		l.sendRequest(drawElement(l.random, l.requests), drawElement(l.random, l.nodes))
	}
	l.checkReusedKey(drawElement(l.random, l.requests).source)
	finalRead := &pb.RunStepsRequest{IdempotencyKey: []byte("final read")}
	for _, account := range l.accounts {
		finalRead.Steps = append(finalRead.Steps, &pb.Step{Kind: pb.StepKind_STEP_KIND_READ, Key: []byte(account)})
	}
	if l.repeatUntilResult(l.addRequest(finalRead, func() {})); !l.waitForResults() {
		return
	}
	if !l.pollUntil(cleanupTimeout, func() bool { return l.findLeak() == "" }) {
		l.reportViolation(Liveness, "%s after the last request, %s", cleanupTimeout, l.findLeak())
	}
	slices.SortStableFunc(l.requests, func(left, right *unaryRequest) int {
		return cmp.Compare(left.results[0].GetLockPoint(), right.results[0].GetLockPoint())
	})
	balances := map[string]int64{}
	for _, request := range l.requests {
		expected := executeSteps(balances, request.source.GetSteps())
		for _, result := range request.results {
			if actual := describeResult(result); actual != expected || result.GetTxnId() != request.results[0].GetTxnId() {
				l.reportViolation(verify.P5, "request %q got %q from %s; expected %q from %s",
					request.source.GetIdempotencyKey(), actual, result.GetTxnId(), expected, request.results[0].GetTxnId())
			}
		}
		l.recordRequest(request)
	}
}

func (l *requestLoad) waitForResults() bool {
	isPending := func(request *unaryRequest) bool { return len(request.results) == 0 }
	hasResults := l.pollUntil(completionTimeout, func() bool { return !slices.ContainsFunc(l.requests, isPending) })
	if !hasResults {
		l.reportViolation(Liveness, "request %q has no result", l.requests[slices.IndexFunc(l.requests, isPending)].source.GetIdempotencyKey())
	}
	return hasResults
}

func (l *requestLoad) checkReusedKey(original *pb.RunStepsRequest) {
	changed := original.CloneVT()
	changed.Steps[0].Delta++
	l.sendCall(changed, drawElement(l.random, l.nodes), func(result unary.Result, _ bool) {
		if l.coverage.incrementIf(result.IsKeyReused, counterReusedKeys); result.Response != nil {
			l.reportViolation(verify.P5, "request %q got a result with other steps", changed.GetIdempotencyKey())
		}
	})
}

// executeSteps changes balances unless a step fails. It returns what describeResult must.
func executeSteps(balances map[string]int64, steps []*pb.Step) (description string) {
	changed := maps.Clone(balances)
	for index, step := range steps {
		key := string(step.GetKey())
		balance, exists := changed[key]
		switch isAddition := step.Minimum != nil; {
		case isAddition && balance+step.GetDelta() < step.GetMinimum(), step.GetKind() == pb.StepKind_STEP_KIND_EXPECT_EXISTS && !exists:
			return "failed step " + strconv.Itoa(index)
		case isAddition:
			changed[key], exists = balance+step.GetDelta(), true
		}
		if description += "|"; exists && (step.GetKind() == pb.StepKind_STEP_KIND_ADD || step.GetKind() == pb.StepKind_STEP_KIND_READ) {
			description += strconv.FormatInt(changed[key], 10)
		}
	}
	maps.Copy(balances, changed)
	return description
}

func describeResult(result *pb.RunStepsResponse) (description string) {
	if result.GetOutcome() == pb.Outcome_OUTCOME_CONDITION_FAILED {
		return "failed step " + strconv.Itoa(int(result.GetFailedStepIndex()))
	}
	for _, row := range result.GetRows() {
		description += "|" + string(row.GetValue())
	}
	return description
}

// recordRequest omits the rows, so package verify must find a duplicate from the replies and the event logs alone.
func (l *requestLoad) recordRequest(request *unaryRequest) {
	if l.recording == nil {
		return
	}
	first, now := request.results[0], l.getUnixMicroseconds()
	attempt := history.Attempt{
		Txn: parseTxnID(first.GetTxnId()), StartTime: request.startTime, FinishTime: now, EndTime: now, LockPoint: int64(first.GetLockPoint()),
		Finish: history.FinishRollback, Outcome: model.OutcomeRolledBack, Request: history.Request{Key: string(request.source.GetIdempotencyKey())},
	}
	for _, result := range request.results {
		attempt.Request.ResultHashes = append(attempt.Request.ResultHashes, xxhash.Sum64String(result.GetTxnId()+describeResult(result)))
	}
	l.recording.Attempts = append(l.recording.Attempts, attempt)
}
