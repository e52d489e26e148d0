package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// resumeCall repeats the pending call of a on resumeNode.
func (s *script) resumeCall(a *attempt) {
	a.resume.previousConnections = []*connection{a.connection}
	a.resumeOn(s.getNode(resumeNode))
	s.runFor(2 * settleTime)
}

// runResumesOfFailingIncrements resumes two calls that hold their row in the shared mode of a downgrade. Both then upgrade it.
func runResumesOfFailingIncrements(s *script) []*attempt {
	const blockedKey = "{3}blocked"
	s.commitIncrement(10)
	blocker := s.beginHolding(0, exclusive, blockedKey)
	pending, pendingBlocker := s.holdIncrement(-7, false)
	call := makeIncrementCall(-11, blockedKey)
	call.sharedKeys = []string{blockedKey}
	callers := []*attempt{s.beginHolding(0, shared, "{4}tariff"), s.beginHolding(0, shared, "{4}tariff")}
	for _, caller := range callers {
		caller.addSteps(call)
	}
	s.runFor(settleTime)
	pendingBlocker.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, pending)
	s.runFor(settleTime)
	for _, caller := range callers {
		require.Contains(s.t, s.listHeldKeys(caller), accountKey)
		s.resumeCall(caller)
	}
	blocker.commitAfter(0)
	return callers
}

// runResumeDuringARound resumes a call that has not yet returned its later row.
func runResumeDuringARound(s *script) []*attempt {
	holder, caller := s.beginHolding(0, exclusive, "{0}first"), s.beginHolding(0, shared, "{4}tariff")
	returns := s.withholdMessages(coordinatorNode, anyNode, "Action:2")
	caller.addSteps(step{operation: exclusive, keys: []string{"{0}first", "{1}second"}})
	caller.commitAfter(0)
	returns.waitForMessages(1)
	s.resumeCall(caller)
	returns.deliverMessages()
	holder.addSteps(step{operation: exclusive, keys: []string{"{1}second"}})
	holder.commitAfter(0)
	return []*attempt{holder, caller}
}

func TestResumedCallsInOneOrderDoNotDeadlock(t *testing.T) {
	for name, run := range map[string]func(*script) []*attempt{"downgrade": runResumesOfFailingIncrements, "round": runResumeDuringARound} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var outcomes []model.Outcome
			result := collectScriptResult(t, 0, func(s *script) {
				attempts := run(s)
				for _, a := range attempts {
					s.waitUntil("the end of a call", a.hasEnded)
					outcomes = append(outcomes, a.Outcome)
				}
			})
			require.Empty(t, result.Violations)
			require.NoError(t, result.Report.Err())
			knownissue.ExpectFailure(t, "Resumed calls in one order can deadlock", func(t require.TestingT) {
				require.NotContains(t, outcomes, model.OutcomeDeadlock)
			})
		})
	}
}
