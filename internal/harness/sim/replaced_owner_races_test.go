package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// beginHalfResumed returns a transaction whose first owner has learned of its successor from shard 0. The claim to shard 1 is withheld.
func (s *script) beginHalfResumed() (a *attempt, claims *interceptor) {
	a = s.beginHolding(0, exclusive, "{0}a", "{1}b")
	s.runFor(s.cluster.Timers.Coordinator / 2) // From now on, each liveness sweep pings its coordinator.
	requests, claims := s.withholdMessages(coordinatorNode, 1, "LockRequest"), s.withholdMessages(resumeNode, 2, claimText)
	a.lockAndCommit("{0}c")
	requests.waitForMessages(1)
	previous := a.connection
	a.resumeOn(s.getNode(resumeNode))
	s.runFor(settleTime)
	queries := s.withholdMessages(2, coordinatorNode, "LivenessQuery")
	s.network.reportReset(s.getNode(2), s.getNode(coordinatorNode)) // It causes an audit.
	queries.waitForMessages(1)
	requests.deliverMessages()
	s.waitUntil("the end of the first owner", func() bool { return previous.loop.engine.Coordinator().GetOpenCount() == 0 })
	queries.deliverMessages()
	return a, claims
}

func TestReplacedOwnerDoesNotReportTheTransactionAsEnded(t *testing.T) {
	runScript(t, func(s *script) {
		a, claims := s.beginHalfResumed()
		noWaitCaller := s.beginAttempt(s.getNode(5), 0)
		noWaitCaller.addSteps(step{operation: exclusive, keys: []string{"{1}b"}, noWait: true})
		s.requireOutcome(model.OutcomeLockNotAvailable, noWaitCaller)
		s.runFor(settleTime)
		claims.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, a)
	})
}

// A claim takes this long to reach a leader whose round trip has just grown to 500 ms.
func TestLateClaimOfAResumeKeepsTheLocks(t *testing.T) {
	runScript(t, func(s *script) {
		a, claims := s.beginHalfResumed()
		s.runFor(s.cluster.Timers.Coordinator * 3 / 4)
		claims.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, a)
	})
}

// The request of the first owner times out, but that owner never hears of it. The shard then refuses the claim of the second.
func TestRefusedResumeReleasesTheLocksOfTheEarlierOwner(t *testing.T) {
	runScript(t, func(s *script) {
		holder, a := s.beginHolding(0, exclusive, "{0}a"), s.beginHolding(0, exclusive, "{0}b")
		replies := s.withholdMessages(1, coordinatorNode, "LockReply")
		a.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, timeout: settleTime})
		replies.waitForMessages(1)
		a.resumeOn(s.getNode(resumeNode))
		s.requireOutcome(model.OutcomeLockTimeout, a)
		s.runFor(settleTime)
		require.Len(s.t, s.locks.tables[0].grants, 1)
		replies.deliverMessages()
		s.requireCommitOutcome(model.OutcomeCommitted, holder)
	})
}

func TestResumedVictimGetsDeadlockFromAResolverWithoutAReplica(t *testing.T) {
	runScript(t, func(s *script) {
		s.resumeAfterReportedAbort(func() {
			resolver := s.locks.tables[1].leader.node
			for _, l := range resolver.loops {
				l.post(func() { _ = l.engine.Replication().ChangeReplicas(1, []model.NodeID{3, 4, 5}) }) // Only one loop leads the shard.
			}
			require.True(s.t, s.pollUntil(completionTimeout, func() bool { return !hasReplica(resolver, 1) }))
		})
	})
}

func hasReplica(n *node, shard model.ShardID) bool {
	return slices.ContainsFunc(n.loops, func(l *eventLoop) bool {
		return slices.ContainsFunc(l.engine.Replication().GetReplicaStatuses(), func(status replication.ReplicaStatus) bool { return status.Shard == shard })
	})
}

// Shard 0 has accepted the resumed commit, so its hold asks the new owner, which still waits for shard 1.
func TestSnapshotHoldEndsAtOnceDuringAResume(t *testing.T) {
	runScript(t, func(s *script) {
		a, claims := s.beginHolding(0, exclusive, snapshotKeys...), s.withholdMessages(resumeNode, 2, claimText)
		defer a.connection.loop.post(a.connection.session.Close)
		request := s.withholdMessages(coordinatorNode, anyNode, "CommitRequest")
		a.commitAfter(0)
		request.waitForMessages(1)
		a.resumeOn(s.getNode(resumeNode))
		s.runFor(settleTime)
		holds, retries := s.observeMessages(1, resumeNode, "CommitHold"), s.observeMessages(1, 5, "CallReply")
		reader := s.beginSnapshot(s.getNode(5), "{0}", snapshotKeys)
		holds.waitForMessages(1)
		s.runFor(settleTime / 4)
		require.Len(s.t, retries.messages, 2)
		require.Contains(s.t, retries.messages[0].String(), fmt.Sprintf("Status:%d ", wire.StatusRetry))
		require.Regexp(s.t, fmt.Sprintf("Status:%d .* Hold:0}", wire.StatusOK), retries.messages[1].String(), "the close of the failed attempt")
		claims.deliverMessages()
		s.requireSnapshot(reader, "{0}a")
		s.requireOutcome(model.OutcomeCommitted, a)
		request.deliverMessages()
	})
}

// The last request of the first owner arrives after its successor has committed, and the shard has removed the transaction.
func TestReplacedOwnerCountsNoFailureAfterItsSuccessorHasCommitted(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"LockRequest", "CommitRequest"} {
		t.Run(request, func(t *testing.T) {
			runScript(t, func(s *script) {
				a := s.beginHolding(0, exclusive, "{0}a", "{1}b")
				requests, previous := s.withholdMessages(coordinatorNode, anyNode, request), a.connection.loop.engine
				a.lockAndCommit("{0}c")
				requests.waitForMessages(1)
				a.resumeOn(s.getNode(resumeNode))
				s.requireOutcome(model.OutcomeCommitted, a)
				s.runFor(settleTime)
				requests.deliverMessages()
				s.waitUntil("the end of the first owner", func() bool { return previous.Coordinator().GetOpenCount() == 0 })
				require.Equal(s.t, [model.OutcomeCount]uint64{model.OutcomeCanceled: 1}, previous.GetStats().Outcomes)
			})
		})
	}
}
