package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

func runLookupOfStagedCommit(s *script) {
	writer, reader, prepare := s.stageCommit()
	reader.commitAfter(0)
	var result coordinator.LookupResult
	l := s.getNode(5).loops[0]
	l.post(func() {
		l.engine.Coordinator().LookUpOutcome(coordinator.LookupRequest{Txn: writer.Txn, FirstWriteKey: "{3}b"},
			func(received coordinator.LookupResult) { result = received })
	})
	s.runFor(2 * s.cluster.Timers.Election)
	prepare.deliverMessages()
	s.requireOutcome(model.OutcomeCommitted, writer, reader)
	s.waitUntil("the answer to the lookup", func() bool { return result.Outcome != model.OutcomeOpen })
	require.Equal(s.t, writer.Outcome, result.Outcome)
}

func TestLookupDoesNotAbortAStagedCommit(t *testing.T) { runScript(t, runLookupOfStagedCommit) }

// The shard ends the locks itself only after Timers.Election, so an earlier answer shows that the owner has aborted.
func TestLookupAbortsAnIdleTransactionThroughItsOwner(t *testing.T) {
	runScript(t, func(s *script) {
		a, l := s.beginHolding(0, exclusive, "{0}a", "{1}b"), s.getNode(5).loops[0]
		l.post(func() { a.lookUpAsOperator(l, a.Txn) })
		s.runFor(s.cluster.Timers.Election * 9 / 10)
		require.Equal(s.t, []operatorReport{{txn: a.Txn, outcome: model.OutcomeLockLost}}, a.operatorReports)
		s.requireCommitOutcome(model.OutcomeLockLost, a)
	})
}

// The cycle ends by a cancel after its fence is stored. The fenced shard then votes for the survivor's first owner.
func runResumeOfFencedSurvivor(s *script) {
	survivor, other := s.beginHolding(0, shared, "{0}a", "{2}c"), s.beginHolding(1, exclusive, "{1}b")
	replies := s.withholdMessages(3, 2, "ShardDetection")
	commit := s.withholdMessages(coordinatorNode, 2, "CommitRequest")
	survivor.lockAndCommit("{1}b")
	s.runFor(settleTime)
	other.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, cancelDelay: settleTime})
	replies.waitForMessages(1)
	s.requireOutcome(model.OutcomeCanceled, other)
	commit.waitForMessages(1)
	replies.deliverMessages()
	survivor.resumeOn(s.getNode(resumeNode))
	s.requireOutcome(model.OutcomeCommitted, survivor)
	commit.deliverMessages()
}

func TestFencedSurvivorResumesItsCommit(t *testing.T) { runScript(t, runResumeOfFencedSurvivor) }

// cancelAsOperator returns the outcome that the coordinator of l reports within settleTime.
func (s *script) cancelAsOperator(a *attempt, l *eventLoop) model.Outcome {
	reportCount := len(a.operatorReports)
	l.post(func() { a.cancelAsOperator(l, a.Txn) })
	s.runFor(settleTime)
	require.Len(s.t, a.operatorReports, reportCount+1)
	return a.operatorReports[reportCount].outcome
}

func runResumeAfterCancel(s *script) {
	a := s.beginHolding(0, exclusive, "{0}a", "{1}b")
	s.withholdMessages(coordinatorNode, anyNode, "wire.Release")
	require.Equal(s.t, model.OutcomeCanceled, s.cancelAsOperator(a, a.connection.loop))
	defer s.startFault(isolateNode, coordinatorNode)()
	a.resumeOn(s.getNode(resumeNode))
	s.requireCommitOutcome(model.OutcomeCanceled, a)
}

func TestTransactionCannotCommitAfterASuccessfulCancel(t *testing.T) {
	runScript(t, runResumeAfterCancel)
}

func TestCancelOnAReplacedCoordinatorDoesNotSucceed(t *testing.T) {
	runScript(t, func(s *script) {
		a := s.beginHolding(0, exclusive, "{0}a", "{1}b")
		replaced := a.connection.loop
		a.resumeOn(s.getNode(resumeNode))
		s.runFor(settleTime)
		require.Equal(s.t, model.OutcomeUnknown, s.cancelAsOperator(a, replaced))
		s.requireCommitOutcome(model.OutcomeCommitted, a)
	})
}
