package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestCallWaitsOnlyAfterTheNextEpochOfATriedShardAnswers(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("{0}key")
	call.Keys = append(call.Keys, []byte("{1}key"))
	txn := beginTestTxn(c, call)
	c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}})
	for epoch := uint64(2); epoch <= 3; epoch++ {
		c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 1, Term: epoch, Epoch: epoch, OpenIndex: epoch})
		require.False(t, txn.mayBeQueued())
	}
	c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Shard: 1, Status: wire.LockFailed, Failure: model.OutcomeLockLost})
	require.True(t, txn.mayBeQueued())
}
