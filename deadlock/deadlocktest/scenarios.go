package deadlocktest

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/edgechase/edgechase/deadlock"
)

// LockRow sends a request for the numbered row. Consecutive rows are on different shards.
func (c *Cluster) LockRow(txn *Txn, row int) {
	c.sendRequest(txn, c.getRowID(row), deadlock.Exclusive)
}

// BeginHolders returns count transactions, of which the i-th holds row i. The one at
// victimIndex has the lowest priority.
func (c *Cluster) BeginHolders(count, victimIndex int) []*Txn {
	txns := make([]*Txn, count)
	for index := range txns {
		priority := uint8(1)
		if index == victimIndex {
			priority = 0
		}
		txns[index] = c.Begin(priority)
		c.LockRow(txns[index], index)
	}
	c.RunFor(4 * HopDelay)
	return txns
}

// CloseRing makes each transaction from BeginHolders request the row of the next.
func (c *Cluster) CloseRing(txns []*Txn) {
	for index, txn := range txns {
		c.LockRow(txn, (index+1)%len(txns))
	}
}

// RequireVictims fails the test unless exactly the expected transactions were aborted, in that order, and Err is nil.
func (c *Cluster) RequireVictims(t *testing.T, expected ...*Txn) {
	t.Helper()
	if err := c.checkVictims(expected...); err != nil {
		t.Fatal(err)
	}
}

func (c *Cluster) checkVictims(expected ...*Txn) error {
	var actualIDs, expectedIDs []deadlock.TxnID
	for _, certificate := range c.Certificates {
		actualIDs = append(actualIDs, certificate.Edges[0].Waiter.Txn)
	}
	for _, txn := range expected {
		expectedIDs = append(expectedIDs, txn.ID)
	}
	if slices.Equal(actualIDs, expectedIDs) {
		return c.Err()
	}
	return cmp.Or(c.Err(), fmt.Errorf("the victims are %v; expected %v", actualIDs, expectedIDs))
}

// checkAnswered requires that none of txns has a pending request.
func checkAnswered(txns ...*Txn) error {
	for _, txn := range txns {
		if txn.IsWaiting {
			return fmt.Errorf("request %v still waits on shard %d; expected a grant or an abort", txn.LastRequest, txn.waitShard)
		}
	}
	return nil
}

// lockAndSettle sends a request, and runs until its probes have stopped and any cycle must have been broken.
func (c *Cluster) lockAndSettle(txn *Txn, row int, mode deadlock.Mode) {
	c.sendRequest(txn, c.getRowID(row), mode)
	c.RunFor(breakDeadline)
}

func (c *Cluster) getRowID(row int) rowID {
	return rowID{shard: deadlock.ShardID(row % len(c.Shards)), key: fmt.Sprint("row", row)}
}
