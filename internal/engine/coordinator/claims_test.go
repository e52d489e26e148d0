package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestNoLockIsRequestedFromTheEpochBeforeAClaim(t *testing.T) {
	c := newTestCoordinator()
	txn := beginTestTxn(c, makeBeginCall("{0}claimed"))
	grantRequest(c, txn)
	c.Router.HandleLeaderInfo(3, &wire.LeaderInfo{Epoch: 2, OpenIndex: 9})
	// Two late answers to queries follow. Node 2 serves until its lease ends.
	c.Router.HandleLeaderInfo(3, &wire.LeaderInfo{})
	c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Epoch: 1})
	txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{0}unclaimed")}})
	require.False(t, txn.mayBeQueued(), "epoch 2 would restore the token without this lock")

	// A shard that restarts after a loss of data has a lower epoch.
	advanceUntil(c, func() bool {
		c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Epoch: 1})
		return txn.mayBeQueued()
	})
	require.True(t, txn.mayBeQueued())
}
