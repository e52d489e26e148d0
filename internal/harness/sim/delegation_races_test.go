package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	feeKey, invoiceKey = "{0}fee", "{3}invoice"
	// feeNode leads the shard of feeKey, and readerNode coordinates the next holder of that row.
	feeNode, readerNode = model.NodeID(1), model.NodeID(6)
)

// beginFeeCall returns a transaction that has locked key in an earlier call, and commits with an add to feeKey.
func (s *script) beginFeeCall(coordinator model.NodeID, key string) *attempt {
	a := s.beginAttempt(s.getNode(coordinator), 0)
	s.acquireLocks(a, exclusive, key)
	a.addSteps(step{operation: pb.Operation_OPERATION_COMMIT_STEPS, keys: []string{feeKey}, prefersAdds: true})
	s.runFor(settleTime)
	return a
}

// stageWithLastGrant returns a caller whose grant is withheld, and a reader that has been granted feeKey after it.
func (s *script) stageWithLastGrant() (caller, reader *attempt, grant *interceptor) {
	holder := s.beginHolding(0, shared, feeKey)
	caller, reader = s.beginFeeCall(coordinatorNode, invoiceKey), s.beginFeeCall(readerNode, "{4}invoice")
	grant = s.withholdMessages(feeNode, coordinatorNode, "LockReply")
	holder.commitAfter(0)
	s.waitUntil("the reader's grant", func() bool { return len(s.locks.tables[0].grants[reader.Txn]) > 0 })
	return caller, reader, grant
}

func TestHotRowPassesOnWithoutItsCoordinator(t *testing.T) {
	for name, deliver := range map[string]func(*interceptor){
		"late grant": (*interceptor).deliverMessages, "lost grant": (*interceptor).reportLoss,
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				caller, reader, grant := s.stageWithLastGrant()
				s.runFor(settleTime)
				require.False(t, reader.hasEnded())
				deliver(grant)
				s.requireOutcome(model.OutcomeCommitted, caller, reader)
			})
		})
	}
}

// runCancelOfDelegatedCall has the withdrawal cross the grant.
func runCancelOfDelegatedCall(s *script) {
	caller, reader, grant := s.stageWithLastGrant()
	grant.removeInterceptor()
	caller.cancelCall()
	s.requireOutcome(model.OutcomeCommitted, caller, reader)
}

func TestCancelAbortsNoCommitThatItsPrimaryHasStaged(t *testing.T) {
	runScript(t, runCancelOfDelegatedCall)
}

func TestQueuedCallWithADelegationCanBeCanceled(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, shared, feeKey)
		caller, reader := s.beginFeeCall(coordinatorNode, invoiceKey), s.beginFeeCall(readerNode, "{4}invoice")
		caller.cancelCall()
		s.requireOutcome(model.OutcomeCanceled, caller)
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder, reader)
	})
}

func TestCallThatItsPrimaryHasStagedIsNotSuspended(t *testing.T) {
	runScript(t, func(s *script) {
		caller, reader, grant := s.stageWithLastGrant()
		grant.removeInterceptor()
		caller.sendCall(&pb.Call{Operation: pb.Operation_OPERATION_SUSPEND})
		s.requireOutcome(model.OutcomeCommitted, caller, reader)
		require.Zero(t, s.coverage[counterSuspendedCalls])
	})
}

func TestCallWhoseStagedGrantIsLostWithItsLeaderRunsAgain(t *testing.T) {
	runScript(t, func(s *script) {
		caller, reader, grant := s.stageWithLastGrant()
		s.runFor(settleTime)
		restart := s.failOver(0)
		grant.removeInterceptor()
		s.requireOutcome(model.OutcomeCommitted, caller)
		s.requireOutcome(model.OutcomeLockLost, reader)
		restart()
	})
}

