package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestTxnListIgnoresTheAgeOfAReservedID(t *testing.T) {
	c := newTestCoordinator()
	advanceTimestamps := func(duration time.Duration) {
		c.Context.ObserveTimestamp(c.Context.NextTimestamp() + model.Timestamp(duration))
	}
	advanceTimestamps(time.Second)
	idleSession, laterCall := c.OpenSession(func(*pb.Reply) {}), makeBeginCall("key")
	laterCall.TxnSequence = idleSession.ReserveIDs().GetFirstSequence()
	advanceTimestamps(25 * time.Second)
	c.OpenSession(func(*pb.Reply) {}).HandleCall(makeBeginCall("key"))
	advanceTimestamps(time.Second)
	idleSession.HandleCall(laterCall)
	advanceTimestamps(2 * time.Second)
	txns := c.ListTxns(TxnQuery{Limit: 2})
	require.Len(t, txns, 2)
	require.Equal(t, laterCall.TxnSequence, txns[1].ID.Sequence)
	require.InDelta(t, 3, txns[0].OpenSeconds, 0.01)
	require.InDelta(t, 2, txns[1].OpenSeconds, 0.01)
}
