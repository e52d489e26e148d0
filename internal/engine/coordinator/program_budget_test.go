package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// excessCallCount calls of sendLargeSteps exceed maxProgramBytes.
const excessCallCount = maxProgramBytes/model.MaxValueBytes + 8

// beginHolder returns a transaction with one lock, or nil after a refusal.
func (c *admissionClient) beginHolder() *transaction {
	txn := c.beginTxn(&pb.Call{NoWait: true})
	if txn != nil {
		grantRequest(c.session.coordinator, txn)
	}
	return txn
}

// sendLargeSteps leaves txn waiting with a value of model.MaxValueBytes.
func sendLargeSteps(txn *transaction) {
	txn.client.session.HandleCall(&pb.Call{Handle: txn.client.handle, Operation: pb.Operation_OPERATION_COMMIT_STEPS, Steps: []*pb.Step{
		{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("{0}held"), Value: make([]byte, model.MaxValueBytes)},
	}})
}

func TestClassWithExcessPendingStepsBeginsNoTransaction(t *testing.T) {
	c := newTestCoordinator()
	flood, bystander := newAdmissionClient(c, "flood"), newAdmissionClient(c, "bystander")
	holder := flood.beginHolder()
	for range excessCallCount {
		if txn := flood.beginHolder(); txn != nil {
			sendLargeSteps(txn)
		}
	}
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, flood.lastReply.GetOutcome())
	require.InDelta(t, maxProgramBytes/model.MaxValueBytes, c.GetOpenCount(), 2)
	require.NotNil(t, bystander.beginHolder())
	sendLargeSteps(holder)
	require.True(t, holder.mayBeQueued())
	for txn := range c.txns.listTxns {
		c.txns.fail(txn, ending{outcome: model.OutcomeCanceled})
	}
	require.NotNil(t, flood.beginHolder())
	require.Empty(t, c.txns.programBudget.bytesByClass)
}

func TestPendingStepsOfEarlierHoldersAreBounded(t *testing.T) {
	c := newTestCoordinator()
	flood := newAdmissionClient(c, "flood")
	for range excessCallCount {
		require.NotNil(t, flood.beginHolder())
	}
	for txn := range c.txns.listTxns {
		sendLargeSteps(txn)
	}
	knownissue.ExpectFailure(t, "Thousands of open transactions that all send large pipelined calls for a held row", func(t require.TestingT) {
		require.LessOrEqual(t, c.txns.programBudget.totalBytes, maxProgramBytes+2*model.MaxValueBytes)
	})
}
