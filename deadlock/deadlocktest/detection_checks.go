package deadlocktest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/edgechase/edgechase/deadlock"
)

// checkEdges compares the shards with the oracle while a queue grows and then drains.
func checkEdges(factory Factory) error {
	c := NewCluster(factory, conformanceShardCount, 1)
	modes := []deadlock.Mode{deadlock.Exclusive, deadlock.Exclusive, deadlock.Exclusive, deadlock.Exclusive, deadlock.Exclusive}
	_, hasSharedLocks := c.Shards[0].(SharedShard)
	if hasSharedLocks {
		modes[0], modes[1], modes[3] = deadlock.Shared, deadlock.Shared, deadlock.Shared
	}
	txns, queuedRow := c.BeginHolders(len(modes), 0), len(modes)
	for index, mode := range modes {
		c.lockAndSettle(txns[index], queuedRow, mode)
		c.oracle.compareShards()
	}
	if hasSharedLocks {
		c.lockAndSettle(txns[1], queuedRow, deadlock.Exclusive)
	}
	for _, index := range []int{4, 0, 1, 2, 3} {
		c.End(txns[index])
		c.RunFor(breakDeadline)
		c.oracle.compareShards()
	}
	return c.checkVictims()
}

func checkRings(factory Factory) error {
	for _, size := range []int{2, 3, 8, 9, 50, 1000} {
		c := NewCluster(factory, conformanceShardCount, uint64(size))
		txns := c.BeginHolders(size, 1)
		c.CloseRing(txns)
		c.RunFor(breakDeadline)
		if err := cmp.Or(c.checkVictims(txns[1]), checkAnswered(txns[0])); err != nil {
			return fmt.Errorf("ring of %d: %w", size, err)
		}
	}
	return nil
}

func checkSlowChain(factory Factory) error {
	c := NewCluster(factory, conformanceShardCount, 1)
	txns := c.BeginHolders(300, 0)
	for index, txn := range txns[1:] {
		c.LockRow(txn, index)
	}
	c.offerStaleGrant(txns[1])
	c.RunFor(time.Minute)
	return cmp.Or(c.endInOrder(txns...), c.checkVictims())
}

// offerStaleGrant calls GrantOutOfOrder for the blocked request of txn, as a Detector does after an outdated plan.
func (c *Cluster) offerStaleGrant(txn *Txn) {
	id := txn.LastRequest
	c.callShard(txn.waitShard, func(target Shard) {
		if table, isExposed := target.(deadlock.LockTable); isExposed {
			table.GrantOutOfOrder(id)
		}
	})
}

// endInOrder requires that each of txns is granted its request once those before it have ended.
func (c *Cluster) endInOrder(txns ...*Txn) error {
	for _, txn := range txns {
		if err := checkAnswered(txn); err != nil {
			return err
		}
		c.End(txn)
		c.RunFor(breakDeadline)
	}
	return c.Err()
}

// checkHandoff closes a cycle through a lock that changed holder while it was contended.
func checkHandoff(c *Cluster, _ uint64) error {
	txns := c.BeginHolders(4, 1)
	c.LockRow(txns[1], 0)
	c.lockAndSettle(txns[3], 2, deadlock.Exclusive)
	c.lockAndSettle(txns[2], 0, deadlock.Exclusive)
	c.End(txns[0])
	c.RunFor(time.Second)
	c.lockAndSettle(txns[1], 2, deadlock.Exclusive)
	return c.checkVictims(txns[1])
}

// checkTimeoutFloor makes a member of a chain time out, after probes have reached its wait
// without passing its coordinator. It then closes a cycle with the members behind it.
func checkTimeoutFloor(c *Cluster, seed uint64) error {
	const size = 12
	victimIndex := 4 + int(seed%(size-5))
	txns := c.BeginHolders(size, victimIndex)
	// Pairs form from the tail and are linked from the head, so each link's probe crosses all later members.
	for _, index := range []int{0, 2, 4, 6, 8, 10, 9, 7, 5, 3, 1} {
		c.lockAndSettle(txns[index], index+1, deadlock.Exclusive)
	}
	c.ExpireWait(txns[victimIndex])
	c.RunFor(breakDeadline)
	if err := checkAnswered(txns[victimIndex]); err != nil {
		return err
	}
	c.lockAndSettle(txns[victimIndex], victimIndex-1, deadlock.Exclusive)
	return c.checkVictims(txns[victimIndex])
}

// checkSharedHolders closes a cycle through each reader of a row in turn.
func checkSharedHolders(factory Factory) error {
	const readerCount, writerIndex, sharedRow = 3, 3, 4
	for victimIndex := range readerCount {
		c := NewCluster(factory, conformanceShardCount, 1)
		txns := c.BeginHolders(readerCount+1, victimIndex)
		for _, reader := range txns[:readerCount] {
			c.lockAndSettle(reader, sharedRow, deadlock.Shared)
		}
		c.lockAndSettle(txns[writerIndex], sharedRow, deadlock.Exclusive)
		c.lockAndSettle(txns[victimIndex], writerIndex, deadlock.Shared)
		if err := c.checkVictims(txns[victimIndex]); err != nil {
			return fmt.Errorf("cycle through reader %d: %w", victimIndex, err)
		}
	}
	return nil
}

// checkLateReader requests a shared row on which a writer is queued. The host may grant or queue the request.
func checkLateReader(c *Cluster, _ uint64) error {
	const writerRow, lateReaderRow, sharedRow = 1, 2, 3
	txns := c.BeginHolders(3, lateReaderRow)
	firstReader, writer, lateReader := txns[0], txns[writerRow], txns[lateReaderRow]
	c.lockAndSettle(firstReader, sharedRow, deadlock.Shared)
	c.lockAndSettle(writer, sharedRow, deadlock.Exclusive)
	c.lockAndSettle(lateReader, sharedRow, deadlock.Shared)
	if lateReader.IsWaiting { // This cycle exists only through queue order, so GrantOutOfOrder must end it.
		c.lockAndSettle(firstReader, lateReaderRow, deadlock.Exclusive)
		return cmp.Or(c.checkVictims(), c.endInOrder(lateReader, firstReader, writer))
	}
	// The reader has missed the writer's probe, so only the floor of its grant reveals this cycle.
	c.lockAndSettle(lateReader, writerRow, deadlock.Exclusive)
	return c.checkVictims(lateReader)
}

// checkUpgrades makes all readers of a row upgrade while a writer is queued. Only the oldest may survive.
func checkUpgrades(factory Factory) error {
	for _, readerCount := range []int{1, 2, 40} {
		c := NewCluster(factory, conformanceShardCount, 1)
		for range readerCount {
			c.lockAndSettle(c.Begin(1), 0, deadlock.Shared)
		}
		readers := c.txns
		writer := c.Begin(0)
		c.lockAndSettle(writer, 0, deadlock.Exclusive)
		for _, reader := range readers {
			c.lockAndSettle(reader, 0, deadlock.Exclusive)
		}
		if err := cmp.Or(c.checkVictims(readers[1:]...), c.endInOrder(readers[0], writer)); err != nil {
			return fmt.Errorf("%d upgraders: %w", readerCount, err)
		}
	}
	return nil
}
