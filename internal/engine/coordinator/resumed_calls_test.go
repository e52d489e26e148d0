package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestCallsThatWaitForTheirClaimsAreBounded(t *testing.T) {
	maxCallCount := (memorybudget.PendingCalls.GetBytes()+memorybudget.CommitValues.GetBytes())/model.MaxValueBytes + 1
	c, value := newTestCoordinator(), make([]byte, model.MaxValueBytes)
	session := c.OpenSession(func(*pb.Reply) {})
	var txns []*transaction
	for !session.IsBlocked() && len(txns) < maxCallCount {
		id := model.TxnID{Sequence: uint64(len(txns) + 1), Coordinator: resumedID.Coordinator}
		session.HandleCall(&pb.Call{
			Handle: id.Sequence, Operation: pb.Operation_OPERATION_COMMIT, Begin: true, Age: 1, Writes: []*pb.Write{{Key: []byte("{0}key"), Value: value}},
			Resume: &pb.Resume{TxnId: id.String(), Generation: 1, State: makeReplyStates(id, 0, "{0}key")[0]},
		})
		txns = append(txns, c.txns.find(id))
		require.True(t, txns[len(txns)-1].lifecycle.isResuming())
	}
	require.True(t, session.IsBlocked())
	require.Greater(t, len(txns), memorybudget.PendingCalls.GetBytes()/model.MaxValueBytes)

	isNotified := false
	session.NotifyWhenUnblocked(func() { isNotified = true })
	for index, txn := range txns {
		reply := &wire.ClaimReply{Txn: txn.id, Owner: txn.owner, Epoch: 1, Token: 1, Status: wire.ClaimLockLost}
		if index%2 == 0 {
			reply.Status = wire.ClaimAccepted
		}
		if c.handleClaimReply(reply); reply.Status == wire.ClaimAccepted {
			c.commits.handleReply(&wire.CommitReply{Txn: txn.id, Owner: txn.owner, Status: wire.CommitApplied})
		}
		require.True(t, txn.lifecycle.hasEnded())
	}
	require.True(t, isNotified)
	require.Zero(t, c.txns.programBudget.totalBytes)
	require.Zero(t, c.commitBacklogBytes)
}
