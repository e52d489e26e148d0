package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// stageCommit returns a writer whose prepare on shard 3 is withheld, and the next holder of its row on shard 0, coordinated by node 6.
func (s *script) stageCommit() (writer, reader *attempt, prepare *interceptor) {
	first := s.beginHolding(0, exclusive, "{0}a")
	writer, reader = s.beginAttempt(s.getNode(coordinatorNode), 0), s.beginAttempt(s.getNode(6), 0)
	writer.addSteps(step{operation: exclusive, keys: []string{"{0}a"}})
	writer.lockAndCommit("{3}b")
	s.runFor(settleTime)
	reader.addSteps(step{operation: exclusive, keys: []string{"{0}a"}})
	s.runFor(settleTime)
	prepare = s.withholdMessages(coordinatorNode, 4, "CommitRequest")
	first.commitAfter(0)
	s.waitUntil("the grant before the vote", reader.isGranted)
	require.Equal(s.t, writer.Writes[0].Value, reader.Locks[0].Value)
	return writer, reader, prepare
}

func TestReaderOfAStagedCommitWaitsForItsVotes(t *testing.T) {
	runScript(t, func(s *script) {
		writer, reader, prepare := s.stageCommit()
		reader.commitAfter(0)
		s.runFor(2 * s.cluster.Timers.Coordinator)
		require.False(s.t, reader.hasEnded())
		prepare.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, writer, reader)
	})
}

// runLostStagedCommit isolates the writer's coordinator, which the reader does not use.
func runLostStagedCommit(s *script) {
	_, reader, prepare := s.stageCommit()
	reader.commitAfter(0)
	heal := s.startFault(isolateNode, coordinatorNode)
	s.runFor(s.cluster.Timers.Coordinator + s.cluster.Timers.Unavailable)
	s.requireOutcome(model.OutcomeLockLost, reader)
	heal()
	prepare.deliverMessages()
}

func TestReaderOfALostStagedCommitCannotCommit(t *testing.T) { runScript(t, runLostStagedCommit) }

func runFailoverAfterStaging(s *script) {
	writer, reader, prepare := s.stageCommit()
	claims := s.withholdMessages(coordinatorNode, anyNode, "Claim")
	heal := s.startFault(isolateNode, 1)
	s.runFor(1500 * time.Millisecond)
	reader.commitAfter(0)
	s.requireOutcome(model.OutcomeLockLost, reader)
	claims.deliverMessages()
	prepare.deliverMessages()
	s.waitUntil("the end of the writer", writer.hasEnded)
	heal()
}

func TestReaderOfAStagedCommitCannotReclaimItsLock(t *testing.T) {
	runScript(t, runFailoverAfterStaging)
}

func TestStagedCommitAndItsReaderSurviveAResume(t *testing.T) {
	runScript(t, func(s *script) {
		writer, reader, prepare := s.stageCommit()
		reader.commitAfter(0)
		writer.resumeOn(s.getNode(5))
		s.requireOutcome(model.OutcomeCommitted, writer, reader)
		prepare.deliverMessages()
	})
}

// The final checks fail if the reader's first coordinator gets no answer to its deferred request.
func TestReaderResumesWhileItsCommitIsDeferred(t *testing.T) {
	runScript(t, func(s *script) {
		writer, reader, prepare := s.stageCommit()
		reader.commitAfter(0)
		s.runFor(settleTime)
		reader.resumeOn(s.getNode(5))
		s.runFor(settleTime)
		prepare.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, writer, reader)
	})
}
