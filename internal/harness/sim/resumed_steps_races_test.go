package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

func (a *attempt) commitSteps(keys ...string) {
	a.addSteps(step{operation: pb.Operation_OPERATION_COMMIT_STEPS, keys: keys})
}

// beginBlocker returns a transaction that holds key, and that outlives coordinatorNode.
func (s *script) beginBlocker(key string) *attempt {
	blocker := s.beginAttempt(s.getNode(5), 0)
	s.acquireLocks(blocker, exclusive, key)
	return blocker
}

func TestPreparedCallIsResumedAtItsQueuePosition(t *testing.T) {
	runScript(t, func(s *script) {
		blocker, caller := s.beginBlocker("{3}b"), s.beginHolding(0, exclusive, "{0}a")
		caller.commitSteps("{0}c", "{3}b")
		s.runFor(settleTime)
		require.True(s.t, s.locks.preparedTxns[caller.Txn])
		later := s.beginAttempt(s.getNode(5), 0)
		s.acquireLocks(later, exclusive, "{1}d")
		later.addSteps(step{operation: exclusive, keys: []string{"{3}b"}})
		s.runFor(settleTime)

		caller.resumeOn(s.getNode(resumeNode))
		defer s.startFault((*faultInjector).crashNode, coordinatorNode)()
		s.runFor(2 * s.cluster.Timers.Coordinator)
		blocker.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, blocker, caller)
		require.True(s.t, caller.isGranted(), "the reply has no rows")
		later.commitAfter(0)
	})
}

// runCommitDuringClaim lets the old owner lock its last row and commit, after the new owner's claim has found no commit.
func runCommitDuringClaim(s *script) {
	caller := s.beginHolding(0, exclusive, "{0}a")
	request, claim := s.withholdMessages(coordinatorNode, 4, "CommitRequest"), s.withholdMessages(resumeNode, 4, claimText)
	decision := s.withholdMessages(4, 1, "wire.Decision ")
	caller.addSteps(step{operation: pb.Operation_OPERATION_COMMIT_STEPS, keys: []string{"{3}b"}, prefersAdds: true})
	request.waitForMessages(1)
	caller.resumeOn(s.getNode(resumeNode))
	claim.waitForMessages(1)
	repeated := s.observeMessages(resumeNode, anyNode, "LockRequest")
	request.deliverMessages()
	claim.deliverMessages()
	s.requireOutcome(model.OutcomeCommitted, caller)
	decision.deliverMessages()
	require.True(s.t, s.hasSeededBug || len(repeated.messages) == 0, "the new owner ran the steps again")
}

func TestCallThatCommitsDuringItsResumeIsNotRepeated(t *testing.T) {
	runScript(t, runCommitDuringClaim)
}

func TestOldOwnerCannotCommitAfterTheRepeatedCall(t *testing.T) {
	runScript(t, func(s *script) {
		caller := s.beginHolding(0, exclusive, "{0}a")
		request := s.withholdMessages(coordinatorNode, 4, "LockRequest")
		caller.commitSteps("{3}b")
		request.waitForMessages(1)
		caller.resumeOn(s.getNode(resumeNode))
		s.requireOutcome(model.OutcomeCommitted, caller)
		commits := s.observeMessages(coordinatorNode, 4, "CommitRequest")
		request.deliverMessages()
		s.runFor(time.Second)
		require.Empty(s.t, commits.messages)
	})
}

// runResumeAfterVote resumes a call whose read-only shard has voted, passed the row to a writer, and lost its leader.
func runResumeAfterVote(s *script) {
	caller := s.beginHolding(0, shared, "{0}a")
	request := s.withholdMessages(coordinatorNode, 4, "CommitRequest")
	caller.addSteps(step{operation: pb.Operation_OPERATION_COMMIT_STEPS, keys: []string{"{2}c", "{3}b"}, sharedKeys: []string{"{2}c"}})
	request.waitForMessages(1)
	writer := s.beginBlocker("{0}a")
	writer.lockAndCommit("{2}c")
	s.requireOutcome(model.OutcomeCommitted, writer)

	defer s.startFault((*faultInjector).crashNode, 1)()
	s.runFor(time.Second)
	caller.resumeOn(s.getNode(resumeNode))
	s.requireOutcome(model.OutcomeLockLost, caller)
	request.deliverMessages()
}

func TestCallIsNotRepeatedAfterItsReadWasReleased(t *testing.T) { runScript(t, runResumeAfterVote) }

func TestSuspendedCallDoesNotCommitOnItsOldNode(t *testing.T) {
	runScript(t, func(s *script) {
		blocker, caller := s.beginBlocker("{3}b"), s.beginHolding(0, shared, "{0}a")
		caller.resume.isAutomatic = true
		caller.commitSteps("{3}b")
		s.runFor(settleTime)
		claims, commits := s.withholdMessages(anyNode, anyNode, claimText), s.observeMessages(coordinatorNode, anyNode, "CommitRequest")
		caller.leaveHealthyNode(caller.connection)
		s.waitUntil("the resume", func() bool { return caller.resume.GetGeneration() > 0 })
		blocker.commitAfter(0)
		s.runFor(2 * settleTime)
		claims.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, blocker, caller)
		require.Empty(s.t, commits.messages)
		require.True(s.t, caller.isGranted(), "the reply has no rows")
	})
}

func TestRowStaysReservedWhileTheResumeAwaitsItsPrimary(t *testing.T) {
	runScript(t, func(s *script) {
		caller := s.beginAttempt(s.getNode(1), 0)
		s.acquireLocks(caller, exclusive, "{0}a")
		claim := s.withholdMessages(resumeNode, 4, claimText)
		defer s.startFault((*faultInjector).pauseNode, 1)()
		caller.commitSteps("{3}b")
		s.runFor(settleTime)
		caller.resumeOn(s.getNode(resumeNode))
		other := s.beginWaiting("{0}a")
		s.beginHolding(0, exclusive, "{0}free").commitAfter(0)
		s.requireWaiting(other)
		claim.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, caller, other)
	})
}
