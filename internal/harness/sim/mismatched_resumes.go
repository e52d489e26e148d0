package sim

import (
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// mismatch changes the first call of a resume. It may return a call that follows the changed one on the same stream.
type mismatch func(call *pb.Call) (next *pb.Call)

// randomMismatches commit the same writes as the interrupted call, or none, so the row oracle needs only the outcome.
var randomMismatches = slices.Concat(basicMismatches, []mismatch{removeWrites, omitAndReverseWrites})

var basicMismatches = []mismatch{reverseWrites, replaceWithRollback, precedeWithResumeOperation}

// reverseWrites changes the primary of a call that writes to several shards.
func reverseWrites(call *pb.Call) *pb.Call {
	call.PrimaryKey = nil
	slices.Reverse(call.GetWrites())
	if first := slices.IndexFunc(call.GetSteps(), func(step *pb.Step) bool {
		return step.GetKind() != pb.StepKind_STEP_KIND_READ && step.GetKind() != pb.StepKind_STEP_KIND_EXPECT_ABSENT &&
			step.GetKind() != pb.StepKind_STEP_KIND_INCREMENT // It is among the reads, whose values the attempt takes by their index.
	}); first >= 0 {
		slices.Reverse(call.GetSteps()[first:])
	}
	return nil
}

func replaceWithRollback(call *pb.Call) *pb.Call {
	call.Operation, call.Writes, call.Steps = pb.Operation_OPERATION_ROLLBACK, nil, nil
	return nil
}

func removeWrites(call *pb.Call) *pb.Call {
	call.Operation, call.Writes, call.Steps = pb.Operation_OPERATION_COMMIT, nil, nil
	return nil
}

// omitAndReverseWrites leaves the interrupted call running on the shards outside the resume state, beside one with another primary.
func omitAndReverseWrites(call *pb.Call) *pb.Call {
	reverseWrites(call)
	return precedeWithResumeOperation(call)
}

// precedeWithResumeOperation sends the interrupted call as if it were new.
func precedeWithResumeOperation(call *pb.Call) *pb.Call {
	next := call.CloneVT()
	next.Begin, next.Resume = false, nil
	call.Operation, call.Writes, call.Steps = pb.Operation_OPERATION_RESUME, nil, nil
	return next
}

// sendResume sends call, which may get the mismatch of a script, or a random one if it commits.
func (a *attempt) sendResume(call *pb.Call) {
	r, percent := &a.resume, a.plan.workload.mismatchPercent
	change, candidates, mayCancel := r.scriptedMismatch, randomMismatches, percent > 0
	if a.plan.workload.hasOnlyBasicMismatches {
		candidates, mayCancel = basicMismatches, false
	}
	if percent > 0 && isCommitCall(call) && call.GetResume() != nil && a.random.drawBool(percent) {
		change = drawElement(a.random, candidates)
	}
	var next *pb.Call
	if change != nil {
		r.hasMismatch, next = true, change(call)
		if !mayCancel || a.random.drawBool(50) { // Without a cancel, the interrupted call runs until its session is closed.
			r.previousConnections = nil
		}
	}
	if a.sendCall(call); next != nil {
		a.sendCall(next)
	}
}
