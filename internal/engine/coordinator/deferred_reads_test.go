package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestDeferredReadsResumeInOrderWithinWindow(t *testing.T) {
	c, isCongested := newTestCoordinator(), true
	outcomes := map[uint64]pb.Outcome{}
	session := c.OpenSession(func(reply *pb.Reply) { outcomes[reply.GetHandle()] = reply.GetOutcome() })
	session.DeferReadsWhile(func() bool { return isCongested })
	grantAll := func() {
		for handle := range uint64(4) {
			if txn := session.txns.Get(handle); txn != nil {
				c.locks.handleReply(&wire.LockReply{
					Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Token: 1,
					Values: []model.Value{{Data: make([]byte, resumeWindowBytes/2)}},
				})
			}
		}
	}
	for handle := range uint64(4) {
		call := makeBeginCall("{0}key")
		call.Handle, call.NoWait = handle, true
		session.HandleCall(call)
	}
	grantAll()
	advanceBy(c, time.Second)
	c.HandleRouteReady(0)
	require.True(t, session.ResumeReads())
	grantAll()
	require.Empty(t, outcomes)

	c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 0, Epoch: 1})
	session.HandleCall(&pb.Call{Handle: 0, Operation: pb.Operation_OPERATION_CANCEL})
	isCongested = false
	require.True(t, session.ResumeReads())
	isCongested = true
	grantAll()
	const granted = pb.Outcome_OUTCOME_UNSPECIFIED
	require.Equal(t, map[uint64]pb.Outcome{0: pb.Outcome_OUTCOME_CANCELED, 1: granted, 2: granted}, outcomes)

	isCongested = false
	require.False(t, session.ResumeReads())
	grantAll()
	require.Len(t, outcomes, 4)
}
