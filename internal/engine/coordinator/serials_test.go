package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestRepeatedRedirectDoesNotHideLostWaitFromNewEpoch(t *testing.T) {
	c := newTestCoordinator()
	txn := beginTestTxn(c, makeBeginCall("{1}held"))
	grantRequest(c, txn)
	call := makeBeginCall("{0}requested")
	call.Begin = false
	txn.client.session.HandleCall(call)
	redirected := c.locks.request
	c.HandleRedirectedRequest(&redirected)

	// The second copy may have become a victim in epoch 1.
	c.Router.HandleLeaderInfo(3, &wire.LeaderInfo{Shard: 0, Epoch: 2, OpenIndex: 1})
	c.HandleRedirectedRequest(&redirected)
	require.True(t, c.locks.request.IsRequeued)
	require.Greater(t, c.locks.request.Wait.Request, redirected.Wait.Request)
}

func TestRepeatedRequestExceedsSerialOfPreviousIncarnation(t *testing.T) {
	const highestSerial wire.Serial = 1 << 62
	c := newTestCoordinator()
	beginTestTxn(c, makeBeginCall("{0}key"))
	c.locks.handleRepeatRequest(&wire.RepeatRequest{Wait: c.locks.request.Wait, HighestSerial: highestSerial})
	require.Greater(t, c.locks.request.Serial, highestSerial)
}
