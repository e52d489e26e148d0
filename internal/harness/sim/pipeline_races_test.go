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
	replies := s.withholdMessages(coordinatorNode, 1, "wire.Liveness")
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

// runReadOfLostCommit cuts the leader of shard 0 off from its followers, but not from the coordinator.
func runReadOfLostCommit(s *script) {
	writer := s.beginHolding(0, exclusive, "{0}a")
	reader := s.beginAttempt(s.getNode(coordinatorNode), 0)
	reader.addSteps(step{operation: shared, keys: []string{"{0}a"}})
	reader.commitAfter(0)
	s.runFor(settleTime)
	isolated := []*node{s.getNode(1), s.getNode(coordinatorNode)}
	heal := s.faults.trackFault("scripted", isolated, s.network.partitionNodes(isolated...))
	writer.commitAfter(0)
	s.waitUntil("the early grant", reader.isGranted)

	successor := s.beginAttempt(s.getNode(5), 0)
	successor.lockAndCommit("{0}a")
	s.requireOutcome(model.OutcomeCommitted, successor)
	heal()
	s.requireOutcome(model.OutcomeLockLost, writer, reader)
}

func TestReaderOfALostCommitCannotCommit(t *testing.T) { runScript(t, runReadOfLostCommit) }
