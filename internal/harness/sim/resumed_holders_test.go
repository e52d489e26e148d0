package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/wire"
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

func TestNoWaitCallWaitsForTheReleaseOfAFailedResume(t *testing.T) {
	t.Parallel()
	// Each path has the nodes that own the transaction in turn. The resume on the last one fails.
	for _, path := range [][]model.NodeID{{resumeNode}, {3, resumeNode}, {3, coordinatorNode}} {
		t.Run(fmt.Sprint(path), func(t *testing.T) {
			runScript(t, func(s *script) {
				holder, lastNode := s.beginHolding(0, exclusive, "{0}a"), path[len(path)-1]
				connections := []*connection{holder.connection}
				for _, id := range path[:len(path)-1] {
					holder.resumeOn(s.getNode(id))
					connections = append(connections, holder.connection)
					s.runFor(settleTime)
				}
				holder.addSteps(step{operation: exclusive, keys: []string{"{3}b"}, delay: time.Millisecond})
				request := s.withholdMessages(holder.connection.loop.node.id, 4, "LockRequest")
				request.waitForMessages(1)
				delayed := s.withholdMessages(lastNode, 1, holder.Txn.String())
				holder.resumeOn(s.getNode(lastNode))
				holder.cancelCall()
				s.requireOutcome(model.OutcomeCanceled, holder)
				caller := s.beginAttempt(s.getNode(5), 0)
				caller.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, noWait: true})
				caller.commitAfter(0)
				s.runFor(settleTime)
				delayed.deliverMessages()
				s.requireOutcome(model.OutcomeCommitted, caller)
				request.deliverMessages()
				for _, previous := range connections {
					previous.loop.post(previous.session.Close)
				}
			})
		})
	}
}

func TestSnapshotOpensBesideContinuousResumes(t *testing.T) {
	const resumeInterval = 100 * time.Millisecond
	status, isFinished := wire.StatusOK, false
	collectScriptResult(t, 0, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{0}a", "{3}b")
		claims := s.withholdMessages(anyNode, 4, claimText) // Each resume is replaced before it has finished.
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
		claims.removeInterceptor()
		holder.commitAfter(0)
	})
	require.Equal(t, wire.StatusOK, status)
}
