package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestIterationContinuesAfterAnEndAdmitsAnInvalidCall(t *testing.T) {
	c := newTestCoordinator()
	session, call := c.OpenSession(func(*pb.Reply) {}), makeBeginCall("{0}key")
	for session.HandleCall(call); !session.txns.Get(call.GetHandle()).lifecycle.isDelayed(); session.HandleCall(call) {
		call.Handle++
	}
	session.HandleCall(&pb.Call{Handle: call.GetHandle(), Operation: pb.Operation_OPERATION_CANCEL})
	// A no-wait call passes the full window, so only the second end admits the next call.
	session.HandleCall(&pb.Call{Handle: call.GetHandle() + 1, Begin: true, NoWait: true, Operation: call.GetOperation(), Keys: call.GetKeys()})
	session.HandleCall(&pb.Call{
		Handle: call.GetHandle(), Begin: true, Operation: pb.Operation_OPERATION_COMMIT_STEPS,
		Writes: []*pb.Write{{Key: []byte("{1}unlocked")}}, Steps: []*pb.Step{{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("{0}key")}},
	})
	invalid := session.txns.Get(call.GetHandle())
	c.txns.fail(c.txns.list[0], makeUnavailable(0)) // This moves invalid to index 0.
	require.True(t, invalid.lifecycle.isDelayed())

	for txn := range c.txns.listTxns {
		if txn != invalid {
			c.txns.fail(txn, makeUnavailable(0))
		}
	}
	require.Equal(t, model.OutcomeInvalidArgument, invalid.lifecycle.outcome)
	require.Zero(t, c.GetOpenCount())
}
