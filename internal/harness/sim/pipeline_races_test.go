package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// beginPreparedAhead returns a pipelined call that has prepared shard 0, and whose request to its primary, shard 3, is withheld.
func (s *script) beginPreparedAhead() (*attempt, *interceptor) {
	request := s.withholdMessages(coordinatorNode, 4, "LockRequest")
	a := s.beginAttempt(s.getNode(coordinatorNode), 0)
	a.addSteps(step{operation: pb.Operation_OPERATION_COMMIT_STEPS, keys: []string{"{0}a", "{3}b"}})
	request.waitForMessages(1)
	require.True(s.t, s.locks.preparedTxns[a.Txn])
	return a, request
}

func TestPreparedCallIsNotAbortedWhileItsCoordinatorRuns(t *testing.T) {
	runScript(t, func(s *script) {
		caller, request := s.beginPreparedAhead()
		s.runFor(2 * s.cluster.Timers.Coordinator)
		request.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, caller)
	})
}

// runLastLockAfterPresumedAbort lets only the prepared shard lose the coordinator.
func runLastLockAfterPresumedAbort(s *script) {
	caller, request := s.beginPreparedAhead()
	replies := s.withholdMessages(coordinatorNode, 1, "LivenessReply")
	heal := s.faults.trackFault("scripted", []*node{s.getNode(1), s.getNode(coordinatorNode)}, replies.deliverMessages)
	s.runFor(s.cluster.Timers.Coordinator + 2*time.Second)
	require.Empty(s.t, s.locks.tables[0].grants)
	heal()
	request.deliverMessages()
	s.requireOutcome(model.OutcomeLockLost, caller)
}

func TestCallCannotCommitAfterItsAbortWasPresumed(t *testing.T) {
	runScript(t, runLastLockAfterPresumedAbort)
}
