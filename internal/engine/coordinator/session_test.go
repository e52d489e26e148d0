package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestEveryOverlappingCallGetsOneReply(t *testing.T) {
	const callCount = 257
	c, replyCount := newTestCoordinator(), 0
	session := c.OpenSession(func(*pb.Reply) { replyCount++ })
	for range callCount {
		session.HandleCall(makeBeginCall("key"))
	}
	c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: session.txns.Get(1).id, Request: 1}, Status: wire.LockFailed, Failure: model.OutcomeCanceled})
	require.Equal(t, callCount, replyCount)
}

func TestCancelOfASuspendedWaitFreesItsHandle(t *testing.T) {
	c, replyCount := newTestCoordinator(), 0
	session := c.OpenSession(func(*pb.Reply) { replyCount++ })
	steps := []*pb.Step{{Kind: pb.StepKind_STEP_KIND_DELETE, Key: []byte("key")}}
	session.HandleCall(&pb.Call{Handle: 1, Begin: true, Operation: pb.Operation_OPERATION_COMMIT_STEPS, Steps: steps})
	txn := session.txns.Get(1)
	session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_SUSPEND})
	session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_CANCEL})
	require.True(t, txn.lifecycle.isWithdrawing())
	c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: 1}, Status: wire.LockFailed, Failure: model.OutcomeCanceled})
	require.True(t, txn.lifecycle.hasEnded())
	require.Zero(t, session.txns.Len())
	require.Equal(t, 1, replyCount, "only the suspension has a reply")
}
