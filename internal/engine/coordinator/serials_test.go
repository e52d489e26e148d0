package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestRepeatedRedirectDoesNotMoveRequestToNewEpoch(t *testing.T) {
	c := newTestCoordinator()
	txn := beginTestTxn(c, makeBeginCall("{1}held"))
	grantRequest(c, txn)
	call := makeBeginCall("{0}requested")
	call.Begin = false
	txn.session.HandleCall(call)
	redirected := c.locks.request
	c.HandleRedirectedRequest(&redirected)

	// The second copy may have become a victim in epoch 1.
	c.Router.HandleLeaderInfo(3, &wire.LeaderInfo{Shard: 0, Epoch: 2, OpenIndex: 1})
	c.HandleRedirectedRequest(&redirected)
	require.EqualValues(t, 1, txn.call.epoch)
}

func TestRepeatedRequestExceedsSerialOfPreviousIncarnation(t *testing.T) {
	const highestSerial wire.Serial = 1 << 62
	c := newTestCoordinator()
	beginTestTxn(c, makeBeginCall("{0}key"))
	c.locks.handleRepeatRequest(&wire.RepeatRequest{Wait: c.locks.request.Wait, HighestSerial: highestSerial})
	require.Greater(t, c.locks.request.Serial, highestSerial)
}
