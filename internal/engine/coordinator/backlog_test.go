package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// runOutage begins txnCount transactions on shard 0 while that has no leader for duration.
func runOutage(txnCount int, duration time.Duration) (c *Coordinator, txns []*transaction) {
	c = newTestCoordinator()
	end := c.Context.Now() + duration
	c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 0})
	for index := range txnCount {
		session := c.OpenSession(func(*pb.Reply) {})
		session.HandleCall(makeBeginCall(fmt.Sprint("{0}row/", index)))
		txns = append(txns, session.txns.Get(1))
	}
	advanceUntil(c, func() bool { return c.Context.Now() >= end })
	c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 0, Epoch: 2})
	return c, txns
}

func TestBacklogDrainsOldestFirstInProportionToItsOutage(t *testing.T) {
	for _, test := range []struct {
		txnCount                 int
		outage, minTime, maxTime time.Duration
	}{
		{100, 2 * time.Second, 2500 * time.Millisecond, 3100 * time.Millisecond},
		{100, 600 * time.Millisecond, 0, 200 * time.Millisecond},
		{3, 4 * time.Second, 0, 3 * maxBacklogInterval},
	} {
		c, txns := runOutage(test.txnCount, test.outage)
		elapsed := advanceUntil(c, func() bool {
			c.Router.MarkAlive(0)
			for _, txn := range txns {
				c.locks.handleWaitNotice(&wire.WaitNotice{Wait: model.WaitID{Txn: txn.id, Request: txn.nextRequest}})
			}
			sentCount := slices.IndexFunc(txns, func(txn *transaction) bool { return !txn.mayBeQueued() })
			require.False(t, sentCount >= 0 && slices.ContainsFunc(txns[sentCount:], (*transaction).mayBeQueued), "a later request was sent first")
			return sentCount < 0
		})
		require.GreaterOrEqual(t, elapsed, test.minTime, "%+v", test)
		require.LessOrEqual(t, elapsed, test.maxTime, "%+v", test)
	}
}

func TestOverloadDoesNotRefuseCallThatBeginsAgain(t *testing.T) {
	options := newTestCoordinator().Options
	options.GetLoad = func() loop.Load { return loop.LoadSaturated }
	c, call := New(options), makeBeginCall("row")
	require.Nil(t, beginTestTxn(c, call))
	require.EqualValues(t, 1, c.GetStats().Outcomes[model.OutcomeOverloaded])
	call.FirstSentAt = 1
	require.True(t, beginTestTxn(c, call).mayBeQueued())
	require.True(t, c.locks.request.IsAdmitted)
}