func TestDelegationsSurviveAMove(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, shared, feeKey)
		caller, reader := s.beginFeeCall(coordinatorNode, invoiceKey), s.beginFeeCall(readerNode, "{4}invoice")
		s.moveFirstShard()
		s.runFor(time.Second)
		grant := s.withholdMessages(anyNode, coordinatorNode, "LockReply")
		holder.commitAfter(0)
		s.waitUntil("the reader's grant", func() bool { return len(s.locks.tables[0].grants[reader.Txn]) > 0 })
		grant.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, holder, caller, reader)
	})
}

// runSnapshotOfDelegatedCall opens a snapshot of the invoices, whose shard is not the primary. It has the reader's, so it needs the caller's.
func runSnapshotOfDelegatedCall(s *script) {
	holder := s.beginHolding(0, shared, feeKey)
	caller, reader := s.beginFeeCall(coordinatorNode, invoiceKey), s.beginFeeCall(readerNode, "{3}second")
	grant := s.withholdMessages(feeNode, coordinatorNode, "LockReply")
	holder.commitAfter(0)
	grant.waitForMessages(1)
	grant.removeInterceptor()
	s.runFor(settleTime)
	s.readInvoices(caller, reader, grant)
}

// readInvoices delivers grant after the hold of a snapshot, and waits for all transactions. The oracle checks the snapshot.
func (s *script) readInvoices(caller, reader *attempt, grant *interceptor) {
	snapshot := s.beginSnapshot(s.getNode(5), "{3}", []string{invoiceKey, "{3}second"})
	s.runFor(settleTime)
	grant.deliverMessages()
	s.requireOutcome(model.OutcomeCommitted, caller, reader)
	require.True(s.t, s.runUntil(simulatedSnapshotTimeout, func() bool { return snapshot.Outcome == model.OutcomeCommitted }))
}

func TestSnapshotHasACallThatItsPrimaryHasStaged(t *testing.T) {
	runScript(t, runSnapshotOfDelegatedCall)
}

// runDelegationAfterItsRecall delivers the caller's request during a hold that has excluded it, and then the reader's.
func runDelegationAfterItsRecall(s *script) {
	holder := s.beginHolding(0, shared, feeKey)
	requests := s.observeMessages(coordinatorNode, feeNode, "LockRequest")
	caller, reader := s.beginFeeCall(coordinatorNode, invoiceKey), s.beginFeeCall(readerNode, "{3}second")
	readerHold := s.withholdMessages(anyNode, readerNode, "CommitHold")
	recallReply := s.observeMessages(feeNode, coordinatorNode, "RecallReply")
	snapshot := s.beginSnapshot(s.getNode(5), "{3}", []string{invoiceKey, "{3}second"})
	recallReply.waitForMessages(1)
	requests.deliverMessages()
	holder.commitAfter(0)
	s.runUntil(10*s.plan.networkLatency+10*s.plan.diskLatency, func() bool { return len(s.locks.tables[0].grants[reader.Txn]) > 0 })
	s.runFor(4 * s.plan.networkLatency)
	readerHold.deliverMessages()
	s.requireOutcome(model.OutcomeCommitted, holder, caller, reader)
	require.True(s.t, s.runUntil(simulatedSnapshotTimeout, func() bool { return snapshot.Outcome == model.OutcomeCommitted }))
}

func TestLateRequestDoesNotRenewARecalledDelegation(t *testing.T) {
	runScript(t, runDelegationAfterItsRecall)
}

func TestSnapshotDoesNotWaitForAQueuedCallWithADelegation(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, shared, feeKey)
		caller := s.beginFeeCall(coordinatorNode, invoiceKey)
		s.requireSnapshot(s.beginSnapshot(s.getNode(5), "", []string{feeKey, invoiceKey}))
		reader, grant := s.beginFeeCall(readerNode, "{4}invoice"), s.withholdMessages(feeNode, coordinatorNode, "LockReply")
		holder.commitAfter(0)
		s.waitUntil("the reader's grant", func() bool { return len(s.locks.tables[0].grants[reader.Txn]) > 0 })
		grant.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, holder, caller, reader)
	})
}
