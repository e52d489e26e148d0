package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func (a *attempt) copyResumeState() []byte {
	state, call := a.resume.State, new(pb.Call)
	state.SetResumeFields(call, "")
	return slices.Clone(call.GetResume().GetState())
}

// The commit writes only writtenKey. The resume has only the reply of otherKey, whose shard has voted and then lost its leader.
func TestResumeWithAPartOfItsStateDoesNotCommitAgain(t *testing.T) {
	const writtenKey, otherKey = "{3}b", "{0}a"
	for _, keys := range [][]string{{otherKey, writtenKey}, {writtenKey, otherKey}} {
		for _, operation := range []pb.Operation{pb.Operation_OPERATION_COMMIT, pb.Operation_OPERATION_ROLLBACK} {
			t.Run(fmt.Sprint(keys, " ", operation), func(t *testing.T) {
				runScript(t, func(s *script) {
					caller := s.beginHolding(0, exclusive, keys[0])
					partialState := caller.copyResumeState()
					if s.acquireLocks(caller, exclusive, keys[1]); keys[1] == otherKey {
						partialState = caller.copyResumeState()[len(partialState):]
					}
					otherLock := &caller.Locks[slices.Index(keys, otherKey)]
					otherLock.Mode = model.Shared // An attempt writes all its exclusive keys.
					s.requireCommitOutcome(model.OutcomeCommitted, s.beginHolding(0, exclusive, "{0}clock"))
					s.commitWithoutReply(func() { caller.commitAfter(0) })
					defer s.failOver(0)()
					require.Equal(s.t, model.OutcomeUnknown, s.resumeWithMismatch(caller, func(call *pb.Call) *pb.Call {
						call.Operation, call.Resume.State = operation, partialState
						call.Writes = []*pb.Write{{Key: []byte(otherKey), Value: []byte("second commit")}}
						return nil
					}))
					s.requireOutcome(model.OutcomeCommitted, caller)
				})
			})
		}
	}
}

// resumeEndedAttempt returns the outcome of a resume that commits a write of "{3}b".
func (s *script) resumeEndedAttempt(a *attempt) (outcome model.Outcome) {
	target := s.getNode(resumeNode).loops[0]
	target.post(func() {
		target.engine.Coordinator().OpenSession(func(reply *pb.Reply) { outcome = model.Outcome(reply.GetOutcome()) }).HandleCall(&pb.Call{
			Operation: pb.Operation_OPERATION_COMMIT, Begin: true, Age: a.age, Writes: []*pb.Write{{Key: []byte("{3}b"), Value: []byte("ended")}},
			Resume: &pb.Resume{TxnId: a.Txn.String(), Generation: 1, State: a.copyResumeState()},
		})
	})
	s.waitUntil("the reply to the resume", func() bool { return outcome != model.OutcomeOpen })
	return outcome
}

func TestResumeDoesNotCommitAfterAReportedConflict(t *testing.T) {
	var outcome model.Outcome
	collectScriptResult(t, 0, func(s *script) {
		blocker, caller := s.beginHolding(0, exclusive, "{0}a"), s.beginHolding(0, exclusive, "{3}b")
		releases := s.withholdMessages(coordinatorNode, 4, "wire.Release ")
		caller.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, noWait: true})
		s.requireOutcome(model.OutcomeLockNotAvailable, caller)
		outcome = s.resumeEndedAttempt(caller)
		releases.deliverMessages()
		blocker.commitAfter(0)
	})
	knownissue.ExpectFailure(t, "A resume after a reported failure can commit", func(t require.TestingT) {
		require.NotEqual(t, model.OutcomeCommitted, outcome)
	})
}

// The releases of the rollback are delayed until the resume has ended.
func TestResumeDoesNotCommitAfterAReportedRollback(t *testing.T) {
	for _, delayedText := range []string{"wire.Release ", ""} {
		t.Run(fmt.Sprintf("delayed=%q", delayedText), func(t *testing.T) {
			runScript(t, func(s *script) {
				caller := s.beginHolding(0, shared, "{0}a")
				s.acquireLocks(caller, exclusive, "{3}b")
				var outcomes []model.Outcome
				caller.resume.hasMismatch = true // The attempt ignores pb.Reply.PresumedOutcome.
				caller.resume.onOutcome = func(outcome model.Outcome) { outcomes = append(outcomes, outcome) }
				delayed := s.withholdMessages(coordinatorNode, anyNode, delayedText)
				deliverMessages := s.faults.trackFault("late messages", s.nodes, delayed.deliverMessages)
				caller.addSteps(step{operation: pb.Operation_OPERATION_ROLLBACK})
				s.waitUntil("the reply to the rollback", caller.hasEnded)
				if outcomes[0] == model.OutcomeRolledBack {
					outcomes = append(outcomes, s.resumeEndedAttempt(caller))
				}
				deliverMessages()
				if delayedText == "" {
					require.Equal(s.t, []model.Outcome{model.OutcomeUnknown}, outcomes)
				} else {
					require.Equal(s.t, []model.Outcome{model.OutcomeRolledBack, model.OutcomeCanceled}, outcomes)
				}
			})
		})
	}
}
