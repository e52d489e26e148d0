package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestNoWaitCallWaitsForTheReleaseOfAResumedHolder(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{3}b", "{0}a")
		holder.resume.isAutomatic = true
		holder.resumeOn(s.getNode(resumeNode))
		decision := s.withholdMessages(4, 1, "wire.Decision ")
		s.requireCommitOutcome(model.OutcomeCommitted, holder)
		s.runFor(time.Millisecond)
		caller := s.beginAttempt(s.getNode(5), 0)
		caller.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, noWait: true})
		caller.commitAfter(0)
		s.runFor(settleTime)
		decision.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, caller)
	})
}

// callBehindFailedResume moves a holder to each node of path, cancels the last resume, and makes a no-wait call before its release arrives.
func (s *script) callBehindFailedResume(path ...model.NodeID) (caller *attempt) {
	holder, lastNode := s.beginHolding(0, exclusive, "{0}a"), path[len(path)-1]
	connections := []*connection{holder.connection}
	for _, id := range path[:len(path)-1] {
		holder.resumeOn(s.getNode(id))
		connections = append(connections, holder.connection)
		s.runFor(settleTime)
	}
	holder.addSteps(step{operation: exclusive, keys: []string{"{3}b"}, delay: time.Millisecond})
	request := s.withholdMessages(holder.connection.loop.id, 4, "LockRequest")
	request.waitForMessages(1)
	delayed := s.withholdMessages(lastNode, 1, holder.Txn.String())
	holder.resumeOn(s.getNode(lastNode))
	holder.cancelCall()
	s.requireOutcome(model.OutcomeCanceled, holder)
	caller = s.beginAttempt(s.getNode(5), 0)
	caller.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, noWait: true})
	caller.commitAfter(0)
	s.runFor(settleTime)
	delayed.deliverMessages()
	s.waitUntil("the end of the no-wait call", caller.hasEnded)
	request.deliverMessages()
	for _, previous := range connections {
		previous.loop.post(previous.session.Close)
	}
	return caller
}

func TestNoWaitCallWaitsForTheReleaseOfAFailedResume(t *testing.T) {
	t.Parallel()
	for _, path := range [][]model.NodeID{{resumeNode}, {3, resumeNode}, {3, coordinatorNode}} {
		t.Run(fmt.Sprint(path), func(t *testing.T) {
			runScript(t, func(s *script) { s.requireOutcome(model.OutcomeCommitted, s.callBehindFailedResume(path...)) })
		})
	}
}

func TestNoWaitCallWaitsForAFailedResumeThatTheFirstNodeHasMissed(t *testing.T) {
	var caller *attempt
	collectScriptResult(t, 0, func(s *script) {
		s.withholdMessages(anyNode, coordinatorNode, "StagingCheck")
		caller = s.callBehindFailedResume(resumeNode)
	})
	knownissue.ExpectFailure(t, "A no-wait call can conflict with a holder whose resume has just failed", func(t require.TestingT) {
		require.Equal(t, model.OutcomeCommitted, caller.Outcome)
	})
}

// In this random run, a client cancels its resume just after the claim, which a snapshot's hold defers.
// Any change of timing can remove that race from the seed; TestReleaseFollowsAClaimThatAHoldHasDeferred of package shard does not depend on one.
func TestCanceledResumeReleasesItsLocks(t *testing.T) {
	t.Parallel()
	require.Empty(t, Run(2171, Options{}).Violations)
}

// openBesideContinuousResumes returns the status of a snapshot of shard 0, during which each resume of holder is replaced before it has finished.
func (s *script) openBesideContinuousResumes(holder *attempt) (status wire.CallStatus) {
	const resumeInterval = 100 * time.Millisecond
	isFinished, claims := false, s.withholdMessages(anyNode, 4, claimText)
	holder.resumeOn(s.getNode(resumeNode))
	s.runFor(settleTime)
	opener := s.getNode(1).loops[0]
	opener.post(func() {
		opener.engine.Snapshots().Open("{0}", time.Second, func(_ wire.SnapshotID, failure *snapshot.Failure) {
			if isFinished = true; failure != nil {
				status = failure.Status
			}
		})
	})
	for index := 0; !isFinished; index++ {
		holder.resumeOn(s.getNode(model.NodeID(5 + index%2)))
		s.runFor(resumeInterval)
	}
	claims.deliverMessages()
	return status
}

func TestSnapshotOpensBesideContinuousResumes(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{0}a", "{3}b")
		holder.resume.isAutomatic = true
		require.Equal(s.t, wire.StatusOK, s.openBesideContinuousResumes(holder))
		s.requireCommitOutcome(model.OutcomeCommitted, holder)
	})
}

func TestSnapshotOpensBesideContinuousResumesOfACommit(t *testing.T) {
	var status wire.CallStatus
	collectScriptResult(t, 0, func(s *script) {
		holder, request := s.beginHolding(0, exclusive, "{0}a", "{3}b"), s.withholdMessages(coordinatorNode, anyNode, "CommitRequest")
		holder.commitAfter(0)
		request.waitForMessages(1)
		status = s.openBesideContinuousResumes(holder)
	})
	knownissue.ExpectFailure(t, "Continuous resumes of commit calls keep a snapshot from opening", func(t require.TestingT) {
		require.Equal(t, wire.StatusOK, status)
	})
}
