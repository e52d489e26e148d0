package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// toleratedClockOffset is small enough for a node to use its own wall clock.
const toleratedClockOffset = loop.MaxWallClockOffset - time.Second

// requireLaterLockPoint commits a transaction that reads the write of writer, and compares their lock points.
func (s *script) requireLaterLockPoint(writer *attempt) {
	s.t.Helper()
	s.waitUntil("the coordinator to accept clients", s.getNode(resumeNode).acceptsClients)
	reader := s.beginAttempt(s.getNode(resumeNode), 0)
	reader.lockAndCommit(writer.Writes[0].Key)
	s.requireOutcome(model.OutcomeCommitted, reader)
	require.Equal(s.t, writer.Writes[0].Value, reader.Locks[0].Value)
	require.Greater(s.t, reader.LockPoint, writer.LockPoint,
		"the reader's lock point is %s before that of the commit that it read", time.Duration(writer.LockPoint-reader.LockPoint))
}

// Only the client learns the first coordinator's Timestamp, because that node is isolated before its clock steps.
func TestLockPointsFollowTheSerialOrderAfterAResume(t *testing.T) {
	runScript(t, func(s *script) {
		writer, grants := s.beginHolding(0, exclusive, "{0}a"), s.withholdMessages(1, coordinatorNode, "LockReply")
		writer.addSteps(step{operation: exclusive, keys: []string{"{0}b"}})
		grants.waitForMessages(1)
		defer s.startFault(isolateNode, coordinatorNode)()
		s.getNode(coordinatorNode).clock.wallStep = toleratedClockOffset
		grants.deliverMessages()
		s.waitUntil("a grant", writer.isGranted)
		defer writer.connection.loop.post(writer.connection.session.Close)
		writer.resumeOn(s.getNode(resumeNode))
		s.requireCommitOutcome(model.OutcomeCommitted, writer)
		s.requireLaterLockPoint(writer)
	})
}

// The power loss keeps the commit's Raft entry, but no event record with a Timestamp of the clock that was ahead.
func (s *script) commitAheadOfPowerLoss(operation pb.Operation) *attempt {
	s.runFor(2 * backgroundSyncInterval) // No sync of an event log is pending afterwards.
	s.getNode(coordinatorNode).clock.wallStep = toleratedClockOffset
	committed := s.beginHolding(0, operation, "{0}a")
	s.requireCommitOutcome(model.OutcomeCommitted, committed)
	for l := range s.listLoops {
		l.sink.timestamps = l.sink.timestamps[:l.sink.durableCount] // The crash would keep a random part of the unsynced records.
	}
	s.startFault((*faultInjector).crashAllNodes, coordinatorNode)() // The restart corrects the wall clock.
	return committed
}

func TestLockPointsFollowTheSerialOrderAfterAPowerLoss(t *testing.T) {
	runScript(t, func(s *script) { s.requireLaterLockPoint(s.commitAheadOfPowerLoss(exclusive)) })
}

// A commit without writes has no Raft entry of its own.
func TestLockPointOfAReaderSurvivesAPowerLoss(t *testing.T) {
	runScript(t, func(s *script) {
		reader := s.commitAheadOfPowerLoss(shared)
		writer := s.beginHolding(0, exclusive, "{0}a")
		s.requireCommitOutcome(model.OutcomeCommitted, writer)
		require.Greater(s.t, writer.LockPoint, reader.LockPoint)
	})
}

// All clocks agree before the power loss, and all are behind that time afterwards.
func TestLockPointOfAReaderSurvivesARestartWithEarlierClocks(t *testing.T) {
	runScript(t, func(s *script) {
		for _, n := range s.nodes {
			n.clock.wallStep = toleratedClockOffset
		}
		reader := s.commitAheadOfPowerLoss(shared)
		writer := s.beginHolding(0, exclusive, "{0}a")
		s.requireCommitOutcome(model.OutcomeCommitted, writer)
		require.Greater(s.t, writer.LockPoint, reader.LockPoint)
	})
}
