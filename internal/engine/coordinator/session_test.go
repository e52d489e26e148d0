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
