package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// offerOrders begins one transaction per 10 ms, and returns how many remain delayed. Each locks a private row
// and then countStockRows(index) rows of another table, and waits for the last of them.
func offerOrders(orderCount int, countStockRows func(index int) int) (delayedCount uint64) {
	c := newTestCoordinator()
	for index := range orderCount {
		start := c.Context.Now()
		advanceUntil(c, func() bool { return c.Context.Now() > start })
		session := c.OpenSession(func(*pb.Reply) {})
		session.HandleCall(makeBeginCall(fmt.Sprint("order/", index)))
		txn := session.txns[1]
		if txn.isDelayed() {
			continue
		}
		for rowIndex := range countStockRows(index) {
			grantRequest(c, txn)
			call := makeBeginCall(fmt.Sprintf("stock/%d/%d", index, rowIndex))
			call.Begin = false
			session.HandleCall(call)
		}
		c.locks.handleWaitNotice(&wire.WaitNotice{Wait: model.WaitID{Txn: txn.id, Request: txn.nextRequest}})
	}
	return c.locks.gates.GetStats().DelayedTransactions
}

func TestPrivateFirstRowDoesNotHideAFillingTable(t *testing.T) {
	require.Greater(t, offerOrders(300, func(index int) int { return 1 + index%2 }), uint64(200))
}

func TestQueuesBehindAPrivateFirstRowAreNotDelayed(t *testing.T) {
	require.Zero(t, offerOrders(300, func(int) int { return 1 }))
}
