package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// maxLimitOverrun is how long after its limit a call must have returned.
const maxLimitOverrun = 300 * time.Millisecond

func TestLockTimeoutHoldsWhileShardIsDown(t *testing.T) {
	const timeout = 50 * time.Millisecond
	runScript(t, func(s *script) {
		s.beginWaiting("{0}route")
		healFirst, healSecond := s.startFault(isolateNode, 1), s.startFault(isolateNode, 2)
		txn := s.beginAttempt(s.getNode(coordinatorNode), 0)
		txn.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, timeout: timeout})
		require.True(s.t, s.runUntil(timeout+maxLimitOverrun, txn.hasEnded))
		s.requireOutcome(model.OutcomeLockTimeout, txn)
		healFirst()
		healSecond()
	}, func(w *world) { w.plan.maxLoopCount = 1 })
}

func TestVictimWithLateReplyDoesNotEndAsLockTimeout(t *testing.T) {
	const timeout = 150 * time.Millisecond
	runScript(t, func(s *script) {
		victim, survivor := s.beginHolding(0, exclusive, "{0}a"), s.beginHolding(1, exclusive, "{1}b")
		victim.addSteps(step{operation: exclusive, keys: []string{"{1}b"}, timeout: timeout})
		deadline := s.now + timeout + maxLimitOverrun
		s.runFor(settleTime)
		survivor.addSteps(step{operation: exclusive, keys: []string{"{0}a"}})
		s.waitForAbort()
		heal := s.startFault(isolateNode, 2)
		require.True(s.t, s.runUntil(deadline-s.now, victim.hasEnded))
		s.requireOutcome(model.OutcomeUnavailable, victim)
		heal()
		survivor.commitAfter(0)
	})
}
