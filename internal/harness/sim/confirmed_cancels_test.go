package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestLongPinDefersTheConfirmationOfACancel(t *testing.T) {
	for name, cancel := range map[string]func(*attempt){
		"client": (*attempt).cancelCall,
		"operator": func(a *attempt) {
			target := a.connection.loop
			target.postAfter(0, func() { a.cancelAsOperator(target, a.Txn) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				victim, survivor, replies := s.requestLongPins(0)
				cancel(survivor)
				s.runFor(2 * model.LimitGracePeriod)
				replies.deliverMessages()
				s.requireOutcome(model.OutcomeDeadlock, victim)
				s.requireOutcome(model.OutcomeCanceled, survivor)
			})
		})
	}
}

func TestCancelIsNotConfirmedWhileAnIsolatedLeaderHasAPin(t *testing.T) {
	const replyDelay = 950 * time.Millisecond
	for _, cancelDelay := range []time.Duration{0, 500 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(cancelDelay.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				victim, survivor, replies := s.requestLongPins(0)
				heal := s.startFault(isolateNode, 1)
				s.runFor(cancelDelay)
				survivor.cancelCall()
				s.runFor(replyDelay - cancelDelay)
				replies.deliverMessages()
				s.waitForAbort()
				heal()
				require.True(s.t, s.runUntil(2*config.MaxBreakTime, func() bool { return victim.hasEnded() && survivor.hasEnded() }))
			})
		})
	}
}

// The calls span the start of the delay, and the planned move that follows it.
func TestSlowLeaderAnswersEveryLockTimeout(t *testing.T) {
	runScript(t, func(s *script) {
		const callCount, callInterval = 60, 100 * time.Millisecond
		holder := s.beginHolding(0, exclusive, "{0}a")
		var waiters []*attempt
		for range callCount {
			waiters = append(waiters, s.beginHolding(0, shared, "{3}b"))
		}
		s.getNode(1).extraSendLatency = slowRoundTrip
		s.runFor(slowRoundTrip)
		for _, waiter := range waiters {
			waiter.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, timeout: 50 * time.Millisecond})
			s.runFor(callInterval)
		}
		s.requireOutcome(model.OutcomeLockTimeout, waiters...)
		s.getNode(1).extraSendLatency = 0
		holder.commitAfter(0)
	})
}
