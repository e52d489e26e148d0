package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// In each script, a client leaves a coordinator that is only slow. The oracle then excuses no outcome but DEADLOCK.
var resumedVictimScripts = map[string]func(*script){
	"AbortFollowsResume":            runAbortAfterResume,
	"HeldShardRefusesClaim":         func(s *script) { s.abortBeforeClaimTo(1) },
	"ResolverRefusesClaim":          func(s *script) { s.abortBeforeClaimTo(2) },
	"AbortRecordIsNotYetDurable":    runResumeWhileCertifying,
	"PreviousCoordinatorGotReply":   func(s *script) { s.resumeAfterReportedAbort(func() {}) },
	"ResolverHasMovedSinceItsAbort": runResumeAfterResolverMove,
}

func TestResumedVictimGetsDeadlock(t *testing.T) {
	t.Parallel()
	for name, body := range resumedVictimScripts {
		t.Run(name, func(t *testing.T) { runScript(t, body) })
	}
}

// abortDuringResume delivers the last pin reply after the victim's resume, and then runs afterAbort.
func (s *script) abortDuringResume(afterAbort func()) {
	victim, survivor, replies := s.withholdPinReply()
	previous := victim.connection
	victim.resumeOn(s.getNode(resumeNode))
	s.runFor(settleTime)
	replies.deliverMessages()
	s.runFor(settleTime)
	afterAbort()
	s.requireOutcome(model.OutcomeDeadlock, victim)
	s.requireOutcome(model.OutcomeCommitted, survivor)
	previous.loop.post(previous.session.Close)
}

func runAbortAfterResume(s *script) { s.abortDuringResume(func() {}) }

func (s *script) abortBeforeClaimTo(leader model.NodeID) {
	s.abortDuringResume(s.withholdMessages(resumeNode, leader, claimText).deliverMessages)
}

func runResumeWhileCertifying(s *script) {
	victim, _, replies := s.withholdPinReply()
	s.runFor(settleTime)
	heal := s.startFault((*faultInjector).stallDisk, 2)
	replies.deliverMessages()
	s.waitForAbort()
	victim.resumeOn(s.getNode(resumeNode))
	s.runFor(4 * settleTime)
	heal()
	s.requireOutcome(model.OutcomeDeadlock, victim)
}

// resumeAfterReportedAbort loses the reply between the victim's first coordinator and its client.
func (s *script) resumeAfterReportedAbort(beforeResume func()) {
	victim, survivor, replies := s.withholdPinReply()
	victim.connection.isClosed = true
	replies.deliverMessages()
	s.requireOutcome(model.OutcomeCommitted, survivor)
	s.runFor(settleTime)
	beforeResume()
	victim.resumeOn(s.getNode(resumeNode))
	s.requireOutcome(model.OutcomeDeadlock, victim)
}

func runResumeAfterResolverMove(s *script) {
	var endDrain func()
	s.resumeAfterReportedAbort(func() {
		_, endDrain = s.faults.drainNode(s.getNode(2))
		s.waitUntil("a leader move", func() bool { leader := s.locks.tables[1].leader; return leader != nil && leader.id != 2 })
	})
	endDrain()
}

func TestRestartedResolverReportsNoAbortWhoseRecordItLost(t *testing.T) {
	runScript(t, func(s *script) {
		replies := s.withholdMessages(1, 2, "pinReply")
		victim, survivor := s.closePair("{1}c")
		replies.waitForMessages(1)
		s.runFor(settleTime)
		resumeDisk := s.startFault((*faultInjector).stallDisk, 2)
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, survivor)
		s.waitUntil("a handover", func() bool { return s.leadsResolver(3) })
		restart := s.startFault((*faultInjector).crashNode, 2)
		resumeDisk()
		restart()
		s.runFor(time.Second)
		victim.resumeOn(s.getNode(resumeNode))
		s.runFor(s.plan.timers.DiskStall)
		s.requireOutcome(model.OutcomeLockLost, victim)
	})
}

func TestRestartedWitnessesAcceptALaterTransactionsResume(t *testing.T) {
	runScript(t, func(s *script) {
		runWitnessRestart(s)
		s.runFor(config.MaxBreakTime)
		a, requests := s.beginHolding(0, exclusive, "{0}c"), s.withholdMessages(coordinatorNode, anyNode, "LockRequest")
		a.lockAndCommit("{1}d")
		requests.waitForMessages(1)
		previous := a.connection
		a.resumeOn(s.getNode(resumeNode))
		s.requireOutcome(model.OutcomeCommitted, a)
		requests.deliverMessages()
		previous.loop.post(previous.session.Close)
	})
}

// DEADLOCK needs the abort record, which only the resolver's node has (P2).
func TestVictimGetsDeadlockAlthoughItsResolverFails(t *testing.T) {
	runScript(t, func(s *script) {
		victim, _, replies := s.withholdPinReply()
		failure := s.withholdMessages(2, coordinatorNode, "LockReply")
		replies.deliverMessages()
		failure.waitForMessages(1)
		failure.removeInterceptor()
		defer s.failOver(1)()
		s.waitUntil("the end of the victim", victim.hasEnded)
		knownissue.ExpectFailure(s.t, "A victim gets LOCK_LOST if its resolver fails just after the decision", func(t require.TestingT) {
			require.Equal(t, model.OutcomeDeadlock, victim.Outcome)
		})
	})
}

// In this random run, a resumed owner cancels during the pin of its predecessor's wait, which then ends in an abort.
// Any change of timing can remove that race from the seed.
func TestCancelOfAResumedCallIsAnsweredAfterTheAbortOfItsEarlierWait(t *testing.T) {
	t.Parallel()
	require.Empty(t, Run(733000256, Options{}).Violations)
}
